# Bug 208: a truncated blob file gave a panic, and a healthy store was called damaged

**Found by** the independent tester of storage, and by a reading of the code that the tester of known bugs confirmed (models).

**Causes.** Pebble 2.1.7 does not check blob files at its start. When it cannot open one, it passes nil to its own report and panics. And any
error of `pebble.Open` without an errno counted as damage, also that for an unrelated file named `marker.txt`.

**Fix.** The node first opens the state database read-only, where no compaction runs, and verifies each blob file's footer. It does so again
whenever Pebble opens one. Errors of `pebble.Peek`, which reads only names, are reported as they are.

**Remains.** Other errors of `pebble.Open` without an errno still count as damage, because Pebble does not mark each unreadable MANIFEST as corruption.

**Cost.** The start reads the MANIFEST twice, and one footer per blob file. Not measured.

**Tests.** `TestOpenRefusesTruncatedOrMissingBlobFile`, `TestUnrelatedFileIsNoDamage`, and the scripts `storage/truncated_blob_panics` and `known/healthy_store_reported_as_damaged`.
