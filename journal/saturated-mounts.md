# A mount on a saturated machine

## Problem

Eight machines of the farm share eight cores, and a real render node has no idle core either. A scene load took a mount and its program 10 to 15 s of CPU time there, against 2 to 3.6 s from a local disk.
The mount's lookahead and its second reader were built for idle machines, where they hide the wake-up of a processor.

## Why the requests reach the mount

| Requests of one load | Cause | What would remove them |
|---|---|---|
| 60,000 failed LOOKUP | OpenUSD probes 100 tile names for each of 600 textures. | Nothing. Only a LOOKUP creates a negative dentry: a node ID of 0 in READDIRPLUS means no attributes, and no notification adds a name. |
| 51,000 READ | libtiff parses each directory of a `.tx` file in reads of 2 to 256 bytes, 144 for each file. | The page cache, which is [not exact](exact-cached-reads.md) outside sealed trees. |
| 8,000 other READ | OpenEXR, and the pages of mapped layers | The same |
| 9,000 GETATTR, and 11,000 LOOKUP of existing names | Attributes last 500 ms, and each phase of the load walks all paths again. | [Longer timeouts](kernel-cache.md#attributes-that-are-valid-before-they-are-stored), which delay each change. |
| 11,000 GETXATTR | The kernel forgets an inode's ACL at each of those requests. | The same, or `-o noacl` |
| 9,000 OPEN, FLUSH and RELEASE | One each for an open | [Nothing](fuse-request-loop.md) |
| 10,000 of any kind | The lookahead fetched attributes that expired before their use. | They are gone on a saturated machine. |

## Choice

A machine is saturated while `/proc/loadavg`, sampled every 5 ms, has as many runnable threads as processors.

- The lookahead starts no prediction and no window of attributes then, and leaves out its own workers when it counts. It takes a machine with fewer than eight cores for one with eight. A working set's names wait for up to 20 s, because a mount of a cold site is idle while its data arrives.
  Those that the application has looked up meanwhile are left out. After 1 s, the others are looked up [only while a file is open](bugs/935-delayed-replay-fails-umount.md).
- After 64 requests of which no two overlapped, the second reader sleeps on a timer instead of on the device, where a request woke it whenever the first was still writing its reply.
- On any machine, a reader calls `runtime.Gosched` after each 128 requests. The runtime takes the processor from a goroutine that it has not scheduled for 10 ms, even in a system call,
  and its monitor thread then wakes 50 times, 20 µs apart. That thread had 5% of the mount's samples.

The count is the whole machine's, so a mount in a busy cpuset of an idle machine still polls and looks ahead. That cost about an eighth more CPU time in single runs.

## Measurements

32 new mounts each load scenebench's shot at once, with one texture worker, on a virtual machine with 32 AMD EPYC cores and Linux 7.3. Each has `GOMAXPROCS=8`. Their site has the shot, and its three nodes share the cores.
Cells are CPU seconds of one mount and its program, of three runs.

| Variant | CPU time | Of that, the mount | Mean load, s | Requests |
|---|---|---|---|---|
| Local disk | 3.5, 2.9, 3.0 | | 3.5, 2.8, 3.0 | |
| Before (`0d47b6a7`) | 16.5, 14.2, 14.3 | 10.7, 9.3, 9.4 | 17.1, 14.6, 14.9 | 162,000 |
| **As built** | 11.9, 12.1, 12.3 | 6.6, 6.7, 6.8 | 12.6, 12.7, 12.9 | 149,000 |
| That, always counted as saturated | 12.6, 11.3, 11.8 | 6.7, 6.1, 6.4 | 13.7, 12.3, 12.7 | 149,000 |
| With the lookahead of names | 12.9, 13.2, 13.4 | 8.0, 8.2, 8.4 | 13.5, 13.6, 13.9 | 153,000 |
| The reader moves to its caller's core, and does not yield | 13.1, 12.3, 12.7 | 7.3, 6.9, 7.1 | 14.2, 13.2, 13.7 | 149,000 |
| That, pinned there | 11.7, 11.9, 11.7 | 6.7, 6.8, 6.8 | 12.5, 12.6, 12.7 | 149,000 |
| As built, each mount and its program pinned to one core, `GOMAXPROCS=1` | 8.0, 7.8, 7.3 | 4.3, 4.2, 3.9 | 8.4, 8.1, 7.7 | 149,000 |

"As built" also has the other changes up to `b7aca697`, and dropped waiting names after 1 s. A lone load on that machine took 6.6, 5.8 and 5.9 s before, and 6.3, 5.4 and 6.0 s after.

Each change by itself, with eight machines on eight cores of a busy host. The two variants of a pair ran at the same time, and pairs differ by up to 10% without any change.

| Change | Without | With | Kept |
|---|---|---|---|
| No lookahead of names | 11.3, 10.8 | 9.8, 9.9 | Yes |
| The standby | 7.2, 6.9; in a prototype 9.5, 9.5 | 6.7, 6.4; 9.9, 8.6 | Yes |
| `runtime.Gosched` | 10.4 | 10.0 | Yes: the monitor thread fell to under 1% of the samples. |
| Small replies as one part, and no read before `epoll_wait` | 6.9, 7.8 | 6.8, 8.2 | No |
| `GOGC=400`: 2 collections instead of 11, but 17,000 more page faults | 9.8 | 10.3 | No |
| `GOMAXPROCS=1`; 3 | 8.5, 7.8; 9.3, 9.3 | 8.2, 8.3; 8.1, 8.4 | No. With 3 it is worth another try, but the mount would have to change it as the load changes. |
| Huge pages for the heap; also for the code (one machine on one core) | 5.8, 6.5; 5.7, 7.1 | 5.7, 6.5; 5.8, 7.2 | No |
| 16 lookahead workers under `SCHED_BATCH`; on one core (two machines on two cores, one after another) | 8.4 | 8.8; 10.7 | No |

### A lone load on a small machine

The first version slowed it down, because the mount took its own threads for the load. Seconds of four runs on four or eight cores of a busy host, with as many OpenUSD threads and texture workers.
A sampler gave the mount the runnable threads of those cores alone.

| Rule | Texture paths, 4 cores | 8 cores | Whole load, 4 cores | 8 cores |
|---|---|---|---|---|
| Never saturated, beside the next row | 0.6 to 0.8 | 0.3 to 0.4 | 3.3 to 4.3 | 2.4 to 3.2 |
| Only workers that have a task are left out | 1.4 to 2.5 | 0.5 to 0.8 | 4.0 to 5.8 | 2.2 to 3.5 |
| Never saturated, beside the next row | 0.4 to 0.8 | 0.4 to 0.6 | 4.6 to 5.3 | 3.8 to 4.7 |
| **All workers, until 10 ms after a task; at least eight cores** | 0.6 to 1.0 | 0.4 to 0.8 | 4.7 to 6.5 | 4.2 to 5.7 |

The whole load's ranges overlap, but a loss of up to a tenth is not excluded. The tables above precede this rule.

## What stands in the way

**The aim was half, and the gain is a sixth.** A round trip costs a pair of threads on one core about 25 µs, and twice that if each wake-up goes to another core, with its interrupt and its cold caches.
The row with pinned machines has the same requests and the same code. So the kernel's placement of the two threads costs 4 of the 12 s, the round trips themselves 3 to 4 s, and the fetch under 1 s.

The mount can place only its own thread, and the scheduler then wakes the caller elsewhere. On eight of 32 cores, where idle ones are searched for, a [reader pinned to its caller's core](saturated-mounts-follow-caller.patch)
took 13 to 18 s against 9. Pinning the caller would change what its children inherit. FUSE over io_uring has a queue for each core, but is off in these kernels, and is a setting of the machine.

The handlers have no peak: they take about 5 µs for a request, and no function of theirs has over 1% of the mount's samples. The mount's start takes 0.02 to 0.08 s, and `/proc` reads under 1%.

## Wrong guesses

- I expected the lookahead to be most of the excess, since it sends half of the requests. It only moves them: the application needs 2 s for the same lookups.
- Names that waited were looked up as soon as the application had exited, and `umount` then failed with `EBUSY`. Dropping them after 1 s ended that, but OpenUSD's threads spin for longer than that while a cold site opens the stage.

## Wrong loads

One earlier run of 16 mounts had a load that could not open existing files. It did not recur in over 1,000 loads of these measurements, 8 to 32 at a time, whose checksums were all right. They had one site, with warm caches.
