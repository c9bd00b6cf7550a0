# 338: under root squash, another user's open makes the owner's stores fail (open)

**Found by** the independent tester of the last fixes (a model), with no fault, in 5 of 5 rounds (Linux 7.3.0-fc-v793). It is a regression of [321](bug-321-stores-after-munmap.md).

**Cause.** A page fault asks for the write lease as the latest user who opened the file with `O_RDWR`, even after that user's close. If that user has lost write access, the page is filled without the lease,
and its stores fail with `EIO` once another mount writes the file.

**Not tried.** The mount could ask as the user of each open handle in turn.

**Test.** `other_users_open_fails_stores_under_squash.py` fails.
