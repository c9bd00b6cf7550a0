# WAN pacing, sessions and failover

## Problem
A link must be full for a cold read and still carry a heartbeat or a small read with little added delay.
Nobody configures its rate. Feedback takes up to 300 ms, so a 10% error in the rate builds 30 ms of
queue before the sender can know.

## Design
The pacer models the bottleneck as a FIFO queue and keeps 8 ms in it. A probe every 4 ms, on a connection
of its own, measures the one-way delay. Each measurement resets the model at the probe's send time, and
the bytes sent since are replayed on top. While the queue is not empty, the probes' arrival times give
the rate, so the steady state needs no probing for bandwidth.

Rejected on paper, not built:
- A window clocked by acknowledgements of chunks. A loss holds one connection back for a round trip, and
  a queue in the reverse direction delays acknowledgements; both look like congestion.
- BBR's gain cycle at this layer. A gain of 1.25 for 150 ms queues 37 ms.
- A packet train at connect. It would be taken while the whole cluster starts, TCP slow start distorts it,
  and the rate can change afterwards, so the pacer must recover from a wrong estimate anyway. It assumes
  1 Gbit/s and remembers what it measures.

## Results
`BenchmarkColdTransfer`: five seconds' worth of 1 MiB reads over a link that has carried nothing, through
the emulator, with one small demand call at a time beside it. Three runs on a shared 32-core VM at a load
average of 44 to 138. Utilisation is payload over capacity, after the first round trip.

| Link | Utilisation, % | Added delay of the small call, ms: p50 | p90 | maximum |
|---|---|---|---|---|
| 150 ms, 1 Gbit/s | 99.2–99.4 | 9.6–10.3 | 11–14 | 15–17 |
| 40 ms, 1 Gbit/s | 98.9–99.4 | 9.7–10.7 | 11–14 | 12–30 |
| 1 ms, 1 Gbit/s | 99.2–99.3 | 9.5–10.0 | 11–12 | 17–18 |
| 300 ms, 1 Gbit/s | 98.9–99.4 | 10.0–11.5 | 15–17 | 18–22 |
| 150 ms, 100 Mbit/s | 98.6–98.7 | 10.6–11.4 | 79–81 | 82–83 |
| 40 ms, 100 Mbit/s | 98.5–98.6 | 9.9–10.5 | 17–31 | 82–89 |
| 150 ms, 2.5 Gbit/s | 91.6–93.2 | 9.4–11.1 | 13–18 | 44–62 |
| 40 ms, 10 Gbit/s | 68.8–94.2 | 9.0–16.0 | 14–49 | 36–94 |

Links other than 1 Gbit/s pay for the initial assumption once per session: a slower one with a full queue
until the first round trip's bytes have drained, a faster one with a ramp. The 68.8% run ended at a load
average of 138; three runs at 13 to 50, before the last pacer fix, gave 94.7–95.0%.

Each part by itself, at 150 ms and 1 Gbit/s, three alternating runs:

| Variant | Utilisation, % | p50 added delay, ms |
|---|---|---|
| Complete | 99.0–99.4 | 9.0–10.1 |
| No pacing | 99.7 | 82–83 |
| Initial rate of 100 Mbit/s | 82.4–84.8 | 8.8–10.7 |
| One bulk connection instead of 16 | 98.4–99.5 | 9.3–9.6 |

The emulator ends TCP on loopback, so it cannot show the reason for 16 connections: Linux's default of
4 MB in flight per connection.

In the deterministic model of `pacer_test.go`, using every probe instead of the fastest per 16 ms raised the
p95 queue from 8.5 ms to 65–69 ms with a receiver that stalls 100 ms per second, and to 44–140 ms with loss.
The periodic drain that refreshes the baseline costs about 0.3% of the link.

## Real TCP
The kernel has no netem, so a program between two TUN devices emulated the link; [scale.md](scale.md#cold-read-over-real-tcp) has the setup.

The first guess, that the pacer takes retransmission delay for a queue, was mostly wrong: at 0.1% loss its rate stayed near
1 Gbit/s while its queue ran empty. The second, that the prefetch window is too small, was wrong too: 2.5 times the
window gave 9.0, 10.3 and 10.1 s. The limit was prefetch credit, which the reader earns one directory at a time, and each
directory took 450 to 800 ms. Three things added round trips to it:

- Its extents queued behind guesses about other directories. Those now have their own class, with twice the window (`08e9098`).
- A demand read named more siblings than its budget covered. They counted as on their way, so prefetching skipped them (`682dbd3`).
- Chunks waited in sockets whose window a loss had closed, and each loss held back a sixteenth of the data in flight. The
  sender now asks `TCP_INFO` which lane can transmit, and a link that has delivered 192 Mbit/s gets 64 lanes (`87a502a`).

Seconds for the cold read, alternating, on a shared machine at load averages of 40 to 96. The changes were tuned on the
seeds of the first shots; those of the second were new.

| Variant | Loss | First shot of a cluster | Second shot |
|---|---|---|---|
| Before (`b1f9a58`) | none | 7.5, 8.5, 8.9 | 7.1, 7.5, 8.1 |
| After (`5943a3f`) | none | 6.8, 7.3, 12.8 | 6.5, 6.2, 7.8 |
| Before | 0.1% | 8.8, 11.1, 11.9 | 8.4, 8.6, 8.7 |
| After | 0.1% | 7.5, 8.6, 9.0 | 7.2, 7.3, 7.3 |
| After, without the speculative class | 0.1% | 8.5, 9.1, 10.2 | 7.5, 7.3, 8.0 |
| After, without the limit on siblings | 0.1% | 8.6, 9.0, 10.2 | 7.4, 8.0, 7.2 |
| After, with 16 lanes in turn | 0.1% | 7.7, 8.5, 9.1 | 7.6, 7.2, 7.9 |

Through the emulator, `bench handover --sites 2` went from 8.23, 6.56, 6.77 s to 6.68, 6.21, 6.43 s. The added delay of a
small call beside bulk data stayed at a p50 of 9.3 to 10.2 ms. The first transfer over 100 Mbit/s now uses 96.1 to 98.7% of the link.

| Tried and not kept | Result |
|---|---|
| All 64 lanes from the start | It shortens slow start by two round trips. But on a real link of 20 Mbit/s their initial windows broke the sessions: 25 and 28 s with `EHOSTUNREACH`, against 12 s. Opened on demand, six runs took 10.7 to 11.9 s. |
| 192 lanes | 7.9, 9.2, 8.7 s against 7.6, 7.6, 8.2 s with 64, and up to 26,000 packets overflowed the buffer. |
| Credit of 2.85 bytes per byte and 10 MiB more allowance | A mean of 6.93 s against 7.08 s over five seeds, which is within the noise, and nearer the limit on waste. |

Not built: padding that takes new connections through slow start, which every link would pay after every failover; and
UDP with forward error correction, which would remove both remaining costs. At 8 Mbit/s, the first transfer still lost its
sessions in one of three runs, before and after these changes, because the pacer starts at 1 Gbit/s.

## Stalls on a loaded host
On 240 VMs at peak load, a save and a move once stalled for over 5 s with all links up. Three defects of the pacer can
each cause that. They were reproduced on one machine, so it is not known which of them, if any, occurred there.

| Defect | Evidence | Fix |
|---|---|---|
| Recalibration stops the queue until the link is quiet, but control and small demand messages bypass the pacer. | In the model, with 30 Mbit/s of them, the queue never resumed. | Only bytes sent before the recalibration count (`f50ac7a`). |
| Scheduling delay looks like a queue. The sender slows, measures its own lower rate, and repeats. | With 20, 40 and 100 ms of it, the model used 9.5, 2.6 and 2.2% of 1 Gbit/s. | A delay that falls faster than the link can drain is jitter, and is subtracted: over 80% at each, which a test requires (`f50ac7a`). |
| After an overflow the sender pauses while the sockets drain, so its sent bytes measure 0. | A trace at 100 Mbit/s fell from 75 to 1 Mbit/s in one sample. | An estimate that begins in an overload uses received bytes (`5943a3f`). |

The second also made `TestDemandAndPromotedCallsOvertakeQueuedResponses` time out under the race detector. Beside 45 busy
loops on 3 cores it failed three of three runs, each at 1 Mbit/s, and now passes six of six.

Subtracting the jitter was not enough: at 100 ms the rate still collapsed, until each estimate had to span eight times the
jitter. It then broke a real link of 100 Mbit/s. The overflowing buffer dropped probes, their repair counted as jitter, and the
margin hid the full queue. Treating any lasting delay as a queue did not prevent that. Retransmissions above 2% now reset the margin.

A drop from 1,000 to 2 Mbit/s in the simulator silenced a link for over 20 s. That was the emulator: each idle connection read one
more segment of the old length (`a65b083`). The silence is now 0.6 to 1.2 s.

## Packet loss and jitter between machines
On VMs, a cold `shotbench read` had taken 14 to 18 s on some days. On quieter hosts it took 6.4 to 8.5 s, also with 1% of loss
injected each way, but 16 s or more with 3%. The old model had no retransmissions and could not show that. `pacer_loss_test.go` now has
in-order lanes, a drop-tail buffer and a congestion window, and showed the first four of these causes. Its utilisation at 150 ms and 1 Gbit/s, each row on top of the last:

| Cause | Change | Case | Before | After |
|---|---|---|---|---|
| A lost probe holds back the later ones, and their delay counts as a queue. | Probes use four connections in turn, and an overtaken one is discarded. Six or eight gained little more. | 3% loss | 0.15 | 0.99 |
| Retransmissions fill the buffer unseen. | They count toward the modelled queue. | Outages of 50 ms each second | 0.74, p90 queue 37 ms | 0.76, 18 ms |
| Delivery stops while a burst is repaired: one estimate fell from 153 to 22 MB/s, and grew back in 1.7 s. | An empty queue restores 95% of the delivered rate. | The same | 0.76 | 0.91, 9 ms |
| Over 2% of retransmissions switched the jitter margin off, so a noisy host collapsed. | Only probes whose own connection retransmitted are kept out of the jitter. | 3% loss and 40 ms of scheduling delay | 0.00 | 0.94 |
| Jitter of each packet raises the delay of all, which keep their order. The pacer sent 5% less each round trip, and measured that. | Only an overload lowers the rate below 95% of the delivered one. | 2% loss and 20 ms of jitter | 0.04 | 0.79 to 0.90 |

The last was found on the VMs, and then added to the model. Seconds for the cold read there:

| Link | Before | After |
|---|---|---|
| 3% loss each way | 16.3, 16.8, and twice over the limit of 20 | 6.5, 8.0, 8.0, 8.0 |
| 2% loss and 40 ms of jitter on the round trip | Twice over 20 | 9.7, 9.9 |

`BenchmarkColdTransfer` on an idle VM, alternately, three runs each, did not change at 1 Gbit/s: 99.2 to 99.4% of the link, and a small call waited at most 17 ms more before
and 18 ms after. The first transfer at 100 Mbit/s and 150 ms had a p50 of 9.9 to 10.5 ms before and 9.9 to 16.5 ms after.

| Tried and not kept | Result in the model |
|---|---|
| Each return to the delivered rate lowers it by only 5% | After a drop to 400 Mbit/s, the buffer overflowed for over 7 s. |
| The margin is switched off only if no recent probe met an empty queue | Jitter with loss reached 0.43 to 0.84, and a longer window hid full buffers. |
| Repaired probes give no sample at all | At 100 Mbit/s the buffer stayed full, because every probe was repaired. |
| A falling rate under a short delay raises the margin | 0.96 with jitter, but a queue of 20 to 50 ms after outages and changes of the path, with each of three detectors. |

Jitter of 40 ms on each packet in one direction still gives 0.2 to 0.8 in the model. A link that becomes up to about 15% slower can keep a queue of up to 24 ms.

## An overloaded gateway
In [a farm's launch](where-the-time-goes.md), the gateway's goroutines waited for up to a second to run. That exceeds the jitter margin, so the pacer took it for an overload and set its rate to what had arrived,
which was the little that the mounts had asked for. The estimate fell from 125 to 0.12 MB/s within 15 s, in one direction and later in the other, and stayed below 2 MB/s for most of 90 s.

Each gateway now measures how long a goroutine that yields waits, and sends that in its echoes. A probe that is late by less than twice the sum of both ends is no evidence of a queue or of a longer path.
The pacer then holds its rate and sends 80% of it. In the model, with 3 Mbit/s of control messages, 10 s without data and then 30 s with data, at host delays of up to 0.3 and 1 s:

| Variant | Utilisation of 100 Mbit/s | p95 queue, also at 1 Gbit/s | Afterwards |
|---|---|---|---|
| Before | 0.04, 0.03 | Up to 0.12 s | |
| The delay is only subtracted, and the rate may grow to 1.3 times the delivered one | 1.0 | 0.9 to 4.7 s | The queue stays, because it has raised the baseline. |
| No growth on a late probe | 1.0 | 0.1 to 1.5 s | The same |
| And 80% of the rate | 0.89, 0.80 | Up to 0.27 s | The same at 1 Gbit/s: late quiet probes had confirmed a longer path. |
| And late probes leave the baseline alone (chosen) | 0.83, 0.80 | Under 6 ms | 8 ms |

On three shared cores, 12,000 goroutines that compute and yield were added to the receiving node. It served single reads for 8 s, and then 15 readers of 40 MiB each, for at most 18 s. Three runs each, alternately:

| | Lowest estimate, MB/s | Bulk read, MB/s |
|---|---|---|
| Before | 38, 0.1, 12 | 34, 29, 28 |
| After | 127, 125, 126 | 49, 33, 43 |

The estimate then rose to 138 to 170 MB/s, above the link's 125. Without the single reads before the bulk, the old pacer had fallen only briefly, so the first attempts at a reproduction failed.

**It does not end the collapse on VMs.** With 1,000 mounts the lowest estimate was 19 MB/s in one run and 0.9 in the next, against 1.4 without the change. In the second, the gateway lost half of its time to its host, and the packets probably waited
in its tunnel, which the process cannot see. The pacer yields to any queue that is not its own. A gateway with a backlog [now counts its LAN round trip](cold-site-leases.md#changes) as such a delay. The kernel's round-trip time was rejected on paper, since a proxy that ends TCP hides the link from it.

## A short foreign queue before the first bulk
With 1,000 mounts, the owner's estimate still fell from 125 to 4 MB/s between seconds 1 and 3 of a launch, at a round trip of only 184 ms. All shards of the farm then waited until second 5 for 7 MB of metadata.
The sender had been sending short bursts for the first misses. They met a queue of 30 ms at the busy gateway, which counted as an overload, and the rate was measured across the pauses between them.

A pause now restarts the measurement, unless the delay exceeds 250 ms. In the model, six bursts of 600 KiB precede 63 MiB, for which the link needs 0.53 s. These are the seconds for the bulk: the median, p90 and longest of 40 seeds.

| Unreported delay, and how often it changes | Before | No estimate if the model was idle for half of the span | A pause restarts it (chosen) | And a recalibration at half of the overload's highest rate |
|---|---|---|---|---|
| 0 to 60 ms, every 50 ms | 3.5, 5.7, 6.6 | 0.6, 0.7, 1.1 | 0.6, 0.7, 0.8 | 0.6, 0.7, 0.8 |
| 30 to 60 ms, every 50 ms | 17, 25, 27 | 0.7, 2.5, 25 | 0.7, 0.8, 1.5 | 0.7, 0.8, 1.6 |
| 30 to 60 ms, every 300 ms | 1.6, 4.6, 22 | 0.7, 1.2, 1.2 | 0.7, 0.8, 0.9 | 0.7, 1.2, 1.3 |
| 30 to 200 ms, every 150 ms | 16, 28, 40 | 0.8, 13, 26 | 0.7, 1.0, 4.9 | 0.7, 1.3, 1.5 |
| Other cases of the model | | A queue of 28 ms after short outages | Unchanged limits hold | 0.73 to 0.79 of the link with long outages, against 0.84 required |

**Cost.** A sender of short bursts learns of a slower link only once its queue has reached 250 ms. A long transfer can still yield to a lasting foreign queue that no gateway measures.

**Wrong guess.** I had expected the gateway's LAN round trip to cover this. It counts only while replies wait, and only above 24 ms.

## What failed
- Small demand messages bypassed the queue only while the *total* modelled queue was short. On the first
  transfer over 100 Mbit/s they fell behind bulk data, and waited up to 373–503 ms. With an allowance of their
  own (half the link), the maximum is the emulator's full buffer, 82 ms.
- A path that became 10 ms longer in one direction during a transfer looked like a queue just above the
  target, and utilisation decayed to 26%. Recalibrating after any long run above the target fixed that, but
  also fired while a real queue drained, and missed increases of 6 to 7.5 ms (32–61%). The trace showed why
  those decay: a lower rate holds the sender back, the idle link then measures as slower, and so on. Now a
  delay below the target never lowers the rate, and a constant delay with a falling rate triggers recalibration.

## Failover
A call is a nested call on each hop, so a failed hop fails it without end-to-end timers. The second node of
each ranking keeps a session without bulk connections. A session is avoided after 0.7 s without an echo, which
drops nothing, and closed after 1.5 s. `BenchmarkRecovery`, 150 ms links, three runs, transit included:

| Event | First message arrives after, ms |
|---|---|
| Local gateway killed | 97 |
| Remote gateway killed | 159–160 |
| Local gateway silent | 694–716 |
| Remote gateway silent | 596–616 |
| Link cut, relay takes over | 669–693 |
| Partition of 6 s healed | 544–605 |

News of a relay's second link passes through up to four nodes. As a boolean it would extend the refusal
timeout by its own delay, so it travels as the age of the last round trip. In one run with six sites, calls
failed as unreachable 3.94 to 4.08 s after a site was isolated.

Idle, a link carries 6.5 kB/s of probes each way. Six sites of three nodes and their emulator, all in one
process, used 0.63 cores; the shares of nodes and emulator were not separated.

## Sessions close repeatedly on two saturated cores
With 18 nodes on 2 cores, `bench split-ownership --handoffs 64 --rounds destinations` logs hundreds of route changes. A session that is silent for 1.5 s closes, and
its successor needs 19 TLS handshakes, which probably starve the next one. The command failed in 3 of 4 runs at b1f9a58, and in 2 of 4 at 101d2a8, with refusals after
6.1 and 6.6 s. Closing after 3 s shortened the recovery from 7 to 54 s down to 6 to 8 s, but 3 of 4 runs still had a late refusal, so it was not kept.

The guess about handshakes is probably wrong: in a profile of a failing run they took 3.5% of the samples, and the kernel 43%. The two cores are saturated,
and the emulator is one of 26 processes that compete for them, so its delay looks like silence on all links. With the emulator at a higher priority, three
runs logged 249 to 356 route changes instead of 438 to 1,627, but all still failed. These runs shared their cores with other work, at load averages of 100 to 200.

The scenario itself saturated them, with 2,048 concurrent calls and a retry of each refused one every 50 ms. On an idle machine of two cores, three rounds
failed. With 64 files at a time and 1,000 retries per second, those rounds passed in five runs of five. A sixth shared its machine with another simulation, and timed out.

## Sessions closed on slow links
A steady link of 2 Mbit/s closed nothing. A drop from 1,000 to 2 Mbit/s under 32 reads of 1 MiB did, and the cause was never the session's own
timeout: each of the 67 connections had the transport's timeout of 1.2 s, and the loss of one closes all. My first guess, that a receiver
acknowledges only whole frames, was wrong. It acknowledged whole TLS records, and a lane with a 64th of the link needs 4 s for one.

| Variant, at round trips of 40, 150 and 400 ms, load average 30 to 110 | Runs with an interrupted call |
|---|---|
| Before | 1 of 6 |
| Bytes of an incomplete record are acknowledged | 7 of 12 |
| That, with timeouts of 10 s for bulk lanes and 2 s for the others (chosen) | 0 of 12 |

The first two rows differ by noise, as far as I can tell. A variant with one node per site still had 3 s of silence in 1 of 8 runs, which was not examined.
At 1 Mbit/s and 400 ms the session always closes. It sends 12 MB before the first feedback, and the emulator, which has no congestion window, then gives
the probe lane one turn in 0.8 s.
