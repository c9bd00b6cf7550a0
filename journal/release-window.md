# The release window

## Problem
A fragment that is released and not yet installed has one owner, which cannot serve it. A cut keeps it in
that state, and no protocol avoids this. If a source released all it had staged, one cut could make a
whole shot unusable. At least 90% of 3,000 handoffs in flight must stay usable.

## First design: a window per link
A shard releases one batch per round trip: a thirteenth of its handoffs to that site, and at least 192
divided by the shard count. It releases only within 700 ms of a completed round trip. A fixed window of
192 per link would need 1,040 round trips for 200,000 files, 156 s at 150 ms. With the proportional one
that move took 20 to 23 s. Only this variant was run.

## Measurements
`roamfs bench split-ownership` at 22a2770, on 32 shared cores with a load average of 65 to 90. Each file
is written and read by its path from both sides of the cut. In every round, `fsck` found each fragment
exactly once during the cut and after it, and no write was lost.

| Round | Staging | Staged | Recalling | Released | Installed | Unusable files | Slowest refusal | All serve after |
|---|---|---|---|---|---|---|---|---|
| `link` | 750 | 3,458 | 20 | 282 | 43 | 0 | none | |
| `site` | 750 | 3,457 | 20 | 275 | 51 | 295 (6.5%) | 4.0 s | 2.26 s |
| `site`, `--handoffs 1500` | 500 | 2,330 | 16 | 164 | 51 | 161 (5.3%) | 4.1 s | 1.94 s |
| `staging` | 3,000 | 0 | 0 | 3 | 0 | 0 | 4.1 s | 1.12 s |
| `staged` | 0 | 3,067 | 0 | 0 | 0 | 0 | 2.7 s | 1.31 s |
| `recalling` | 0 | 48,786 | 3,718 | 0 | 5 | 0 | 3.9 s | 1.52 s |
| `released` | 0 | 45,757 | 0 | 3,193 | 301 | 3,587 (7.3%) | 4.1 s | 1.63 s |
| `installed` | 0 | 45,451 | 0 | 0 | 3,777 | 0 | 3.8 s | 1.16 s |

The recovery was at the edge of its 2 s target. At 87ffa30, with a load average of 140 to 180, `site` took
1.17 s and the last three rounds 2.6 to 4.2 s. Requests are refused for the first 0.7 s while the gateways
reconnect, and a cold path then costs a round trip per component.

## Holding handoffs from outside
The window keeps 3,000 handoffs from being at one of the last three steps together, so those rounds start
17 times as many. A one-way cut then loses the message that ends the step, and each shard stops there with
its next batch. The first attempt cut as soon as all handoffs had started. It held only the first batches,
which were sized before the backlog had arrived.

## A bug that the scenario found
Refusals took up to 22 s. Concurrent reads of one directory join one request. When that was refused, the
waiting callers sent their own, one after the other. They now share the refusal.

## One window for all links of a site
The minimum of 192 applied to each link. The rounds `sources` and `destinations` spread the handoffs over
five links of the site that is cut off. With the window per link, 69.0% and 86.7% stayed usable. In
`sources`, 756 fragments were in transfer and 1,166 files unusable; the others had probably arrived
before the pins on their paths.

| Option | Result |
|---|---|
| Divide the minimum by the number of links | Not built. Every small move takes five times as many round trips, or ten if both directions count. |
| The destination only reports its total backlog | Not built. A small move that is in transfer as a whole, and the first batches of large ones that start beside it, reach 13.6%. |
| The destination grants and reserves each batch (chosen) | `sources` 91.5% to 93.9%, `destinations` 95.8% to 99.6%, in four runs. |

The grant travels in the reply to `Deliver`, so it needs no message. Without one a source releases a single
fragment, which keeps the move of one file at one round trip. The source applies the same formula to its
own links, which covers one source with many destinations. In the seeded simulation, 3,000 handoffs on 5 or 10
links have at most 230 in transfer, where they had 960 and 1,920.

The first `destinations` run of the new code was cut while every batch still had one fragment, and gave
100%. The rounds that spread the handoffs now also wait for 300 installs.

The cost is one round trip per move. Simulated, at 150 ms, in one of 16 shards:

| Files | 1 | 5 | 12 | 100 | 1,000 |
|---|---|---|---|---|---|
| Window per link, s | 0.16 | 0.16 | 0.16 | 1.46 | 5.96 |
| Granted window, s | 0.17 | 0.32 | 0.32 | 1.61 | 6.12 |

Moving 200,000 files took 16.2 to 20.6 s before and 18.8 to 20.8 s after, and their second move 17.9 to 20.6 s
and 18.1 to 20.9 s, in three alternating runs of `pointer-storm` on an idle machine.

## Recovery after the heal
Counting the answers of the round `site` in 100 ms intervals gave:

| Time after the heal | Event |
|---|---|
| 0.5 s | The gateways have a session: one round trip each for TCP, TLS and the first probe. |
| 0.7 s | Heartbeats have crossed, and the refusals end. |
| 0.8 to 2.0 s | The cut-off side's answers rise slowly, from 74 to 734 per interval. |

The guess had been the reconnection and the resend timers. But the slow rise is the pacer's. The scenario
limits the link to 10 Mbit/s until the cut, a new session started with that estimate, and the estimate
grows by at most 40% per round trip. Real links also degrade before they fail. A session that follows a cut
now starts at 1 Gbit/s again, and that alone took the recovery from 1.94 to 2.05 s down to about 1.1 s.

The first version reset the estimate after every lost session. On a 1 Mbit/s link with 400 ms, the initial
estimate itself closed the session in one of two runs, which could then have repeated. It is now reset
only after 3 s of silence, and once a minute. One `sources` run of the first version, whose links have
2 Mbit/s, lost its sessions before the cut and timed out, at a load average of 459.

Not built: sending on a session before its first echo, and dialling the bulk connections before it. Each
would save one round trip.

## Limits, by arithmetic
Each shard enforces its own part of the window, so small and uneven moves have a larger share at risk.
- A move of at most 192 fragments, spread over the shards, can be in transfer almost as a whole.
- If one shard has nearly all of 3,000 handoffs and each other has 12, the share is 13%.
- Each link and direction may always release one fragment per shard.

## Arrivals without a pinned path
One `sources` run at d57b19d left 88.3% usable: 267 fragments were in transfer, and 388 files unusable. An arrival has no path until its
site has pinned each directory above it, at one round trip each, while a new batch arrives in every round trip.
`TestArrivalsWithoutPinnedPathFillTheReleaseWindow` confirmed that: with six directories above the files, up to 832 of 3,000 had no path.

| Option | Result |
|---|---|
| Pin while staging | Not built. It adds a round trip to every move of inline files, and an unused pin can be collected before its child arrives. |
| Acknowledge a delivery only once it is pinned | Not built. The directory can be later in the same outbox, and an ancestor at a third site that is down would stall the link. |
| Both ends count unpinned arrivals against the window (chosen) | The test stays under 300. `sources` left 95.0 and 96.8% usable in two runs on 6 cores. |

The destination waits up to 50 ms for its own shards to confirm pins that exist, so that they do not halve the next batch. Moving 200,000 files
took 19.9 to 24.4 s before and 19.5 to 20.3 s after, in three alternating runs on 6 cores.

## The peak
The window no longer shrinks with the backlog below a sixteenth of its peak; see `move-speed.md`.
