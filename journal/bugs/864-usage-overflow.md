# Bug 864: sparse files overflowed `usage`

**Found by** an independent tester (a model): 8,200 files of 1 PiB showed as 0 bytes, and ended the byte quotas above them.

**Cause.** The totals were `int64`.

**Fix.** They have a carry, so sums stay exact when files leave again, and are clamped only for a comparison or display. The size of a sealed tree saturates.

**Cost.** 8 bytes of memory for each directory's totals. The carry is 0 on the wire otherwise.

**Test.** `TestTotalsAreExactBeyondInt64`.
