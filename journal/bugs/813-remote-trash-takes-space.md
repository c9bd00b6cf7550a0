# 813: a file that was removed during its move took space at both sites

**Found** by an independent tester, a model: `test/bugs/finds/leads/remote_trash_causes_enospc.py`. `df` counted it twice, and the previous site gave `ENOSPC`.

**Cause.** The orphan's extents kept following it, and the previous site neither counted the entry's extents nor could ask for its discard.

**Fix.** The extents of such an orphan stay. Each heartbeat reply has the bytes that the sender's trash keeps at the receiver, whose nodes select those entries like another user's. A first version only stopped new copies: the 80 MiB in flight were still adopted.

**Tests.** `TestFullSiteDiscardsEntriesOfAnotherSite`.

**Cost.** Such a discard frees its space only once the orphan is deleted, so the script's save of 200 MiB took 18 and 33 s on shared cores.
