# Bug 005: `TestReadOnlyHandleSendsFlush` failed at times

**Found by** a run of CI on Linux 7.3.0: the test counted 3 `FLUSH` requests instead of 1.

**Cause.** The test was wrong. Parallel tests start child processes, each of which gets a copy of the open descriptor and closes it in `execve`. Each close sends a `FLUSH`.

**Fix.** The test is no longer parallel. Its assertion is unchanged, and no other test counts `FLUSH`.

**Test.** Beside a temporary test that only started processes, it failed in 11 of 60 runs before, and in none of 60 after.
