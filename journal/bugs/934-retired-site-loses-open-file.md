# 934: retiring a site lost a file that another site had open

**Found** by an independent tester, a model: `test/bugs/finds/backup/retired_site_loses_open_file.py`. `site remove` printed "0 listed names", and the next read gave `ESTALE`.

**Cause.** `move` follows names, and the list of losses skipped each fragment without one.

**Fix.** `site remove` asks the mounts of the remaining sites for their open files, and adds the [holds](../references.md#silent-mounts) of silent ones.
It lists those that have no name, and that the site owns or has bytes of. That works while the site is down, and needs format 5.
Moving them instead would not help once it is down, and a program that holds an unlinked file ends by itself.

**Tests.** `TestSiteRemoveStopsForAnOpenUnlinkedFile`, `TestLossesOfOpenOrphans`.

**Cost.** One message per mount and shard for each `site remove`, and 1.5 s per site that has a silent mount.
