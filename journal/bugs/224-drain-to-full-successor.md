# Bug 224: `node drain` waited without a message for a full successor

**Found by** the independent tester of the operator's tools (a model). The only possible successor had 32 MiB for 60 MiB of file data.

**Cause.** The command checked only the number of active nodes.

**Fix.** It fails, and names the successor, once that has lacked the space for the longest extent for 20 s in which no replica has moved. The site keeps the node draining.
The delay is for a copy that still fits, and for deletions that are under way.

**Cost.** The operator repeats the command after freeing space.

**Tests.** `TestDrainToAFullSuccessorFails` and `operator/drain_waits_silently` fail without the fix and pass with it, on Linux 7.3.0.
