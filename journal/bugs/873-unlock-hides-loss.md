# An unlock succeeded although the stores under its lock were discarded

**Found by** the independent tester of the fix of 873 (a model): 34 duplicate values of a mapped counter in 15 kills and pauses.

**Cause.** A mount rejects the stores into a file while a descriptor that has lost its lock is open. The unlock waited for that outcome, and left its report to `msync` and `close`.

**Fix.** The release or downgrade of an exclusive lock gives `EIO` if the mount has lost writes or stores of the file since the grant, through any descriptor. The release takes effect. The downgrade does not, because its caller
then relies on the exclusive lock. After a takeover, any earlier loss of the open file counts. It costs no request.

**Tests.** `TestUnlockReportsALossUnderItsLock` and `clients/unlock_succeeds_for_discarded_stores`.
