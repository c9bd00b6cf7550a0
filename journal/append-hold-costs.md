# Two costs of keeping an appender's size exact

Both came with [the holds and restorations](bugs/310-size-marker.md), whose measurements had only sites 40 ms apart and runs of 3 s.

## Turns within one site took 50 ms

A hold demanded its lease as a READ does, after which writers wait for `demandedLeaseDuration`, 40 ms. The next writer was the mount that had made the demand.
The first suspect, the release of the write lease, has no such timer. Across a WAN, the wait had looked like one more round trip.

| Option | Result |
|---|---|
| End a demand at its mount's own write | Not tried. One thread's writes could then starve another thread's READ. |
| A read with `needs_lease` and `requests_release` ends its turn with the reply | With `O_RDWR`, only 9 to 58 of 100 positions were exact, instead of all. The race that leaves the marker was not traced. With the wait it is rarer: two of eight runs had it. |
| **The same, only if all descriptors are `O_WRONLY` with `O_APPEND`** | All positions are exact, and turns 40 ms apart take 71 ms instead of 136. `O_RDWR` keeps the wait. That read also replaces the prefetch that had kept the demand from fencing a silent writer. If a recall overtakes the grant, the ordinary demand follows. |

Mean ms per append of two mounts at the owner's site with `O_WRONLY`, one run each:

| | 10fae959 | With the wait | Without |
|---|---|---|---|
| No pause | 5.7 | 48.9 | 7.7 |
| No pause, under `flock` | 9.1 | 48.9 | 9.0 |
| Pauses of 20 ms | 1.7 to 2.7 | 27.2 | 1.8 |
| The same under `flock` | 4.5 to 7.5 | 27.1 | 3.8 |

## An idle appender took the write lease for ever

Restorations slowed down to one in 2 s, but never ended. Each made the writer release, and its next append recall across the WAN.

| Option | Result |
|---|---|
| Stop restoring | Not tried. The size would stay old after the writer has finished. |
| **After eight recalls without an own write, take no hold and request no release** | The size returns once the writer has closed the file or paused for 5 to 10 s. |
| A limit of two | Not tried. Four mounts that take turns would get wrong positions. |

Appends above 50 ms at the owner's site, beside an idle descriptor 150 ms away, one run each:

| Pause | 10fae959, in 20 s | Before, in 20 s | Now, in 40 s |
|---|---|---|---|
| 20 ms | 0 | 22 | 8, among the first 11 |
| 300 ms | 0 | 12 | the first 5 |
| 1 s | 0 | 7 | the first 3 |

Those first appends remain a loss. So does a writer that opens the file for each append, which leaves the lease free in between.
A file with an `O_RDWR` descriptor is still restored without end, because it would otherwise keep the marker.

## The same for `O_RDWR`

A log of each step showed two races behind the wrong positions without the wait, which had only hidden them.

| Race | Fix |
|---|---|
| The hold ended because a concurrent restoration had announced the size, which the kernel had not stored yet. | A size that may still be the marker needs a lookup, and no restoration runs beside a hold. |
| A further recall set the marker just as the hold ended, and took its own hold only after that. | The hold precedes the marker, as under a file lock. An append that gets the inode's lock first has the old size. |

Repeating the hold's attempt while a recall was in progress did not suffice: 4 of 5 runs of 200 turns still had a wrong position, because the recall can begin after the check. With both fixes, 2,000 of 2,000 were exact.
An idle `O_RDWR` appender now yields like any other. It keeps the marker until the writer releases, where it had it between restorations before.

Mean ms per append of two mounts in turns, in three alternating runs on three loaded cores. The round trip between the sites is 40 ms.

| | 10fae959 | With the wait | Now |
|---|---|---|---|
| One site, `O_WRONLY` | 4.5, 2.8, 2.8 | 6.3, 6.7, 10.7 | 4.9, 6.0, 6.3 |
| One site, `O_RDWR` | 5.3, 5.8, 3.2 | 49.7, 50.2, 51.3 | 9.4, 7.5, 8.6 |
| Two sites, `O_WRONLY` | 35, 34, 34 | 77, 74, 85 | 72, 72, 74 |
| Two sites, `O_RDWR` | 46, 38, 46 | 104, 138, 136 | 79, 77, 79 |
| Wrong positions, of 480 | 465 | 9 | 0 |

Beside an idle `O_RDWR` appender, 10 appends in the first 1.2 s of 9 s were slow, instead of 13 that continued every 2 s. If the file's attributes still have a timeout from before the `open`, the first turn waits for its end, up to 750 ms.

A turn across the WAN is one round trip for the write lease, whose recall the other mount acknowledges, and half of one plus a commit until that mount has the size. At 10fae959 the owner executed these writes and nobody fetched a size, so nearly every position was wrong.
Executing them at the owner again would save one round trip in a pair, if its reply brought a lease. That was not built.

## The farm's log

Its p95 of 0.62 s against 0.25 s was not reproduced. With 32 threads on two mounts that open a log 150 ms away, seek to its end and append, the p95 was 3.7 and 3.0 s at 10fae959, and 3.6 and 3.4 s now; the medians were 4 to 6 ms.
Most of that is `SEEK_END`, which holds the inode's lock for a round trip until the file has moved.
