# 973: `link` gave `ENOENT` after the removal of a name that another mount had added

**Found** by an independent tester, a model: `test/bugs/finds/admin/link_fails_after_unlink_of_remote_link.py`, in 19 of 20 rounds.

**Cause.** While the timeout of the old attributes runs, a LOOKUP gets a reply that the kernel ignores. The kernel kept its link count of 1, and the unlink lowered that to 0.

**Fix.** A LOOKUP with a higher link count waits for that timeout, as one with new owners does.

**Test.** `TestLookupDoesNotSkipAHigherLinkCount`.

**Cost.** That lookup can wait about 0.5 s, if the mount has had the file's attributes that recently.
