# Bug 741: a mount hung after SIGTERM

**Found by** the independent tester of the clients (a model), in 3 of 26 stops during mapped stores and truncations. The files' users at other mounts hung too.

**Cause.** The mount stopped reading requests, and then waited for its handlers. One waited for a page drop, which waited in the kernel for an unread request.
Closing the device first would not end that: the blocked notification keeps the connection open.

**Fix** (`fusedev/reject.go`). From the stop until the device is closed and its last notification has returned, each new request gets `ENOTCONN`.
A drop can then end without its write-back, so after the first rejection the remaining handlers' successes become `ENOTCONN` too, except for `fsync` and `close`.

**Cost.** One descriptor. A call that is in progress at the stop can fail although it has had its effect.

**Tests** (Linux 7.3.0-fc-v892): `TestStoppedServerRejectsRequestThatHandlerWaitsFor`; `guards/sigterm_hangs_beside_page_drop`, which is statistical: all 60 stops exited after the fix.
