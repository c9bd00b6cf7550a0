# The release window

## Problem
A fragment that is released and not yet installed has one owner, which cannot serve it. A cut keeps it in
that state, and no protocol avoids this. If a source released all it had staged, one cut could make a
whole shot unusable. At least 90% of 3,000 handoffs in flight must stay usable.

## Choice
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

The recovery is at the edge of its 2 s target. At 87ffa30, with a load average of 140 to 180, `site` took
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

## Limits, by arithmetic
The minimum applies to each link and shard, so small moves have a larger share at risk.
- A move of at most 192 fragments, spread over the shards, can be in transfer as a whole.
- If five sites each move 600 fragments to the site that is cut off, 960 of the 3,000 can be unusable.
- If one shard has nearly all of 3,000 handoffs and each other has 12, the share is 13%.

A minimum that the links share would remove the second case, and would make a small move take five times
as many round trips.
