# 814: a create did not wait for the discard

**Found** by an independent tester, a model: `test/bugs/finds/leads/create_on_full_site_skips_trash_wait.py`. After one `ENOSPC`, later creates failed at once although the site had only trash.

**Cause.** The wait of 30 s counted from the first request that found no space.

**Fix.** A full node reports whether the trash will give it space, and each request waits while enough nodes say so. It waits 3 s for that report, unless a request has just failed and the shard has no new entry.

**Tests.** The script; `TestCreateOnAFullSiteWaitsForLaterTrash`.

**Cost.** None. Without trash to free, `ENOSPC` comes after 3 s instead of 30 s.
