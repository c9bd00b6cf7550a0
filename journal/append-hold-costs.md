# Two costs of keeping an appender's size exact

Both came with [the holds and restorations](bug-310-size-marker.md), whose measurements had only sites 40 ms apart and runs of 3 s.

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
