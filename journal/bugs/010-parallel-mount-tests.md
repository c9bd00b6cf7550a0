# Bug 010: two tests of `fusefs` failed by chance

**Found by** a run of CI: `TestReadIntoAWriteOnlyMappingSucceeds` got `EINTR`, and a read in `TestSQLiteReadFailsAfterRefusedJournal` succeeded.

**Causes.**
- A child process of a parallel test closed the first test's descriptor at its `execve`, and so wrote the destination page back during the read. The mount then refuses
  the read (bug 314). Bug 009 had the same cause, and its fix wrongly covered only one test.
- The second test's backend returned the same `Handle` for each open of a file. The asynchronous RELEASE of one case then removed the lock of the next. A volume returns distinct handles.

**Fix.** No test of the package is parallel, and the backend returns distinct handles. All checks are unchanged. The package takes about 140 s longer.

**Tests.** On Linux 7.3.0, the first test fails beside a goroutine that starts child processes. With the old backend, the second then fails 24 checks in 60 runs if RELEASE is delayed by 1 ms, and with the new one none.
