# Bug 102: a site's current disks are rejected after one wrong start

Found by the independent testers of operations and of leads (models). A site started once on empty or old disks and was suspended.
With its current disks back it was `outdated` for good.

## Cause

The wrong disks reported their history before they were admitted, and a site without a later record stored it. Its objection to the real
history was then stored on the real disks. A wiped founder also passed the objection to its own new history on to its peers. After the upgrade
from format 1 no site had any record, so an emptied site was confirmed.

## Fix

- A site first only asks. It lets the others record it once those that agree suffice for its admission.
- An objection by position is no longer stored, because the objector repeats it. Only a shard's finding and a removal are.
- Nodes share admissions, maps and leaders only if their disks belong to one history (bug 103).
- An empty directory on a machine that has served founds nothing (bug 106).
- A site that is upgraded from format 1 stores which sites it knew, and does not confirm new disks of those.

## Cost

One more round trip at the start of a whole site; not measured. A site that was listed under format 1 and never ran needs `site accept-disks`.
Disks that an earlier release has already rejected stay rejected.

## Tests

`TestSiteThatIsNotAdmittedIsNotRecorded`, `TestUpgradedSiteRefusesNewDisksOfAnEarlierSite`, `TestWrongDisksServeNothingAndTheCurrentOnesServeAgain`.
