# Scene loads on separate machines

[docs/scale.md](../docs/scale.md#scenes-on-separate-machines) has the latest setup, and [scale.md](scale.md#scenes-and-a-farm-on-separate-machines) that of the
first three sections. Every figure here is from one run.

## Lost leases

The first handover on 32 machines (`b211f77`) took 158 s, against 10.4 s on one. All machines spent the same 49.6 s on the attributes:
300 assets, one round trip each. The logs showed that the burst had degraded all three nodes of the site within 3 s, by packet loss,
disk latency and scheduling delay. Each new leader ended the leases that the replay had loaded. A replay requested nothing twice, and
predicted misses earn no credit for guesses.

| Change | Gain by itself |
|---|---|
| A replay rewinds after a miss of something that it has requested (`cf42e81`). | In the link model, with all leases lost after 2 s: from 224 s of delay to 1.6 s. |
| A node that moves file data in bulk must stay an outlier for 10 s (`b5dae9f`). | No node was degraded in the later runs that were checked. The cost is that a slow node under bulk load keeps its roles 10 s longer. |
| The guess tree is discarded after 8 WAN stalls with nothing in flight (`4270672`). | In the model: from 228 s to 4.3 s. |

The third followed an unseen scene that took 240 s right after a restart of the cluster, and 172 s for the next shot, with no request in flight
afterwards. That lost leases or failed loads caused it is inferred from the model's equal symptom. After the change, a load in a similar situation took 18 s.

## A limit on loads into a mount

Guess: 32 replays fill the nodes' queues in front of the misses. A limit of 2 MiB in flight per mount gave medians of 14.8 and 15.0 s, with
up to 1,200 block misses per mount. Without it they were 12.0 and 11.4 s. It was dropped.

## The pacer

A cold `shotbench read` took 13.7 to 18.3 s. The gateway's estimate moved between 17 and 70 MB/s. A trace showed bursts of retransmissions,
each with a probe about 200 ms late, and steady periods at 105 MB/s.

| Variant | Cold read | Problem |
|---|---|---|
| A fixed minimum rate of 115 MB/s | 8.4 s | It only shows the headroom. |
| Never below 95% of the best rate delivered over a round trip in the last 3 s | 8.3 and 7.5 s | After a drop to a tenth, the model's queue lasted for seconds. |
| Return to that rate once the queue is short, unless the overload lasted for three round trips | 10.8 s; handover 7.3 s against 4.3 s warm | It passes the model's tests, but the model does not reproduce the collapse, so no test shows its gain. |

None was adopted. [wan-pacing.md](wan-pacing.md#packet-loss-and-jitter-between-machines) has the model that reproduced the collapse, and its fix.

## An unseen scene on 32 machines

One machine loaded an unseen scene in 14 s, but 32 at once took 68 s. Each row is another shot of the same size, except for the last, which repeats the first.

| Variant | A node was degraded | Median | Metadata misses of one mount |
|---|---|---|---|
| `c823622` | yes | 68.6 s; twice more over the limit of 33 s | |
| Prefetching may use half of a node's four cores, instead of a quarter of one | no | 23.6 s | 181 |
| That share only while many mounts wait for the WAN | yes | 53 s on that mount | 2,020 |
| The old share; the tree is discarded after four misses of what it had loaded | yes | 46.4 s | 1,307 |
| The larger share, and the tree forgets its loads but keeps its visits (chosen) | yes | 21.7 s | 76 |

After the second row I took the throttle for the only cause. The third showed that the second had been lucky: the burst usually degrades the
slowest VM, whose shards then lose their leases. The earlier rule for that case needs an empty request queue, which a throttled node never leaves.
In the link model, a third of the leases lost with one request in flight cost 86 to 92 s before, and 3 to 6 s after. Discarding the tree gave 3 to 10 s for an early loss. A late
one still cost 57 to 85 s, until files that were looked up but not opened counted as evidence too. The last variant was not run on the VMs with the old share.

## Open

- A handover on 32 machines takes 11.2 to 12.4 s against 5.9 s warm. For seconds, the six nodes of the site send 120 to 420 MB/s each and use up to 95% of their
  cores, almost half of that in the tunnel. Of a node's own time, 16% grows the stacks of the goroutines that serve calls, and 15% reads the extent index.
- The 230 MB of speculative traffic beside that replay did not recur: five runs had 6 to 38 MB. I had suspected that only the mount that starts a shared fetch is charged for it.
  Charging all gave 9.3 and 10.2 s but no less traffic, so its mechanism is unexplained, and it was not kept.
- One of those 160 loads took 33 s, of which 21 s were failed lookups. Nothing was logged, and the cause is not known.
- A warm load takes 4.6 to 6.3 s on these VMs against 1.0 s locally. Failed lookups are 3 to 4 s of that.
