# Bug 922: `usage` reported a growing age after a seal

**Found by** an independent tester (a model). After the seal of a tree at two sites, each directory's totals were right, but claimed to be minutes old.

**Cause.** The replaced top still had a total at the second site, and counted as waiting for a pin that it could never get.

**Fix.** A pin request that finds its directory deleted or an orphan ends that wait. That has no cost.

**Test.** `TestRemovedDirectoryDelaysNoTotals`.
