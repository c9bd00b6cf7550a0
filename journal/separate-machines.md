# Scene loads on separate machines

[docs/scale.md](../docs/scale.md#scenes-and-a-farm-on-separate-machines) has the setup. Every figure here is from one run.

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

None was adopted. The model first needs correlated losses of probes and data.

## Open

With 32 machines, about 230 MB of speculative data crosses the WAN beside the replay. With one machine none does. Which stalls earn that credit is not known.
