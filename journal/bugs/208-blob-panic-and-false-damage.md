# Bug 208: a truncated blob file gave a panic, and a healthy store was called damaged

**Found by** the independent tester of storage, and by a reading of the code that the tester of known bugs confirmed (models).

**Causes.** Pebble 2.1.7 does not check blob files at its start. When it cannot open one, it passes nil to its own report and panics. And any
error of `pebble.Open` without an errno counted as damage, also that for an unrelated file named `marker.txt`.

**Fix.** The node first opens the state database read-only, where no compaction runs, and verifies each blob file's footer. It does so again
whenever Pebble opens one. Errors of `pebble.Peek`, which reads only names, are reported as they are.

**Second fix.** Other errors of `pebble.Open` without an errno still counted as damage, such as that for a database of a newer Pebble format. An error is now damage only if Pebble marks it as
corruption, or the file system reports a missing file or a failed checksum. Any other one is printed as it is, with the advice to remove its cause, and the rebuild as the last resort.

Wrong guess: that Pebble does not mark an unreadable MANIFEST. Each file of a small database was removed, zeroed, overwritten, truncated and flipped at about 25 offsets. Every resulting error about a
MANIFEST's or an OPTIONS file's content was marked. Those for a table of the wrong size and for a missing marker file are not, so they get the second message.

**Cost.** The start reads the MANIFEST twice, and one footer per blob file. Not measured.

**Tests.** `TestOpenRefusesTruncatedOrMissingBlobFile`, `TestUnrelatedFileIsNoDamage`, `TestOpenNamesTruncatedTableAndTheRemedy`, and the scripts `storage/truncated_blob_panics` and `known/healthy_store_reported_as_damaged`.
