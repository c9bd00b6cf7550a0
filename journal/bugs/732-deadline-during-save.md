# Bug 732: calls ignored their deadline during a slow save

**Found by** the independent tester of the clients (a model). `Truncate`, `Chtimes` and `Client.Close` with a timeout of 1 s waited for another goroutine's save of 40 MiB at 20 Mbit/s.

**Cause.** They waited for the file's mutex, and for the commit of its buffer, without their context.

**Fix.** That wait runs on another goroutine, which hands the mutex over or releases it. The call's own change is never made there, so it cannot take effect late. `OpenFile` with `O_TRUNC` had the same flaw.
The cost is one goroutine for such a call with a cancellable context. `WriteFile` still outlasts its deadline [on purpose](702-cancelled-write-file.md).

**Tests** (Linux 7.3): `TestDeadlineEndsTheWaitForAnotherCallsSave`; `clients/calls_ignore_deadline_during_save`.
