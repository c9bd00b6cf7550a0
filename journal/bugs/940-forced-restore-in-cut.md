# Bug 940: `restore --force` failed beside an unreachable file

**Found by** an independent tester (a model). One unrelated file of the target was at a cut-off site. The fix of 831 caused it.

**Cause.** `--force` ignored the conflicts, but still searched for them.

**Fix.** It omits the search. Without it, the error names the flag.

**Cost.** None.

**Test.** `TestCutOfAnotherSiteEndsNoQuotaAndNoForcedRestore`.
