# A farm's output directory

## Problem
scenebench's frames had a p95 of 0.6 to 0.7 s, against a target of 0.35 s, and the first quarter of them set it. With 1,000 mounts on separate machines,
one directory took about 300 frames a second of the 500 that were offered, and an unloaded `rename` took ten round trips of the LAN.

A temporary build logged each FUSE request and each request at a shard, with its duration, and each release and install.

## The first frames
The roofline is one round trip: the first creates go to the owner, and the directory comes back with their replies. It took up to four.

| Cause | Change |
|---|---|
| While a site's create kept its lease on the directory, each other mount's permission check crossed the WAN. Its reply brought a new lease, which the second create then had to recall. | The kept lease answers walks, unless a mutation may change the permissions or that name. |
| The first create pulled its file. The directory waited for the acknowledgement of that delivery. | A pull overlaps the previous delivery, within the same window of four fragments. |
| All creates that arrived before the release made their files at the old owner, and those then moved 12 per round trip. | A site's first creates take turns, and wait for the pull. They then run at the farm. |
| With a reader at a third site, the release needed recalls of its own. | The first create that waits starts them. |
| The shared log stayed, because the supervisor had just made it or was watching it. A lookup of it held the kernel's lock on the directory for up to three round trips, which stopped all creates of that mount. | Small files that have changed in the last 10 minutes move with the directory. |
| A prefetch of the directory between two creates replaced the kept lease. | A site prefetches nothing whose lease it keeps. In the simulation, the second frame took 0.32 s before, and now takes under 0.23 s. |

`go test ./internal/lab/protosim -run FarmWaits -v` has 100 mounts write one frame each, at 150 ms. Each row adds one change. A cell is the p95 in ms, and the number of files that the old owner created.

| | All at once | 1 ms apart | 5 ms apart | At once, with a third site's reader | 5 ms apart, with it |
|---|---|---|---|---|---|
| Before | 603, 100 | 665, 17 | 644, 38 | 700, 100 | 928, 55 |
| Walks under the kept lease | 603, 100 | 585, 100 | 509, 33 | 700, 100 | 673, 100 |
| Overlapping pulls | 400, 100 | 383, 9 | 152, 2 | 853, 100 | 809, 63 |
| Two creates at a time (not kept) | 193, 3 | 176, 3 | 156, 2 | 493, 3 | 459, 3 |
| One at a time instead | 195, 2 | 174, 2 | 156, 2 | 495, 2 | 461, 2 |
| A waiting create recalls the directory (not kept) | 195, 2 | 174, 2 | 156, 2 | 494, 2 | 451, 2 |
| It recalls the small files too | 195, 2 | 181, 2 | 156, 2 | 344, 2 | 312, 2 |

The first two changes alone make some cases worse, because more creates reach the old owner. With two at a time, the third create started while the second was still deciding the pull, and its frame took 0.39 s.
I blamed the third site's path lease for the last round trip, but the release was waiting for its leases on the small files of the same batch.

`run.py farm --scale 0.1` on an idle VM of 32 cores, alternately, with the seeds 7, 8 and 9. "After" lacks only the change of prefetching.

| Seconds | Before | After | Target |
|---|---|---|---|
| Frames, p95 | 0.73, 0.62, 0.75 | 0.28, 0.44, 0.52 | 0.35: **missed** in two runs |
| Frames, median | 0.10, 0.07, 0.07 | 0.12, 0.20, 0.06 | |
| Logs, p95 | 0.45, 0.66, 0.50 | 0.22, 0.26, 0.33 | 0.5 |
| `ls -l`, p95 of five to seven | 0.77, 0.96, 0.61 | 0.69, 0.60, 0.81 | 0.4: **missed** before and after |

`bench ping-pong --policies demand` at full size met all requirements. On 4 cores of a machine with a load average of about 170, it had 2,232 settled handoffs, against 1,701 before these changes, in single runs.

### What stands in the way
Those runs were not traced. A script with the same calls and no rendering, on 4 cores, shows three costs.

- If the farm's site has not leased `renders`, the first frames pay a round trip for the path and one for the create. With the frame itself that is 0.37 s, for a quarter of all frames if they start together.
- In that case, a prefetch can leave just before the first create, and replace the lease that a push has brought. That costs a third round trip. Granting the old serial again would avoid it,
  but a site that has forgotten that serial's recalls would reject the grant. It was not built.
- Each `ls -l` at the other site stops the writers for 0.25 s: 30 ms for open files, 70 ms for its stats, and the recall. Frames that start together meet it together. See [remote-listings.md](remote-listings.md).

## Requests for one frame
A directory that many mounts change gets no lease, so each permission check was a request to its one shard. `bench launch job` with 60 mounts of one machine and 1,200 frames, each saved by temporary file and rename:

| | Reads in the run | Reads for one frame | Mutations, with the log's |
|---|---|---|---|
| Before | 20,924 | 12 permission checks and 3 lookups, and 2 more lookups in the rename | 4 |
| A mount leases the path of such a directory | 7,540 | 1, 3 and 2 | 4 |
| A rename first tries the files that the kernel has resolved | about 5,100 | 1, 3 and 0 | 4 |

The median frame took 18, 15 and 9 ms, in single runs on 4 busy cores. A `chmod`, rename or move of the directory must now recall those path leases, and waits 3 s for a mount that has died, as in any other directory.
The remaining permission check asks for the whole lease again. The link of the new file could prove its temporary name, which was not built.

## Creates beside vanished machines
With 1,000 mounts, creates had a p99 of 2.2 s while a quarter of the machines vanished. It looked as if the directory waited for dead mounts. But all 228 creates, renames and opens of a machine's own task that took over a second
ended together with that machine's open of a vanished one's log, and the local trace has no slow request on the directory. That lookup waits 3 s for the fence of the dead writer, and holds the kernel's lock on the directory meanwhile.
A lookup that did not wait would give the kernel a size that may be wrong. Deferring it to the permission check, as `--on-unreachable wait` does, was not built. [farm-saves.md](farm-saves.md) has since ended that wait.
