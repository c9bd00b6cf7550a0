# Bug 522: `restore` brought a missing hard link back as a separate file

**Found by** the independent tester of operations (a model). Its script was lost; `operator/restore_separates_hard_link` shows the same on Linux 7.3.

**Cause.** The command moved the name out of its own copy of the snapshot, and never looked at the file's other names. An interrupted and repeated restore split links in the same way.

**Fix.** Before it moves anything, it replaces each missing staged name by a link to a surviving name of the same file, if that has the snapshot's type, mode, owner, modification time and content.
It compares and links through one descriptor.

A snapshot does not record the inode numbers of its source, so a file that was changed in place cannot be told from one that replaced it. Linking to either would repeat
[bug 517](517-tar-restore.md). Such a name gets the snapshot's content as a separate file, and the command says so. The same holds if the survivor is sealed.

**Cost.** One `stat` per staged name, and one read of both versions of each file that gets a link. The survivor's link count and `ctime` change. Not measured.

**Test.** `TestRestoreLinksMissingNamesToUnchangedSurvivors`.
