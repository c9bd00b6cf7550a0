# Bug 623: a cut during another site's `link` makes the owner refuse its own file (open)

**Found by** the independent tester of the core (a model). Reproduced on Linux 7.3: tokyo linked 24 files of vancouver into its own directories, and a cut left 8 of them refused at vancouver until the heal.

**Cause.** The directory's owner decides, and the file has a prepared `ChangeLink`. Its owner cannot know the link count and `ctime`, and every `open` needs the attributes. The rename or removal of one name has the same effect.

**Attempt, undone.** With the coordinator cut off, reads and writes from other sites than the linker's ignored the intent and got leases, which the decision recalled. No `link` had returned success by then, because the mount reads the file's
attributes first. The script passed: all 24 files could be written, synced and mapped.

**Why it was undone.** Two of the 8 links had been committed. tokyo could list their names while vancouver reported one link, and for a moment after the heal vancouver could have found the new name with the old count, which caused
[618](618-link-during-move.md). The simulation reported `stale or wrong read`. The attempt replaced an error by a wrong answer.

| Option | Why not |
|---|---|
| The file's owner decides | Not built. The name is then in doubt, which refuses the listing of a whole directory at the other site. |
| Refuse only `stat` | The kernel gets the attributes with each lookup, and most programs call `fstat`. |

One of the two sites cannot know the outcome, since the last message between them can be lost. It must refuse its part or risk a stale answer.

**Test.** `history/cut_during_link_takes_own_file` is an expected failure.
