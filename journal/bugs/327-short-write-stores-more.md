# 327: a short write had stored 1 MiB more than its count

**Found by** the independent tester of the core (a model): a cut made a large append with `O_SYNC` short. Writing the rest after the heal duplicated one part, and no call failed.

**Cause.** The refused part stays in the buffer, like each refused write. `fuse_direct_io` drops the error of a later part, and returns the length of the earlier ones.

**Fix.** The descriptor's next write fails with that error, and writes nothing. The extra bytes are then those of a refused write, whose outcome is unknown by [guarantees.md](../../docs/guarantees.md).

**Rejected.** Counting the part: with `O_SYNC` that would confirm unsaved bytes. Discarding it: its commit may have taken effect.

**Cost.** If `/proc` does not show that a refused write began its own call, and it continues one of 1 MiB, the error is reported twice.

**Tests** (Linux 7.3.0). `short_write_stores_more_than_its_count.py` failed before. The tester's version required the second write to succeed and the size to equal the count; it now also accepts a refusal of that write if the file is a prefix of the content.

## `fsync` and `close` hid the error

**Found by** the independent tester of the last fixes (a model): both succeeded after the heal, so a program that appended the rest through a new descriptor duplicated the part.

**Fix.** Until a write or an `fsync` of that descriptor has reported the part, `fsync` and `close` give `EIO`. `EHOSTUNREACH` was rejected, because a program may repeat such a call until it succeeds.

**Cost.** In the case above in which the error is reported twice, that `EIO` comes although nothing was lost.

**Tests** (Linux 7.3.0-fc-v892). `short_write_hides_error_from_fsync_and_close.py` failed before. The tester also made the first script stricter: at most one part may follow the count, the refused write must write nothing, and the descriptor must recover.
