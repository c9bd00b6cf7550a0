# 818: the removal of hard links stalled a shard

**Found** by an independent tester, a model: `test/bugs/finds/admin/removal_of_hard_links_stalls_shard.py`. 200 links to a file with 50,000 slices cost 9 s, and up to 1.5 GiB per node.

**Cause.** Each entry copied all slices and wrote a row per extent, and also copied the extended attributes of its directory.

**Fix.** The entries of one state of a file share one counted content, except that of its last name. An entry keeps only the access ACL of its directory. In the script, a node grew by 33 MiB.

**Tests.** `TestEntriesOfHardLinksShareOneContent`; `TestRandomTrashAndClones` checks the extents of such entries.

**Cost.** A state of a file is still copied in one log entry, at most twice, or for each name while it has extents at another site.
