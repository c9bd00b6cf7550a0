# Bug 762: `Client.Close` reported its deadline as "context canceled"

**Found by** the independent tester of the clients (a model).

**Cause.** The end of the caller's context cancelled that of the commits without a cause.

**Fix.** `Close` passes the cause on. That costs nothing.

**Test** (Linux 7.3.0-fc-v892): `TestCloseReportsItsDeadline`.
