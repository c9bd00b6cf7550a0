# Bug 616: a remote `stat` of a file with many slices fills a slow link (open)

**Found by** the independent tester of the connectors (a model). With 524,288 slices it took 65 s at 50 Mbit/s.

**Cause.** The grant has all slices, and each repetition of the request was answered with another copy.

**Fixed in part.** The fix of 605 ended the queued copies. The `stat` still takes 15.4 s, in which the link carries 92 MB (one run). Omitting the slices from a lookup has not been tried.

**Test.** `clients/many_slices_stall_shard` is an expected failure.
