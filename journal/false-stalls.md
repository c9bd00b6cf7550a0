# Telling the WAN from a busy node

## Problem
A mount took every miss of over half a round trip for a wait on the WAN. A busy node causes such misses. They earned credit, each mount
guessed its way through the library, and the nodes became busier. A guess that the site answered from its cache was refunded in full, so one stall paid for all of them.

"Farm" is 100 Go clients that replay one real load at a cold site of ten nodes on five shared cores, with 256 shards, at 150 ms.
Its rows are single runs, and equal runs varied by a third. "Model" is `internal/mount/prefetch/model_test.go`.

## Options

| Signal | Result |
|---|---|
| The duration of a miss, with a pause after a slow miss of the own site's metadata (before) | A remote scene has no such miss. Farm: 23,013 leases per mount. |
| No miss is a stall | The review's upper bound. It ends all guesses for an unseen scene. |
| No guesses while a set is replayed | The review found that late mounts guess before their set arrives. A sibling scene needs guesses. |
| Each reply states whether it waited for the WAN | Not built. At a cold site that is true for all 1,000 mounts. |
| **A request of this mount was the first to ask for a transfer, within 1 s** | Chosen. One mount guesses for the site, and a lone mount always qualifies. |

`Load` and extent replies already had `wan_bytes`. A `Read` now has `is_site_hit`. It is the negative, so that a new mount beside older nodes guesses as before.
The time is kept for the mount, not for each call, because a call often joins the mount's own prefetch or a push.

Four smaller rules close the other paths from load to guesses:

| Rule | Why |
|---|---|
| 64 guessed Loads in a row without WAN bytes end the WAN credit | Those are refunded. Model, unseen scene at a busy site after one real transfer: 265 Loads. |
| A slow miss that is no stall pauses the guesses and the own site's credit, also for inline content and remote extents | With only lookups, the model still guessed 84 to 229 Loads instead of 0. |
| Short misses earn nothing before the set has arrived, beside an accurate set, or when a directory keeps missing | At 1,000 machines, the first frames' four misses bought 58 Loads per mount. The gain of the last condition was not measured. |
| The lowest round trip of 30 s counts | The site's estimate includes its queues. It raised a stall from 21 to 111 MiB, and with it the window, and hid real stalls of 160 ms. |

## Results

| Per mount | Last load | Node CPU | Leases | Guessed Loads | Received |
|---|---|---|---|---|---|
| Farm, 98785e34 | 50.4, 53.8 s | 2.2, 2.4 s | 23,013, 19,099 | not counted | 151, 130 MB |
| Farm, ec260185: the signal and the first three rules, without the directories | 28.6 s | 1.04 s | 3,669 | 7 | 87 MB |
| Model, recorded scene at a busy site: duration alone; chosen | | | | 1,890; 0 | |

[replay-requests.md](replay-requests.md) has the times of a lone machine, which did not change.

## Wrong guesses
- **Only guesses depend on the signal.** So does the rewind for missing pages. Mounts that follow another one no longer rewound, which lengthened the tail that
  [replay-requests.md](replay-requests.md) describes.

## Not solved
A mount with three real stalls beside its set takes the set for incomplete. Two of eight real mounts at a cold site thus guessed 641 and 714 Loads, and the others 0 to 83.
At 1,000 machines, the sampled mounts had 40 at the end of their loads.
