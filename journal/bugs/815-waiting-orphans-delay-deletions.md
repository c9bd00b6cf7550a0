# 815: waiting orphans delayed other deletions

**Found** by an independent tester, a model: `test/bugs/finds/leads/waiting_orphans_empty_trash.py`. A save discarded 10 later entries for nothing, and gave `ENOSPC`.

**Cause.** Each scan read the remote entry of each waiting orphan, one WAN round trip after the other.

**Fix.** One request per site asks which of up to 4,096 orphans still have an entry. A discard takes only entries that free space.

**Tests.** `TestRandomDiscards` has the second rule. Only the script has the delay.

**Cost.** None.
