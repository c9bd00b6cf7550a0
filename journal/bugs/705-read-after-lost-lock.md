# 705: `File.Read` and `Close` hid a lost lock

**Found by** the independent tester of the clients (a model).

**Cause.** `Handle.Read` returned a length together with the error, and `File.Read` drops the error of a read with bytes, which was meant for `io.EOF`. `Handle.Release` did not look at the lock.

**Fix.** A failed read has length 0, and `Release` returns the loss.

**Tests.** `TestReadAndCloseReportALostLock`; `clients/read_ignores_lost_lock`.
