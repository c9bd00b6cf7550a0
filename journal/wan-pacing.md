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
4 MB in flight per connection. For the same reason, links above about 1 Gbit/s at 300 ms, or 2 Gbit/s at
150 ms, should need a larger `net.ipv4.tcp_wmem`.

In the deterministic model of `pacer_test.go`, using every probe instead of the fastest per 16 ms raised the
p95 queue from 8.5 ms to 65–69 ms with a receiver that stalls 100 ms per second, and to 44–140 ms with loss.
The periodic drain that refreshes the baseline costs about 0.3% of the link.

**Not measured: real TCP with delay and loss.** The test machine's kernel has no netem. The choice of BBR
and `TCP_NOTSENT_LOWAT` for bulk connections is therefore untested, and the model covers only what loss does
to probes and byte counts.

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
