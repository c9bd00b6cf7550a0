# Prefetch

This is the design of format version 1: five predictors within a limit of three times the bytes read. One predictor has replaced
them; see [working-sets.md](working-sets.md). The push of listings, the throttle and the recall of guessed leases remain.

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
| `heads`: 284 MB for 68 MB read | The mount's read-ahead, twice the bytes read, was not charged | Charge it, and reduce it to 1.5 times | see `earlier-figures.md` |
| `flat`: unfinished after 100 s | 27 KB of credit per 150 ms stall; then 250 MB of inline content thrashed a 128 MB cache per shard | Small files earn 512 KiB per open for their own directory; one cache budget per node | see `earlier-figures.md` |

## Later changes
Old and new ran alternately with new seeds. The machine was shared, at load averages of 50 to 200, unless a row says idle.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| Cold read of the shot at 500 ms, s | The window held 350 ms of transfer, so it shrank at each measurement | At least twice the fastest request's latency | 18.6, 34.3, 21.6 | 13.2, 11.4, 12.8 |
| One thread reads the first 300 kB of 60 files of 6 to 12 MB, s | Whole files used up the credit | Learn the length from closed files, and do not read ahead beyond it | 9.9, 9.8, 9.7; 101 MB | 1.5, 1.5, 1.5; 63 MB |
| 50 local saves in two directories that another site prefetched, s | One recall per file | The first recall takes the directory's other files along | 8.5, 8.4, 8.4 | 0.69, 0.70, 0.73 |
| A mount opens five scattered files a second, MB received for 0.3 to 0.5 read | Each directory's first miss brought its files | Only within 2 s of eight misses less than 20 ms apart | 10.5, 10.7, 9.0 | 0.93, 0.88, 1.18 |
| `published`, six sites, 501 files each, s | The read that follows a recall finds the directory frozen, so a lease took two round trips | The owner pushes one when the mutations pause | 8.3, 6.2, 8.0 | 6.1, 6.8, 5.4 |
| `flat`, s, idle; the roofline is 4.87 | The transfer ended after 5.7 s with 17% read. Each further file cost two requests, because a mount got no listing above 2,048 entries | List a directory after one missed name per 128 entries, so that siblings come along too | 9.95, 8.21, 8.03 | 5.98, 5.50, 5.85 |

- **Prefixes.** Learning the length alone took the link model from 31 to 5 s, and gained nothing on real processes (10.1, 9.9,
  9.9 s). The mount's read-ahead spent 2.5 of the 2.6 bytes that each byte earns, so the guesses never got ahead. Turning read-ahead off
  within the prefix then slowed `heads` to 3.9 s, at one round trip per 64 KiB where no guess had arrived. Clipping its slices was worse
  (5.4, 5.0, 2.5 s), because the stream counted the clipped bytes as requested. With the limit in the stream, `heads`, which has only two
  files per thread, takes 2.06, 2.24, 2.24 s against 2.22, 2.27, 2.19 s.
- **The first miss.** The first rule brought files only after three misses in a row in one directory. It slowed `scatter --scale 0.3`
  from 4.0, 4.2, 3.8 s to 5.6, 5.0, 4.7 s, because one more request costs more than 15 tiny files. With the chosen rule, idle, it took
  3.25, 2.65, 3.01 s against 3.34, 3.35, 2.93 s. Local cold reads of the shot in those runs took 0.51, 0.85 and 1.0 s against 0.57 s,
  the last two while the host withheld CPU time. Ten more pairs had medians of 0.69 and 0.70 s. Those runs counted only misses of files.
  Misses of directories now count too, so that directories which are loaded ahead bring their files.
- **Large directories.** Once one is listed, each miss can bring 2 MiB of siblings. The waste for a reader of a part of it was not measured.
- **Guessed leases.** Letting them expire would make the first save free too. It was not built, because a prefetched
  library is used for minutes afterwards. The first save in each directory still costs one round trip.
- **The pushed lease** makes the next mutation pay a recall. It is therefore sent only if the previous pause between mutations
  was longer than the round trip. The gain is within the noise of one pair of the three.

The cold read of the shot at 150 ms did not change. Four pairs that ran at the same time took 7.18, 6.82, 6.18, 6.36 s against
7.06, 6.80, 6.20, 6.33 s. Three earlier, alternating pairs took 6.30, 6.13, 6.52 s against 6.16, 6.01, 6.07 s.

## Scattered opens
`scatter` had grown from 5.2 s to 7.6 to 9.2 s. A timeline of the reader's 5,000 operations showed two phases: about 15 misses over
the WAN in 3 s, and then 4 s in which the thread missed each of the 2,000 directories at its own site, for 1.2 ms each.

These runs had four cores of a shared machine and two sites, and restarted a stored library. Each row but the second includes those above it.

| Change | Total, s | Of that, waits for the WAN |
|---|---|---|
| Before | 6.96, 7.34 | 2.89, 3.29 |
| No throttle (an experiment) | 5.99, 5.90 | 2.59, 2.21 |
| A listing brings its small files, instead of a second request that sends the inodes again | 5.77, 6.32 | 2.71, 2.65 |
| A `Warm` reply names complete files by ID, without their inodes | 6.17, 5.72 | 3.09, 2.85 |
| The mount loads directories ahead | 4.29, 4.71 | 2.13, 2.41 |

The machine's speed drifted by a quarter, so only the last gain is certain. The shorter replies gained no time by themselves; they
were kept because the planner no longer holds 100,000 inodes. The same read at the owner's site fell from 3.5 to 4.7 s to 2.4 and 2.6 s.

- **Which directories to load.** A fixed number per miss would multiply the load of a scene that uses a thousandth of a library. The share
  of opens that return to a known directory estimates how likely a loaded one is to be used, so each directory's first return earns
  eight. Other factors were not tried. A walk stops earning when it has filled the mount's cache.
- **The throttle.** From the second row I concluded that it was a minor cause. That was wrong: `bench shapes` still took 6.74, 6.91 and
  5.57 s on an idle machine (905078b), against 10.88, 8.73 and 7.71 s. It reads a library that was just written, for which the owner needed
  three times the CPU time, and a quarter of a core per node then carried 22 MB/s. With a new library on four cores, the WAN phase took
  5.2 s, and 2.4 s once the throttle applied only beside other work. Idle, 1218a30 took 5.14, 5.16 and 4.96 s against 10.05, 7.44 and 8.39 s,
  with 110 instead of 108 MB.
- **Its price.** An earlier attempt was reverted ([pointer-repair.md](pointer-repair.md)). It counted only a leader's proposals as other
  work; this one counts a follower's applies and other mounts' reads too. `pointer-storm` kept its p99 ratios: 1.56, 1.20, 1.19 at
  tokyo and 1.36, 1.36, 1.12 at london. A site that is never idle gains nothing from this change.

## Two suspected regressions
The cold read of the shot was reported as 6.51 s and later as 6.69 s, with different seeds. With equal seeds, in turn on an idle machine,
the two commits do not differ. 1218a30 has the speculative class, whose gain was not measured alone here.

| Seed | c2a8c60 | db84fa4 | 1218a30 |
|---|---|---|---|
| 81 | 6.46 | 6.37 | 6.12 |
| 82 | 6.48 | 6.57 | 6.31 |
| 83 | 6.85 | 6.71 | 6.35 |

Cached reads beside a move need no node, yet their p99 rises. As controls, the same workload ran in separate processes during both phases
of `bench move-interference`, on an otherwise idle machine.

| p99 in ms, idle and moving | Seed 91 | 92 | 93 |
|---|---|---|---|
| The source's mount | 1.18, 2.28 | 1.13, 1.76 | 1.09, 2.06 |
| The destination's mount | 1.32, 2.17 | 1.02, 1.76 | 1.38, 1.81 |
| A mount of an unrelated cluster | 1.43, 2.17 | 1.24, 1.50 | 1.11, 1.69 |
| Plain ext4 | 0.51, 0.77 | 0.39, 0.46 | 0.43, 0.69 |

More than half of the rise therefore comes from sharing a machine with the nodes. Up to 0.4 ms is not explained. A profile of the move
showed only TLS, copies and writes, so nothing was changed.

## Not solved
- **`published`.** A new name in the library's top directory stops remote readers for at least a round trip. The kernel checks
  the permissions of that directory with the same request as `stat`, so its lease must be recalled. Publishing below
  subdirectories avoids it.
- **`tiles`.** Within the byte limit, at most an eighth of each file may be fetched, so most random tiles miss. A thread that
  reads 100 of them in turn needs 15 s.
- **`tenth` and `heads`.** They last about 14 round trips. Each directory or file that the reader enters costs two or three,
  and the guesses cannot know which tenth comes next.
- **The shot's last second.** In one trace of 6.30 s, with 5.31 s of transfer, the path walk took two round trips, the first files'
  inodes one, and their bytes one. The planner then waited 0.2 s for its second whole directory. The last request ended with
  the read, so there is no tail. Starting earlier would mean fetching subtrees for a reader of one directory.
- **`scatter`.** The library is at the site after 2 s, of which five round trips pass before the third scattered open. With
  the library already in the mount, 5,000 other files take 1.9 and 2.1 s on four cores, which is the time of their FUSE requests.
