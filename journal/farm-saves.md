# The saves of 1,000 machines

## Problem
In [the main job](where-the-time-goes.md), a frame took up to 6.9 s, and the output directory took 370 frames a second of 500. With faster loads it gets bursts of 1,000.
The nodes' links and disks allow about 1,000 frames of 1 MiB a second, with the replicas. The directory and all its files are in one shard, so one goroutine must keep up with that.

A temporary build counted each shard's requests by second and kind, with their durations and slow recalls. The writers were real mounts, or Go clients that make the job's calls.
Unless a row says otherwise, frames had 70 KB, and ten nodes and the writers shared 16 cores at the far end of a link of 150 ms. All figures are single runs.

## A directory that stands still
A directory got no leases while its writers changed less than 250 ms apart. A burst has longer gaps: between two frames, or while all writers wait for their uploads. In each gap, every lookup got the lease, and up to 2,048 entries with it.
With 1,000 clients on 2 cores, the shard sent 236,000 entries in one second, and waited up to 1.3 s for a recall. If one holder has vanished, all writers wait 3 s: the simulation's frame takes 3.05 s.
That fits the 561 slow calls of the job, which began when the first machines vanished. It is not proven, since that run has no trace, and a change of leader can cost the same 3 s.

| Option | Result |
|---|---|
| A longer gap for all holders | Not built. Two artists who save in turn would keep a directory unleased for all its readers. |
| Count mutations on arrival | Not built. A farm whose machines all fail to make the same directory would lose the lease on its parent. |
| **No lease for mounts while eight different ones have succeeded within 5 s** | The simulation's frame waits for no recall. Other sites keep their leases. |

It costs readers at that site a request for each listing, `stat` of the directory and missing name, until 5 s after the job. Names that they have looked up need none, as below.

## A successor's own frames
The open of a vanished machine's log waits 3 s in its LOOKUP, under the kernel's lock on the directory. In two runs of 1,000 machines at `cef6f777`, all 368 frames over 1.5 s were on successors, and the slowest took 3.95 s.

| Option | Result |
|---|---|
| `ESTALE`, and a wait in the repetition's permission check, as with `--on-unreachable wait` | Not built. It spends the call's only repetition, and needs the caller's stack. |
| **After 250 ms, reply with the committed attributes and no timeout** | With 150 mounts, frames of 1 MiB and 37 that vanish, the slowest save took 0.91 s. Before, 200 mounts with smaller frames had 3.17 s. |

[The first attempt](farm-directory.md) feared a wrong size in the kernel. But any reply without a timeout can be outdated when it arrives, so the kernel asks again before `stat`, `open` or `lseek`, and that request waits outside the lock.
Only `statx` with `AT_STATX_DONT_SYNC` sees the difference. The rule is limited to files that this mount has not opened, in local directories without a lease, so that a slow load causes no further requests.

## The rate
The shard's goroutine needed about 0.9 ms for a frame, of which a third were the system calls of its replies. Recalls, fsyncs, the trash and quotas were not the limit, and 1,008 first creates took 0.4 s with the directory's move.

| Change | Gain by itself |
|---|---|
| A path lease is refreshed only after 32 walks without another read | One of a frame's four reads |
| The link of a new file proves its name for the rename | Another one |
| With eight waiting mutations, another goroutine sends the replies | 980 to 1,100 frames a second; the goroutine needs 0.64 instead of 0.84 ms |

| | Before | After |
|---|---|---|
| 512 Go clients without pauses, frames a second | 690, with 14% steal time | 1,100 |
| 1,008 Go clients that start at once, with pauses of 2 s: a frame's p99 | 3.0 s, with 8% steal time | 1.6 s |
| The same: the median machine's ten frames | 30.1 s | 25.2 s |
| 100 mounts without pauses, frames a second | 800 | 680 with 5% steal time, and 800 without the last change |

The run of 1,008 before the changes also lost 3.5 s in its first creates. That was not traced, and did not recur in six runs after them.
So the rate is **not several times higher** than it was on this machine. The 370 a second were on slower VMs, and may have been all that was offered: with `cef6f777`, those took 430 to 490 a second, at 0.1 s for a frame.
The last row is limited by the mounts' cores or by the one disk, and seldom has a backlog at the shard. What remains in the goroutine is flat: a fifth is reads of rows, and a sixth allocation.
It would allow 1,500 frames a second. More needs the files in other shards than their directory, which makes each create and rename a transaction.

## Beside a reader at another site
32 mounts each write a frame and append to their own log and a shared one, 2 s apart. The other site runs `tail -f`, and `ls -l` with the interval below.
A reader that keeps listing holds its leases between two bursts. A task then waited for three recalls in turn, and the reader took each lease back before the next step. One recall is inherent.

Medians of a task in seconds, two runs each, on saturated cores:

| | No interval | 0.3 s | 1 s | The reader |
|---|---|---|---|---|
| Before | 0.41, 0.45 | 0.26, 0.42 | 0.14, 0.18 | |
| No leases outside [pauses](remote-listings.md) ([patch](farm-saves-leases-only-in-pauses.patch); one run) | 0.21 | | 0.10 | A read of the log took up to 2.8 s, and lines came 0.3 s later. |
| One recall for all, and no leases until the next pause may start | 0.13, 0.14 | 0.12, 0.13 | 0.09, 0.21 | `ls -l` at 1 s took 0.56 and 0.66 s on average, against 0.44 and 0.56. |
| One recall for all, and no leases for two round trips | 0.19, 0.21 | 0.18, 0.19 | 0.17, 0.23 | The same |

The last two also began a turn when a writer met the recall at the end of a pause, which probably slowed the listings at 1 s. **The last one is kept without that**, and was then only simulated: the task takes under 0.23 s instead of 0.48 s.
At 1 s the writers wait for pauses and for `tail`, whose reads need a lease, and that is unchanged.

## What stands in the way
- A successor needs 3 s for the fence and 10 s for five frames, from the 10th second. So the job ends 23 s after a load, plus the time of ten saves.
- A new leader of the directory's shard waits up to 3 s for a mount that has just vanished, and all writers with it.
- At `cef6f777`, frames took up to 1 s while the leader's VM lost a third to half of its time to its host.
