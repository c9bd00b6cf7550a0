# Bug 948: in a cut, renames entered a full quota

**Found by** an independent tester (a model). The silent site had the tree's bytes.

**Cause.** The mount overruled the owner's refusal with totals that lacked that site.

**Fix.** Incomplete totals keep the refusal.

**Cost.** While an outer quota is reached and a site is silent or counting, a rename into an inner quota that is not reached fails too.

**Test.** `TestCutOfAnotherSiteEndsNoQuotaAndNoForcedRestore`.
