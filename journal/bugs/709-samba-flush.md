# 709: an SMB flush whose `fsync` failed got no reply

**Found by** the independent tester of the connectors (a model), with the documented settings and a cut.

**Cause.** In Samba's source, `streams_xattr_fsync_done` fails the request with the main thread's `errno` instead of the worker's result. That value is 0, which completes nothing. `fruit` is part of the same stack.

**Fix.** The documented share loads no VFS module. That also ends the locks on named streams that held at one server only (713).

**Failed.** `aio max threads = 0`, to make the main thread call `fsync`: the flush still got no reply. A module that replaces `fsync` above the two was not tried, because it would call `fsync` on the dummy descriptors of streams.

**Cost.** No named streams. macOS stores its metadata in `._` files, and streams that were stored as `user.DosStream.*` attributes are no longer shown.

**Test.** `clients/samba_flush_hangs_after_failed_fsync`, with Samba 4.17.12.
