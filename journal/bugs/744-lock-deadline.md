# Bug 744: `File.Lock` ignored its deadline

**Found by** the independent tester of the clients (a model), behind the client's other lock calls on that file, and in a cut.

**Cause.** The call waited for the file's lock table, and for its own request, without its context. A lock request cannot be abandoned.

**Fix** (`volume/lockdeadline.go`). The request runs on another goroutine. One atomic flag decides between its grant and the end of the context. A late grant is undone
while the lock table is still held, so it never affects a later call. A call that has not sent its request sends none.

**Rejected.** Undoing it in the client could release the lock of a concurrent call on the same `File`.

**Cost.** One goroutine per call. An abandoned downgrade stays in effect.

**Tests** (Linux 7.3.0-fc-v892): `TestLockThatIsGrantedAfterItsDeadlineIsUndone`; `clients/lock_ignores_deadline`.
