# Bug 524: the repair listed only one name of an incomplete file

**Found by** the independent tester of operations (a model). After the documented recovery, the other hard link still gave `EIO`, and the next snapshot failed.

**Cause.** A report had one path per fragment, that of its first link. `site remove` listed reclaimed files in the same way.

**Fix.** Both list each link. The tester also found that my fix of [bug 522](522-restore-separates-hard-link.md) failed a whole `restore` if it could not read such a survivor. It now restores a separate file.

**Cost.** One more read of the incomplete files.

**Tests.** `TestExtentsOfRemovedSiteAreListedAndNeverReadAsZeros` has a second link. `TestRestoreDoesNotLinkToAnUnreadableSurvivor`, and the script `sealing/repair_lists_one_name_of_linked_file`, which passes on Linux 7.3.
