# Bug 941: `prefetch --files-from` ran out of descriptors

**Found by** an independent tester (a model). The list had 1,500 local symbolic links into the mount. The fix of 850 caused it.

**Cause.** The command kept a descriptor for each name that it had resolved.

**Fix.** Between two paths it closes those outside roamfs once it has 128. Each start in a mount has one descriptor, so the batches stay as large.

**Cost.** The shared directories are opened again after each 128 names.

**Test.** `TestPrefetchOfManyLinksNeedsFewDescriptors`.
