# What a replay requests, and in which order

## Problem
After [false-stalls.md](false-stalls.md), which also defines "farm", a mount still received 73 MB of extents for the 54 MB that it reads, sent 924 Loads,
and went through its pages three times. Each row below is a single run unless it says otherwise, and other changes landed between some of them. Trust the counts.

## Decisions

| Question | Chosen | Gain | Rejected |
|---|---|---|---|
| Precision | Ranges of 512-byte pages | 73.1 to 56.1 MB per mount. A handover's WAN traffic fell from 85.2 to 68.7 MB. | Exact ranges would save 2.4 MB more, but each of 51,000 small reads would reach the planner. A bitmap needs 256 bytes per access, whatever was read. |
| Encoding | `page_steps` beside the bitmaps of 4 KiB | Older mounts read a superset, so it needs no format version. | Only whole blocks for older mounts: they would fetch more than before. |
| Members | 128 accesses first, then 150 ms of the link in one round. A file with pages shares its shard's Load. | 530 to 284 Loads for 256 shards, without rewinds | All in one round: the first files would reach the link in any order. A fixed 16 MiB takes 1.3 s at 100 Mbit/s. Neither was run. |
| Several sets of one recording | Replays join the Loads in flight | 243 to 65 MB for a scene of 60 MB (bug 902) | Dropping a set that a running one covers: its order can differ. |
| A lost member | Only the members are requested again | 211 to 61 MB of requested pages, of which 17 are the precision. The repetitions had cost only CPU time. | |
| A Load that lacks a member | Its pages keep waiting. The Load is repeated four times, and any call that finds the file releases them. | Last load 29.2 to 10.3 s; waits for reads 0.89 to 0.09 s per mount | |
| Order of the pages | The planner reserves their position in the mount's queue when it admits them | At 600 Mbit/s per node, waits for reads fell from 3.9 to 1.0 s, but that run lost leases and waited longer for metadata. | A small window at a busy site would keep the order too, but needs a signal. The queue already limits what each node has in flight. |
| Pages while members are slow | No further limit | | At most 8 requests for pages while over 128 members are pending after a slow miss: last load 13.8 against 13.4 s. It added `running.loadCount > firstRoundAccessCount && plan.now < plan.overloadedUntil && running.rangeCount >= 8` to the conditions of `requestAccess`. |
| 1,000 mounts store a changed set | A site admits one mount's store of a set for 3 s | By reading, each store was a log entry and a serial round trip, and replaced the one before. Not measured. | A random delay in each mount only spreads the same work. |
| The planner's rounds | 4 ms apart while the set has predicted all calls | The planner took 0.12 s of a mount's 3.5 s before. Not measured alone. | |

## The long tail
Up to a fifth of the clients made 30 to 235 reads of 150 ms each at an idle site. A log of each slow miss with the replay's state showed that their files had no inode:
the site's leases had lapsed for a second, so the Load or the check after it found nothing, and the replay dropped the pages. The lease came back without a miss, so nothing rewound.
Each read then asked for a whole block, and the site had only excerpts.

## A lone machine
scenebench on an idle machine of 32 cores, alternately, in seconds. The host disturbed the first run of e8c9515e.

| | `scene_unseen` | `scene_handover` | `scene_sibling` | `import_unseen` | `import_handover` |
|---|---|---|---|---|---|
| e8c9515e | 3.46, 3.58, 3.29 | 3.33, 2.64, 2.47 | 27.3, 2.55, 2.38 | 9.67, 8.47, 8.55 | 1.87, 1.47, 1.44 |
| 3211158f | 3.37, 3.17, 3.40 | 2.41, 2.48, 2.50 | 2.56, 2.62, 2.35 | 8.45, 8.74, 8.45 | 1.58, 1.54, 1.46 |
| Another seed: e8c9515e | 5.08, 3.42 | 3.81, 2.51 | 2.30, 2.36 | 9.36, 8.56 | 1.81, 1.51 |
| bd27b298, with all changes above | 3.32, 3.45 | 2.53, 2.59 | 2.24, 2.32 | 8.36, 8.67 | 1.42, 1.36 |

With the second seed, one more run of each timed out while the host was busy, and the first of e8c9515e was disturbed.

## Wrong guesses
- **Requests that start in order arrive in order.** Each has its own goroutine, and the pages of a late member went behind all others.
- **A member that a Load did not bring is gone.** At a busy site it is usually there a second later.

## Not solved
- Merging keeps the union of pages, so a set that an older mount has recorded or merged stays at 4 KiB for those files.
- The scene needs 35 MB in the first fifth of its time. No order lets more than the other 21 MB overlap with the rest.
- For a changed scene, each mount still downloads the set again and sends its merged one to the site.
