# The bulk path at 10 Gbit/s

## Problem
On a link of 10 Gbit/s and 150 ms, one cold reader reached 3.9 Gbit/s and a move 1.4. The link emulator was suspected. It is not the cause: it takes 2.4 CPU seconds per GB, on many threads.

A timeline of the link on 32 idle cores showed two shapes. The reader alternated between 7.9 and 1.0 Gbit/s. The move began at 4, and then stayed at 1.0.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The reader's window beyond the requests in flight was queued as segments of a MiB. The latest went first, and the oldest expired. The reader then filled each gap with 8 MiB per round trip. | The dips are at that rate. | The queued window is one segment, which is requested in order. |
| Hundreds of threads wrote to the site cache's last segment file, and spun on its inode lock. | 26.7 of 35 CPU seconds of the destination's profile were system calls. | A mutex. |
| A move wrote each byte to the site cache, and deleted it there when its replica arrived. | 11.8 s of the profile, against 8.1 s for the three replicas. | The blocks wait in memory for their replica, for up to 2 s. |
| The window was four times what arrives in a round trip, but an extent stays in it until it is durable. Above 0.6 s for both, the window could not grow. | 64 MiB in 0.5 s are 1.0 Gbit/s. | It counts 100 ms for the put. |
| One lane copied all moved bytes of a disk into the page cache. | It was busy half the time at 3 Gbit/s. | Three lanes. |
| Each extent and each fetch had a new buffer. The first touch of a page costs over a second per GB in a VM that returns free memory to its host. | A third of the profile was `memmove`. | Both are pooled. |

Not caching a move's blocks at all would be simpler. But a reader that trails the move would fetch everything again, and a cut would lose the whole window.

On five cores of a shared machine, the changes to moves together took the destination from 50 to 28 CPU seconds for 2 GiB. They were not measured apart.

## What remains
One run each on 32 idle cores, with `dd` and `roamfs move` on a simulation of two sites. The earlier runs had 4 GiB, the later ones 6.

| | Before | After |
|---|---|---|
| Reader, Gbit/s | 4.0 | 4.0 |
| Its slowest half second after the ramp | 1.0 | 2.3 |
| CPU seconds of its site's nodes per GiB | 20 | 14 |
| Move, Gbit/s | 1.4 | 1.7 |
| Its fastest half second | 4.8 | 7.6 |
| CPU seconds of its destination per GiB | 23 | 23 |

**The reader gained no speed.** The gaps are gone, but each node's one cache writer is now the limit. In the profile's 5 s, which include the ramp, the three spent 7.3 s in `pwrite`
for about 2 GB. That is 3.7 s per GB, presumably for pages that the VM's host must first provide, and allows 6 Gbit/s. Several open segments would lift it, and need another
layout of the cache's state. The pacer also takes 2.5 s to find the link's rate, once per session.

**The move still falls to about 1.2 Gbit/s after 4 s, and that is the disk.** Nine writers of random bytes with `fdatasync` got 2,800 MiB in their first second, and then 432 MiB/s.
With three replicas that is 1.2 Gbit/s. `dd` of zeros had shown 2.5 GB/s, and misled me: the window was probably not the cause of that shape, and its change has no measured gain.

With the nodes' data in memory, 5 GiB moved at 3.6 Gbit/s, and at about 4.7 after the ramp. The destination took 33 CPU seconds per GiB. That run has no profile.
