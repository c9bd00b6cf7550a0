# Bug 903: a node's backlog of replies had no memory limit

**Found by** an independent tester (a model): 16 mounts that read 8 files each raised a node's memory by 1.8 GiB.

**Cause.** A read filled its buffer first, and then waited for the link. A read of another site's data also held its buffer while it waited for the budget of fetches.

**Fix.** A read reserves its length first. Connections take turns in three budgets of 64 MiB, so a short read waits for no long one, and neither for a prefetch. One connection has at most 8 MiB.

| Case | Rule | Growth of the node, before | After |
|---|---|---|---|
| The own site's data | The reservation | 1,771 and 1,805 MiB | 162 and 193 MiB |
| Another site's data | The read returns its reservation before it waits, or a cut would delay local reads and refusals. It has no buffer until its fetch may start. Beyond 64 MiB of unsent responses, it drops its own, and reads the cache with a new reservation. The budget of fetches follows the link's least round trip. | 1,412 MiB with the reservation alone | 660, 673 and 867 MiB |
| A mount that stops reading | Its bytes leave the budget within 100 ms, and it gets no more. | | |

**Wrong guess.** I took the second row's memory for responses alone. With its first three rules, ten runs grew by 524 to 1,398 MiB. Goroutine samples then showed 2,500 fetches at once: their budget is four times what arrives in a round trip, and the gateway's
round trip includes the queue that the budget causes. The rules were not measured separately after that. The fetches' buffers and the collector's doubling are the rest.

**What remains.** Each connection that does not read keeps up to 8 MiB besides the budgets, until it is closed after 30 s. The budget of moves still uses the round trip with its queue, up to 640 MiB.

**Cost.** Behind a backlog, a fetched block is read from the cache's disk once more, or fetched again if the cache had no space. A read that waits for the budget of fetches looks for its replica twice.

**Tests.** `TestResponsesThatWaitForTheLinkHaveBoundedMemory`, `TestMountsThatDoNotReadLeaveTheBudgetToOthers`, `TestReadsThatWaitForTheFetchBudgetHoldNoBuffers`, `TestFetchedResponseIsProducedAgainBehindALongBacklog`, `TestLinkWindowDoesNotGrowWithItsOwnQueue`.
