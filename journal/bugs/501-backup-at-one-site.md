# Bug 501: a confirmed backup at one site

**Found by** the independent tester who followed up the others' leads (a model).

**How it showed.** A shot's top directory was at vancouver and its files at tokyo. `seal --as --copy-at tokyo --wait` succeeded, and tokyo's loss destroyed source and backup.
A source with one extent at two sites kept it only at the site of the first name.

**Cause.** A copy was "all extents at X". Nothing counted the sites. The same held for `--copy-at` of the owner, which left even the root at one site,
and which a nightly job meets as soon as its shot has moved to the backup site.

**Fix.** `chooseCopySites` adds the owner if an extent would be at one site, and another site if the owner is the only one named. An extent that a source has at the root's site
is kept there. A copy is complete only when the owner has pinned the path too.

Refusing such a command was the alternative. Placement moves shots without notice, so a job would fail on some nights, and giving the owner a copy is a documented use.

The independent tester of this fix (a model) found a rest, bug 516: when a third site that had only extents was lost, the copy alone had them, and nothing said so. The recovery now has the owner
fetch them in the background (`TestBackupIsAtTwoSitesAgainAfterLossOfItsExtents`), and its procedure repeats `--copy-at --wait` for every backup. A lost copy is still replaced only by that step.

**Cost.** One more full copy in those cases, whose site a rename of the tree or its ancestors then needs. In a cluster of one site, `--copy-at` fails.

**Tests.** `TestBackupSurvivesSiteLossAtEachStep`, `TestCopyAtTheOwnerGetsASecondSite`.
