# 338: under root squash, another user's open makes the owner's stores fail

**Found by** the independent tester of the last fixes (a model), with no fault, in 5 of 5 rounds (Linux 7.3.0-fc-v793). It is a regression of [321](321-stores-after-munmap.md).

**Cause.** A page fault asks for the write lease as the latest user who opened the file with `O_RDWR`, even after that user's close. If that user has lost write access, the page is filled without the lease,
and its stores fail with `EIO` once another mount writes the file.

**Fix.** The mount asks as the caller of each open `O_RDWR` handle in turn, until one is not denied.

**Cost.** One more request for each denied caller.

**Test.** `other_users_open_fails_stores_under_squash.py` failed 5 of 5 rounds before the fix, and none after (Linux 7.3.0-fc-v892).
