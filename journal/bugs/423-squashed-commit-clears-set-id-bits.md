# Bug 423: under root squash, `close` removed set-ID bits that `fchmod` had set

**Found by** the independent tester of the permission fixes (a model). `write`, `fchmod` to 04755 and `close` left 0755.

**Cause.** Since the [fix of 415](415-permission-gaps.md), each commit of a squashed mount clears those bits, and the buffered write was committed after the `fchmod`.

**Fix.** Such a `chmod` commits the buffer first, which costs it one commit.

**Tests:** `TestRootIsUnprivilegedUnderRootSquash`; `guards/squashed_commit_clears_later_set_id_bits`.
