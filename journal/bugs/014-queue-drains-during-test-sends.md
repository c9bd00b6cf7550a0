# Bug 014: `TestQueueHoldsOneCopyOfARepeatedMessage` failed on busy cores

**Found by** the reviewer of CI's reliability (a model). In two runs of its package on four overloaded cores, 83 and 85 copies crossed the link, with a limit of 80 (Linux 7.3.0-fc-v892).

**Cause**, inferred. The test allocated 26 MB while it queued its copies. A message that left the queue meanwhile was rightly queued again.

**Fix.** The test builds its payloads first. Its messages and limits are unchanged. It then passed in nine runs of the package, eight of them with less load.

**What remains.** In the ninth, a node did not answer its peer in time. That failed the call of one other test, and `TestGatewayFaultInterruptsCallsAndStandbyTakesOver` hung after its call had ended early. This is [004](003-weakened-tests.md).
