# Moves to a site without space

## Problem

Nothing compared a move with the space of its destination. A file of 640 MiB moved to a site of 450 MiB with its first
256 MiB, and the rest was copied again for ever at 550 Mbit/s. Reading a remote shot moved it until the reader's own saves
got `ENOSPC`. The cache was suspected too, but it already yields to every write.

## Choice

| Check | What it covers |
|---|---|
| Each node refuses a moved extent that leaves it under 10% | Concurrent moves and outdated reports. It is the only exact check. |
| The source compares with the capacity in the last heartbeat reply | Whole files, inline content, and all files of a directory that placement would move. It costs no message. |
| `move` counts the whole tree once it has found 1/32 of that capacity | Trees whose directories fit one by one. Smaller moves pay no second walk. |

The capacity of a site follows its fullest node, because extents spread evenly and one full node blocks its shards.

The 10% were first of the whole file system. On a disk of 252 GB with 24 GB free, an empty simulation then refused every move. They are
now of what the node holds plus what is free.

Reservations were not built: they need a count for the whole site that survives changes of leader. Asking the destination
before each move was rejected because it adds a round trip to the first save of a remote file.

One run each, two sites of one node:

| Case | Result |
|---|---|
| 640 MiB to a site of 450 MiB | `move` fails at once. The link carries 1 MiB in two minutes, and 12 of 12 saves succeed. |
| A site of 200 MiB reads 400 MiB 20 times | Nothing moves, and 20 of 20 saves succeed. |
| Two concurrent moves of 600 MiB to a site of 900 MiB | Both fail after 839 MiB, and each file keeps 344 MiB at its source. The link is then idle. After one file is deleted, the other completes by itself. |

## Prefetch

A sum against the size of the cache is not enough, because other readers evict too. `prefetch` stops as soon as one node's
share exceeds its cache, and otherwise repeats its requests at the end: any byte that crosses the link again was evicted.
