# Bug 503: a parent's seal ends a copy

**Found by** the independent tester of sealing (a model).

**How it showed.** `seal show --copy-at tokyo` absorbed `show/published`, whose copy at tokyo ended at once, hours before the new one could be complete. A copy that was confirmed during the parent's walk was dropped.

**Cause.** The seal compared the sites of the copies, not their state, and only once.

**Fix.** A seal in place freezes each sealed root that it absorbs. The freeze fails if the tree has a copy, and holds back a new one, which gets `EROFS` afterwards.

I considered keeping the old root until the new copy is complete. It would be a tree without a name that only a repair could find, for days. Refusal needs no new state.

**Cost.** A directory that contains a tree with copies cannot be sealed in place. `seal --as` works, and so does moving the tree out first.

**Tests.** `TestSealAbsorbsNoTreeThatGetsACopy`, `TestBackupSurvivesSiteLossAtEachStep`, and a check in the model of the seeded simulation.
