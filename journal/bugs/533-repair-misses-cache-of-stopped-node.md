# Bug 533: the repair gives up bytes that a stopped node caches

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** With one node of tokyo down, `fsck --repair` succeeded and listed a wholly prefetched tree as `incomplete`, which the manual says to delete. Its bytes ended with that node's cache.

**Cause.** Two answers of "not found" prove that a site has no durable replica. A cached extent is on one node only.

**Fix.** Each repair searches again for all missing extents, so the loss came from the false report. The repair now reads the nodes' states before it starts, every second, and at its end.
If bytes are missing and a node was down or starting, it repairs the names, lists nothing as incomplete, and fails with the names of the nodes.

**Rejected.** If the search itself needed every node's answer, one dead node would stop `site remove` before it has ended the lost site's locks and pins.

**Second fix.** The polls missed an outage that fell between two of them, and a node that only the searching node could not reach. Each node now counts the searches that lacked an answer
([536](536-prefetch-skips-lost-bytes.md)), and the repair lists nothing if a count changes while it runs. This was found by reading the code, and no script has shown it on real processes.
`TestSearchWithoutTheCacheNodeIsIncomplete` and `TestIncompleteSearchShowsAnOutageBetweenPolls` test the two halves.

**Cost.** The list of incomplete files needs every node to run or to be removed. A repair makes one status request a second.

**Test.** `TestRepairListsNoIncompleteTreeWhileACacheNodeIsDown` and `operator/repair_misses_bytes_of_stopped_node` (Linux 7.3.0-fc-v892).
