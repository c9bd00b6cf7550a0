# 817: retiring a site deleted its trash

**Found** by an independent tester, a model: `test/bugs/finds/backup/retired_site_loses_its_trash_unlisted.py`. `site remove` printed "0 listed names".

**Cause.** It examined only fragments, and the site is down by the time of its removal.

**Fix.** It lists the entries that are at the site or have bytes there. Each shard tells the other sites when its trash becomes empty or nonempty, and they log that, so the command also stops for a site that is down. Stopping for every cluster with a trash would have broken each retirement. A heartbeat would have missed the last 500 ms, and a change of leader.

**Tests.** `TestSiteRemoveStopsForTheTrash`; `TestRandomDiscards` checks the announcements.

**Cost.** One message and one log entry per site, when a shard's trash becomes empty or nonempty, and once per term.
