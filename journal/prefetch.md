# Prefetch

## Problem
A cold read of the shot needs 5.3 s of the link, and 5,002 files at one or two round trips each on 16
threads need a minute. The reader gives no listing and no hint, and takes the directories in random
order. The same policy must move at most 3 times the bytes read, plus 64 MiB, for a reader that stops
after a tenth, and must leave neighbouring shots alone.

Times marked "idle" are from an idle 32-core machine. The others are from a machine at load averages of
60 to 130, with the simulation at a raised priority. Each is a single run unless a range is given.

## Who plans
The first design had the owner's site walk the tree and push it, with a window that follows hits. The
directories of a shot are in all shards, so no shard sees the pattern. The mount does, so it plans, and
asks its site to fetch (`Warm`). The site merges the requests of all mounts.

| Version | Cold read, 150 ms, 1 Gbit/s |
|---|---|
| The mount plans; listings are pulled one level per round trip (`baseline`) | 7.80 to 7.99 s idle; 7.09, 7.44 s |
| The owner also pushes the listings below a missed directory | 6.65, 6.82 s |
| The window no longer shrinks while credit is the limit, with unrelated changes | 6.53, 6.61 s |

Sampling the link's byte counter every 200 ms showed the gap: nothing moved for the first 1.1 to 1.3 s,
while the path walk went down six levels. The guess that pulling would be good enough was wrong by that
much. With the push, data starts after 0.45 s. So both designs are in use: metadata is pushed once per
miss, within 4 MiB, and everything else is pulled.

A pushed lease has no request whose send time could start its horizon. Peers therefore always keep a
session, and the push is addressed to the receiver's term. The seeded simulation then found that a
delayed push could revive a fragment that had moved to its home and been deleted there.

## What to fetch
- **Nearest first, until the credit ends** was rejected on paper. After reading a shot the credit is
  1 GB, which would go to the neighbouring shots.
- **The common ancestor of what was read** fails when a scene also reads the library: that is the show.
- **Good-Turing (chosen).** A directory's unvisited branches are fetched if a large share of the visits
  below it were the only one in their branch. For a sequence with one shot in use that share is 0. In the
  link model of `planner_test.go`, a tree of binary directories then stalled (9.7 s for a limit of 7.5 s),
  because two visits under one child blocked the other. A directory now overrules its parent only from
  four visits on.

## How much
Requests may total 32 or 48 MiB plus 2.6 times the bytes read. This has a price that no policy within the
waste bound avoids: until about 40% is read, the reader cannot be told from one that will stop. With
256 directories of 3 MB and one thread, the model needs 17 to 20 s for a limit of 7 s.

| Finding (`roamfs bench shapes`, idle) | Cause | Fix | After |
|---|---|---|---|
| `tiles`: 1,097 MB for 71 MB read | Credit and the "sequential" verdict survived from the previous workload | A pause of 1 s forfeits both | 121 MB |
| `scatter`: 24.1 s | The first file of each batch came without its content, so 2% of opens missed | Fetch it | 6.9 s |
| `heads`: 284 MB for 68 MB read | The mount's read-ahead, twice the bytes read, was not charged | Charge it, and reduce it to 1.5 times | see `docs/benchmarks.md` |
| `flat`: unfinished after 100 s | 27 KB of credit per 150 ms stall; then 250 MB of inline content thrashed a 128 MB cache per shard | Small files earn 512 KiB per open for their own directory; one cache budget per node | see `docs/benchmarks.md` |

## Not solved
A library whose top directory changes five times a second costs remote readers about half a round trip
per file (`published`: 6.7 s for 101 files). The kernel checks the permissions of that directory with the
same request as `stat`, so its lease must be recalled for every new name. Publishing below
subdirectories avoids it.
