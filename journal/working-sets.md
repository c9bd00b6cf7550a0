# Working sets and one predictor

## Problem
At b8319d9 a real OpenUSD scene took 97 s at the new site, with the link 2% used. It opens 321 MB in a serial chain: each layer
names the next, and each 4-byte read in a texture waits a round trip. Five predictors ([prefetch.md](prefetch.md)) each knew
one synthetic pattern, and shared a limit of three times the bytes read, which such a reader never earns.

Unless a row says otherwise, the figures are single runs of scenebench at 150 ms and 1 Gbit/s, on a shared machine at load averages of
60 to 400. "Model" is the link model of `internal/mount/prefetch/model_test.go`. `docs/benchmarks.md` has the figures from an idle machine.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who records | The mount, per process and its descendants | The shard: it sees neither processes nor what a mount has cached. One set per mount: it mixes the tasks of a farm machine. |
| The key | The file whose opening began the use, in a row of its directory, which moves with it | The program's name: it is the same for all shots. A central store: it would be remote, or lost in a cut. |
| Which opening | Up to four *heads*: the first after a pause, and the first in each new branch of the common directory | Only the first: that is the interpreter, and the scene would have no set. |
| A member | Directory and name, with the last ID as a hint | Only the ID: a save by rename replaces it. |
| Precision | 64 KiB blocks | Whole files: `tiles` reads small parts of files that are too large to fetch. |
| How far ahead | 2 round trips of the link, and one more per use, up to 16 | The whole set at once: `cat` of a scene file would fetch the shot. |
| Guesses | One probability per fragment, one score (waiting saved per transfer time), and credit that waiting earns | A rule per pattern, as before. |
| Transport | One request, `Load`, which names many fragments and is answered per fragment | `Warm` plus extra files on a read. A read could wait for a sibling's request, which deadlocked ([lost-locks.md](lost-locks.md)). |

## What each change gained

The first two rows differ in the whole predictor. Within it, `scene_unseen` shows the guesses alone, and `scene_handover` what a set adds.

| Seconds | `scene_unseen` | `scene_handover` | `scene_sibling` | `scene_second_mount` | `scene_warm` | `import_unseen` | `import_handover` |
|---|---|---|---|---|---|---|---|
| b8319d9 | 83.6 | 97.6 | 27.3 | 9.0 | 6.5 | 85.5 | 97.1 |
| 6edc7b6 | 10.7 (1,165 MB) | 7.3 (202 MB) | 10.5 | 6.3 (0.9 MB) | 6.6 | 42.8 | 3.5 |

| Later change | Cause | Case | Before | After |
|---|---|---|---|---|
| All links share one credit; likely guesses may overdraw it; spare credit buys unlikely ones (not measured apart) | Large unlikely files had spent the credit that the next small ones needed, while the link was idle | `import_unseen` | 42.8 s | 13 to 17 s, 920 MB |
| Credit is capped at 3 round trips instead of 32, and sibling directories start less likely | A reader that the link limits always waits, and spent its savings on other shots at its end | Model: `flat`, `frames`, unseen scene | 509, 392, 997 MB | 287, 221, 911 MB |
| Guesses of extents wait for the answer about a set | The first miss fetched a segment that the set made unnecessary | Model: `tiles` | 93 MB | 27 MB |
| `Load` follows a stale pointer | Fragments that had moved were skipped, and each then cost a miss | Attributes of a moved shot | 9 to 36 s | Not measured alone |
| A sequential reader's window grows four times at each wait | Read-ahead alone took a dozen round trips to fill the link | `huge` | | Not measured alone |

`roamfs bench shapes` on an idle machine, alternately, medians of three:

| Seconds | `scatter` | `deep` | `wide` | `flat` | `frames` | `mmap` | `huge` | `tenth` | `heads` | `tiles` |
|---|---|---|---|---|---|---|---|---|---|---|
| b8319d9 | 4.68 | 8.10 | 8.14 | 6.37 | 7.17 | 6.79 | 9.26 | 1.65 | 2.15 | 14.5 |
| 4e7d8de | 3.61 | 8.06 | 7.82 | 6.25 | 6.87 | 6.50 | 9.35 | 1.85 | 2.12 | 1.21 |

`tenth` is slower, and `heads` moves 376 MB instead of 210.

## Wrong guesses
- **Credit belongs to a link.** A load that alternates between two sites leaves each link idle while it waits for the other.
- **A child is at its parent's site.** After a handover it often is not. Its home is the guess unless both were created at one site.
- **Savings are harmless.** They were spent when the evidence was weakest, at the end of a read.
- **The idle link should carry the rest of a sealed tree.** With a probability of at least 1/16 for all its files, a cold import from 2.1 GB took 23.9 s
  and moved everything, against 15.1 s and 850 MB without. It was not kept.
- **A replay needs to request a member once.** An election discards the site's leases, and predicted misses earn no credit. With 32 machines, a
  handover then took 158 s. A miss of what was requested now rewinds the replay.

## Not solved
- A cold import of a sealed tree of 850 MB took 14.5 s, for 6.8 s of transfer. The link is idle for two thirds of that time.
- Nothing predicts the first access to another subtree of the root, unless a set names it.

## Other programs
Single runs at 150 ms, on a shared machine. "Recorded" means that the owner's site had run the program on those files.

| Seconds | Local disk | b8319d9, cold | Unseen | Recorded | Warm |
|---|---|---|---|---|---|
| `g++ -fsyntax-only` of 8 sources over 8,000 headers, one at a time | 3.21 | 5.55 | 4.36 | 3.84 | 3.40 |
| The same, 8 at a time | 0.71 | 2.25 | 1.40 | 1.57 | 0.67 |
| SQLite, 200 random rows of a 200 MB database | 0.07 | 45.2 | 5.65 | 2.29 | 1.33 |
| A simulation cache: header, index and 1 MiB of each of 96 frames of 3 MiB, one thread | 0.16 | 47.0 | 3.48 | 1.54 | 0.29 |
| The same, 8 threads | 0.21 | 6.33 | 2.88 | 1.51 | 0.20 |

The recorded cache first took 3.35 s, because its set was never stored: the compilers had used up a limit of 16 sets per burst. The limit is now in bytes.

During the unseen database and cache, another mount's 124 small remote reads took 161 ms in the median, 167 ms at p90 and at most 182 ms,
against 153, 155 and 157 ms on an idle link. The machine's load average was about 100.
