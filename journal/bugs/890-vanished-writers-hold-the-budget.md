# Bug 890: vanished writers stop the saves of their site

**Found by** the independent stress tester (a model). With 70 mounts paused in uploads of 16 MiB, a save of 1 MiB on another mount took 20 to 33 s.

**Cause.** A node reserved a request's whole length from 1 GiB before it read the payload. A sender that stopped kept that until its connection was closed, 40 s later. All requests above 64 KiB waited in one queue.

**Fix.** While a request waits for the budget, a connection whose partial request has been silent for 0.5 s is closed. A live mount repeats the put.
Requests of up to 2 MiB, which are all of a file's first 32 MiB, have another 256 MiB, so they never wait behind long ones, dead or slow.

| Option | Why not |
|---|---|
| Charge the bytes as they arrive, as the tester proposed | Once all requests are partial, none can finish. The buffer is also allocated whole. |
| Move slow requests to a second budget | It is only a larger budget: 64 more senders fill it. |
| Close senders below some rate | A node cannot tell a slow sender from its own full link, where all would be closed in turn. |

| Three saves beside the paused mounts, on 2 shared cores | Slowest |
|---|---|
| Before: 70 mounts, 1 MiB | 31.7 s |
| After | 0.03 to 0.05 s |
| After: 100 mounts, 16 MiB | 0.16 s |

**What remains,** from the code. A long request waits 0.5 s for each GiB of dead ones ahead of it. Behind 64 live senders that are slow, it waits until one has finished.

**Cost.** Up to 256 MiB more memory in a node whose budget is exhausted.

**Tests.** `TestStalledRequestIsClosedOnlyForARequestThatNeedsItsBudget`, `stress/saves_stall_after_writers_vanish`.
