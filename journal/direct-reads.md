# Direct reads

Default handles bypass the page cache ([kernel-cache.md](kernel-cache.md)), so each `read` is a FUSE request
and the block cache is the only cache. `hot`, warm `read` and `stream --read` missed their targets.

Figures are from an otherwise idle virtual machine with 32 AMD EPYC cores and Linux 7.3, unless they say
"loaded" (the same kind, at load averages of 50 to 300). Its host was busy at times, and `hot` varied by 1.5x
for one program. Each round had a new one-site cluster and seed, each variant a new mount, and variants
alternated. Every run is listed.

    roamfs sim up --detach --sites 1 --mounts-per-site 2
    shotbench generate MOUNT/shot --seed S; shotbench stream MOUNT/s --seed S
    shotbench read NEW/shot --seed S      # cold, then again for warm
    shotbench hot NEW/shot --seed S --duration 1.5s
    shotbench stream NEW/s --read --seed S
    find NEW/tree                         # 555 directories, 5,000 files

## Result and rooflines

The roofline is a minimal server under the same shotbench. It uses `internal/mount/fusedev`, holds all files in
memory, gives timeouts of 1,000 s and direct handles, and replies without a copy. It is not in the repository.

| | Before (`ea5fa6b`) | After | Minimal server |
|---|---|---|---|
| Cold `read`, s | 1.12, 0.67, 0.78, 0.82, 0.75, 0.61 | 0.44, 0.46, 0.51, 0.51, 0.50, 0.46 | 0.17, 0.16, 0.13 |
| Warm `read`, s | 0.32, 0.32, 0.37, 0.41, 0.31, 0.30 | 0.12, 0.13, 0.14, 0.14, 0.13, 0.12 | 0.14, 0.14, 0.12 |
| `stream --read`, MiB/s | 986, 1,006, 965, 898, 971, 915 | 1,165, 1,052, 1,065, 1,139, 1,119, 1,138 | 1,715, 1,384, 1,419 |
| `hot`, thousands/s | 143, 142, 111, 118, 119, 146 | 159, 136, 121, 114, 108, 131 | 193, 128, 160 |
| Cold `find`, s | 0.71, 0.56, 0.66, 0.61, 0.56, 0.58 | 0.27, 0.27, 0.29, 0.28, 0.28, 0.27 | not run |

**`hot` did not gain, and neither 246,000/s nor 2,124 MiB/s is reached, even by the minimal server.** The
earlier roofline of 2,670 MiB/s left out the verification, which runs between the reads at 4,420 MB/s.

## `hot`

An operation is 0.7 each of OPEN, READ and RELEASE, and the caller sleeps for the first two. shotbench sends
no READ at the end of the file, and nothing else is left to remove ([fuse-request-loop.md](fuse-request-loop.md)).
One thread needs about 45 µs for each round trip. In a profile of the minimal server, 38% of the time was
the wake-up of callers, 15% context switches and 12% pinning and copying pages. FUSE over io_uring is
disabled in this kernel.

| Minimal server, loaded | Thousands/s |
|---|---|
| as built: 8 readers | 133, 128, 154, 166 |
| 4 readers | 99, 113, 116, 119 |
| 16 readers | 139, 153, 157, 159 |
| 30 readers that poll for 300 µs | 150, 114, 156, 161 |
| no `sched_yield` | 105, 109, 109, 158 |
| server and callers on 8 cores; on 16 | 90, 86; 149, 118 |
| `SCHED_IDLE` readers, so that a caller can wake on the waker's core: 8; 16; 30 | 79, 91; 133, 146; 125, 133 |
| as built, with 32 callers instead of 16 | 211 |

In the real mount, polling for 150 µs gave 105, 132, 146 and 16 readers 101, 133, 147, against 126, 108, 145.
A second reader that polls instead of sleeping while the first is busy gave one thread 8.5, 7.5, 8.3 against
7.7, 8.1, 6.1 (loaded), for a second core. None was kept.

### The p99 after a move

The 1.15x of `bench handover` is within the noise. One new mount read a moved shot and a copy born at its site,
and then ran `hot` for 0.7 s on each, 20 times in the order moved, born, born, moved (loaded). The p99 was 0.415 ms
(0.32 to 0.55) for the moved shot and 0.417 ms (0.33 to 0.51) for the other, and neither missed a cache. Eight earlier pairs
with the moved shot always first had ratios of 0.65 to 1.36, with a median of 1.12. `bench handover` compares
one run each, on different mounts.

## Each change by itself

The first row has replies without a copy, huge pages and longer polling. Each other row changes one thing.

| Variant | Warm `read`, s | `stream --read`, MiB/s | Kept |
|---|---|---|---|
| reference | 0.30, 0.32, 0.27 | 1,085, 1,103, 1,251 | |
| copy into the reply, instead of `writev` from the cache | 0.31, 0.30, 0.29 | 1,046, 1,062, 1,104 | `writev` |
| no huge pages | 0.30, 0.28, 0.27 | 1,058, 1,044, 1,248 | huge pages |
| no polling for 600 µs per MiB of the last reply | 0.31, 0.29, 0.26 | 1,081, 1,125, 1,299 | no such polling (`c63fc2b` removes it) |
| all reads spread over 4 connections per node | 0.29, 0.26, 0.24 | 1,180, 1,009, 1,422 | |
| reads from 256 KiB spread over 4 | 0.28, 0.25, 0.23 | 1,129, 1,213, 1,249 | |
| reads from 256 KiB spread over 3 | 0.29, 0.25, 0.23 | 1,191, 1,234, 1,406 | yes |
| read-ahead of 24 MiB instead of 8 | 0.32, 0.28, 0.26 | 1,223, 1,289, 1,324 | for files at the site |
| a block cache of 4 GiB instead of 256 MiB | 0.13, 0.11, 0.11 | 1,146, 1,089, 1,252 | 1/32 of the memory |

None of them changed the cold `read`. Huge pages are within the noise here; on the loaded machine a cached
stream had 1,505, 2,050, 2,509 MiB/s with them and 1,247, 1,134, 1,436 without. Loading the next MiB into the
CPU's cache after a reply gained the minimal server nothing. The first MiB of every extent had used the same
connection, so a shot of small extents used one per node.

The larger cache is outside the Go heap, where the collector would double it. It costs up to 4 GiB that the
kernel cannot reclaim, and new memory was slow on the loaded machine: clearing huge pages took 52% of the
mount's time in one cold `read`. Two changes followed (first pass of a stream, MiB/s, loaded):

| Change | Without | With |
|---|---|---|
| one thread faults each huge page | 676, 1,286, 938 | 823, 1,155, 665 |
| a stream's first pass is not kept beyond 64 MiB | 750, 817, 961 | 1,145, 1,327, 1,246 |

The first shows no gain there, and an unclear one in the cold `read`: 1.43, 0.70, 0.83 s became 1.07, 0.61, 0.90.
The second costs the second pass, which fetches again: 913, 1,007, 1,194 instead of 1,463, 1,489, 1,298.

## Loading directories ahead

It was wrong to expect the bytes to limit the cold `read`. A trace showed 62 misses of directories, one after
another, with all 16 threads waiting for each; the 40 with files bring 1 MB and take 3 to 10 ms (loaded).

A miss now loads up to 16 directories near it: one for each 16 first opens and two for each listing since the
previous miss, below the common ancestor of the two. Scattered opens earn nothing. A wrong guess costs up to
2 MiB and the leases. Directories of another site are included only after 10 s without a fetch from there, as on
a second mount, and a guess that crosses the WAN starts those 10 s again.

| Seconds | Without | With |
|---|---|---|
| Cold `read` | 0.78, 0.59, 0.73, 0.85, 0.82, 0.73 | 0.44, 0.46, 0.51, 0.51, 0.50, 0.46 |
| Cold `find` | 0.47, 0.57, 0.56, 0.59, 0.60, 0.53 | 0.27, 0.27, 0.29, 0.28, 0.28, 0.27 |

On a second mount at another site, the cold `read` took 0.82, 0.98, 0.92, 0.70 s, and that of a local shot right after it
0.99, 1.00, 0.68, 0.72 s (loaded). `bench shapes tenth heads` moved 223 and 186 MB over the WAN, against 223 and 183 (one run).

Most of the remaining gap is the fetch of each larger file when it is read: a pass with warm metadata and a
cache of 256 MiB takes 0.25 s. Fetching a directory's extents ahead is not built.
