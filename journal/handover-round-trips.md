# What a handover waits for

## Problem
A recorded OpenUSD shot took 4.8 times the local disk's time at a new site, and moved 208 to 365 MB for 63 MB read. Python's import took 3.2 s.
A temporary trace of each access and each request of the predictor showed which call waited for which round trip.

Unless a row says otherwise, figures are single runs at 150 ms and 1 Gbit/s, with all nine nodes, the mounts and the application on four cores of a
shared machine. Times are then limited by the CPU, so bytes and the positions of the waits decided. docs/benchmarks.md has an idle machine's times.

## The critical path, before and after

| Step | Before, s | After, s | Change |
|---|---|---|---|
| The path to the scene | 0 to 0.15 | 0 to 0.15 | |
| Its working set | 0.19 to 0.34 | 0.18, in 1 ms | The owner pushes it with the directory. |
| The inodes and small files | 0.34 to 0.65 | 0.18 to 0.52 | |
| The first extents | from 0.5; the last wait ended at 1.22 | with the inodes; the last wait ended at 0.52 | The set names them. |
| The set, for the site's second machine | 0.15 | 0.005 | The site answers from its cache at any age, and asks again meanwhile. |

## Bytes

| Granularity of a set | Layers, MB | Textures, MB | Sum |
|---|---|---|---|
| 64 KiB | 39 | 150 | 189 |
| 16 KiB | 39 | 73 | 112 |
| 4 KiB | 39 | 37 | 76 |

These come from the traced reads. Pages saved 113 MB. The other 170 MB of the 365 were guesses during the replay, and ending those
took three rules, which were not measured apart: a file that a save has replaced is recognised by its name, the first two unpredicted waits earn no credit, and
no guess fetches the rest of a recorded file. Together: **365 to 85 MB**, and 11.2 to 3.7 CPU seconds on the nodes of the two sites. A second machine gets 77 instead of 190 MB from its site.

| How to move a part of a block | Verdict |
|---|---|
| Smaller blocks | They are the unit of the stored checksums, so this is a migration of all data. |
| Page masks in the site cache's chunks and the mount's runs | Each lookup, fetch and eviction would have to know them. |
| Bypass the site cache | Each machine of a farm would cross the link. |
| An *excerpt*: the concatenated ranges as an extent whose ID is their SHA-256 | Chosen. Coalescing, priorities, checksums and eviction work unchanged. The source verifies whole blocks before it cuts them. |

The price is that an excerpt serves only a reader who knows it. The second machine first waited 0.21 s for the WAN, because it read its second file before the set
had arrived. The first 128 accesses therefore get whole blocks.

## Starting Python

| Change | Cause | Handover | WAN MB |
|---|---|---|---|
| With compression and pages | | 2.58 s | 93 |
| The first regular file is always a head | `python` is a symbolic link. Its read ended the pause, so the program was no head, and the set was found only after nine round trips. | 2.28 s | 55 |
| A listing records its files | `READDIRPLUS` had given the recording kernel the attributes of the source files, so their `stat` was in no set. Each cost a round trip. | 1.53 s on 32 cores, with two waits | 39 |

The unseen import of a reduced software tree moves 213 MB with zstd, and takes 8.6 s, since it waits for round trips. The gain of compression was not measured alone. A sample of 4 KiB per block,
compressed with MinLZ, keeps images from the encoder. Moves are not compressed: they would take a gateway's cores at 10 Gbit/s.

## Wrong guesses
- **Huge pages make the block cache faster.** For a replay they did the opposite: touching 100 MB took 0.23 s in huge pages and 0.05 s in small ones, on a VM
  that returns free memory to its host. A second mount's application made no progress for 0.3 s. Prefetched runs now use small pages. Streams, which reuse their frames, keep huge ones.
- **A prefetch must reach the site before the mount reads it**, so that a waiting application can raise its priority. That was two calls per range. Now a read that finds a
  run of lower priority replaces it, and the node joins the two fetches.
- **`open_stage` waits for the link.** On 32 cores its last wait ends at 0.58 s, and it still takes 1.2 s, against 0.54 s on a second machine and 0.33 s on the local disk.
  The mount then replays names into the kernel, and uses 12 CPU seconds per load. That remainder was not profiled on 32 cores.

## Order within the first round trip
Traces on five cores, with the link slowed by three.

| Observation | Change | Its own gain |
|---|---|---|
| The replay requested 37 MB at once, from as many goroutines, so the set's order was lost. The shot's animation, its third file, arrived after 0.53 s instead of 0.33 s. Raising its priority takes a whole round trip. | The lead grows from 2 MiB at four times the link's rate. | The application opens assets from 0.33 s on. On 32 cores its last wait ends at 0.45 s instead of 0.58 s. |
| A miss of 0.2 ms rewound the replay, and all 3,600 members were requested twice. The planner had found the file cached, and stamped that with the start of its round, before the miss. | A loss needs a miss 50 ms after the request. | 7,301 to 3,554 members requested |
| The first 128 accesses got whole blocks, each for up to a MiB of scattered pages. | They may add at most 16 MiB. | `records`: 66 to 26 MB, and 1.10 to 0.85 s. Its second machine still needs no WAN. |
