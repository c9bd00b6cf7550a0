# The write path

Figures are from an idle 32-core VM with one virtual disk for all replicas. Old and new ran alternately,
and cells list all three runs. The first run on a new VM is slow, probably because its memory is untouched.

## Rooflines

Measured with `pwrite` and `fdatasync`, one file per thread, two runs:

| Load | Buffered | `O_DIRECT` |
|---|---|---|
| 12 threads append 16 MiB, MiB/s | 3,027, 3,169 | 2,236, 2,465 |
| 3 threads overwrite 4 KiB, ms | 0.26, 0.29 | 0.24, 0.30 |
| 3 threads overwrite 64 KiB, ms | 0.30, 0.34 | 0.30, 0.34 |

- A stream has three replicas, so the disk allows about 1,030 MiB/s, and 80% of that is 825. `generate` writes
  2,145 MiB, or 0.7 s. `O_DIRECT` is no faster, so it was not built.
- A save is two serial fsyncs, 0.6 ms, but one thread takes 4 ms, and an unlink 2 ms. The disk is not the
  limit. [commit-latency.md](commit-latency.md) traces one log entry.

## Saves and tools

| | Before | Row cache | And release at the first fsync |
|---|---|---|---|
| `save`, 16 threads, per second | 1,632, 1,892, 1,873 | 2,052, 2,009, 1,979 | 2,116, 1,979, 2,113 |
| `save`, 1 thread | 196, 203, 210 | 224, 208, 221 | 238, 216, 243 |

Point reads from Pebble were 16% of a save's CPU time, so each group caches 512 rows. The release was a third
log entry. The middle column ran without the preceding `generate`. With both changes, `generate` took 3.23,
3.40 and 3.18 s against 4.42, 3.44 and 3.50. Runs of 1.5 s on a later commit gave 1,908 to 1,966 saves a second.

Times, owner and mode that are set before close now travel with the buffered create. For 1,000 local files,
with the two changes above:

| Seconds | Before | After |
|---|---|---|
| `tar x` | 7.2, 6.9, 7.0 | 2.7, 2.7, 2.6 |
| `cp -a` | 5.8, 6.1, 6.0 | 3.1, 3.1, 2.9 |
| `rm -r` | 2.1, 2.2, 2.0 | 2.0, 2.0, 1.9 |

A remote `rm -r` paid a round trip per file until each directory moved, after 5 s. Once a mount has been removing
a tree for 5 s, a directory of small files that no other site uses now moves at its first unlink. Six directories
of 100 files took 21.4 s against 45.7 and 46.2 s, in one run on a loaded machine. That is still over 2 s per
directory; the suspect is the release window of 12 fragments per round trip. Buffering unlinks was rejected
without a trial: a fenced mount has no handle on which to report their loss. 100,000 files were not run.
[remote-tools.md](remote-tools.md) describes what replaced this rule.

## Streams: target missed

| `stream` of 1 GiB, MiB/s | Before | After |
|---|---|---|
| Upload buffers from `sync.Pool` | 348, 735, 674 | 777, 723, 767 |
| One shared pool per large size, first file | 387, 636, 696 | 748, 479, 798 |
| The same, second file | 444, 289, 652 | 528, 480, 598 |

With `sync.Pool`, 75% of the mount's copy was still page faults; its per-processor slots are the likely cause.
Neither gain is beyond the noise: a 1 MiB write takes 0.95 ms at the median against 1.0 ms. That time is three
serial passes (the application's fill, the kernel's copy, the mount's copy) and allows about 1,050 MiB/s before the
final fsync. The slow runs have a p99 of 20 to 30 ms, and the nodes' copy into new page cache is the largest item of
the profile. Replying before the mount's copy was not tried.

In a later profile, on a VM that returns free memory to its host, zeroing new page cache was 68% of the nodes' CPU
time. Reads of an extent go to one of its three nodes, so the other two now drop a record of over 512 KiB from their
page cache after its fsync. `O_DIRECT` would need another copy, because a record's header is not aligned.

| | All replicas cached | One cached |
|---|---|---|
| `stream` on that VM, under load, MiB/s | 129, 388 | 500, 589 |
| `stream`, idle; the first figure is the first run on the VM | 391, 765, 774 | 802, 797, 773 |
| `generate`, idle, s | 3.22, 2.75, 2.90 | 2.74, 2.94, 3.02 |
| Cold `read` on a second mount, idle, s | 0.85, 0.77, 0.73 | 0.62, 0.61, 0.60 |

So it helps only where new memory is expensive. It also leaves more of a node's cache for bytes that are read.

The mount's own copy and its read of the request were 10% of its CPU time, and encrypting and sending 79%, so
handing over the request's buffer was not built. I guessed instead that one connection to each node was the limit.
Two for large puts (`dbc3e86`, reverted) gave 766, 766 and 786 MiB/s against 850, 755 and 787, and did not change `generate`.

## 500 writers in one directory

Each writer in turn took the directory's write lease, and each reader's lease brought the listing and all files
again. The owner now grants neither while the mutations alternate between mounts. Refusing the write lease with
`EBUSY` was tried first. It left the readers' cost (307 creates a second against 1,943, on a loaded machine).

| `bench shared-directory --duration 2s`, creates a second | Before | After |
|---|---|---|
| Alone | 381, 978, 516 | 2,029, 1,949, 1,987 |
| With 100 readers | 259, 458, 408 | 1,930, 1,846, 1,877 |

The writers saturated the shard, and the readers' p99 was 1.0 s locally and 2.6 to 3.0 s remotely.
[commit-latency.md](commit-latency.md) has the next steps.

## A killed node

`bench node-kill --files 500 --duration 3s`: no error, and the longest operations took 764, 710 and 717 ms.

## Work beside a move

`bench move-interference --files 4000 --duration 3s`, p99 over idle. The link averaged 535 to 690 Mbit/s,
including the start and the end of the move. I guessed that commits wait behind whole staged extents, and synced
those in steps of 512 KiB (0ae9069, reverted).

| | As committed | In steps |
|---|---|---|
| Saves at the source | 1.84, 1.26, 1.27 | 1.26, 1.08, 1.42 |
| Saves at the destination | 1.62, 1.39, 1.31 | 1.48, 1.19, 1.30 |
| Reads at the source | 2.51, 1.05, 1.35 | 1.51, 1.45, 1.22 |
| Reads at the destination | 2.05, 1.30, 1.06 | 1.04, 1.22, 1.63 |
| Small remote read, ms | 171, 165, 162 | 166, 163, 164 |

Only the first run on the new VM misses the targets, also for cached reads, which use no disk. The steps gain
nothing beyond the noise, and would limit moves on slow disks.

To separate roamfs from the machine, a later run added the same reads and saves on a plain ext4 directory of the same
disk. It was made after secondary replicas had left the page cache. The added saves also raise the idle figures.

| p99 over idle | roamfs, source | roamfs, destination | ext4 |
|---|---|---|---|
| Saves | 1.48, 1.21, 1.36 | 1.11, 1.17, 1.25 | 1.75, 1.14, 1.21 |
| Reads | 1.90, 1.12, 1.21 | 1.46, 1.34, 1.42 | 0.85, 1.05, 1.54 |

Saves slow down as much without roamfs, so their cause is the shared disk, which takes each moved byte four times:
in the site cache and in three replicas. The ratios of the reads are too noisy to name a cause.
