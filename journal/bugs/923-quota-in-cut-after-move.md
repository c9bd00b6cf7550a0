# Bug 923: a cut just after a move counted the moved files twice

**Found by** an independent tester (a model). A tree at 60% of its quota gave `EDQUOT` for the whole cut.

**Cause.** The silent site's last answer still had the files. The minimum over five samples hid that for only 2.5 s.

**Fix.** What the other sites gain within a window of that answer, beyond the silent site's own decrease, is subtracted from it.

**Option.** Counting arrivals by source would be exact, but each handoff would have to find the quotas above each fragment.

**Cost.** Real saves in those seconds are subtracted too, so the overshoot of a cut can grow by them.

**Test.** `TestSilentSiteDoesNotKeepCountingWhatHasArrivedFromIt`.
