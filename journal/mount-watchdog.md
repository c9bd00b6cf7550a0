# Pages of a paused or killed mount

## Problem

Mappings, `sendfile` and `splice` use cached pages and the cached size without a request, and pages have no timeout. The mount drops them before
its lease ends, but only if it runs. While its process was paused, and for good after it was killed, those calls returned old bytes and an old end of file.

## What the kernel allows

Read in `fs/fuse/notify.c` and `dev.c`, and tested on Linux 7.3 by the tests in `fusefs/watchdog_test.go`, as root and as another user.

- Any process with a descriptor of the connection can send notifications, also after the process that served it has died.
- The connection ends with its last descriptor, and that drops no page. The requests that were read through a cloned descriptor end with that clone.
- A notification waits at the first page that is being read, and writes a dirty one back. Both need the paused process.

## Options

| Option | Result |
|---|---|
| Abort the connection | Not built. The pages stay, and a pause of 3 s would end the mount. |
| `posix_fadvise` or `drop_caches` | Not built. They skip mapped pages, and the first needs an `open` that the paused mount cannot answer. |
| Let the watchdog answer requests during a pause | Not built. It cannot see those that the mount has read, and `FUSE_NOTIFY_RESEND` would run them twice. |
| One heartbeat for the whole mount | Not built. Leases end per file, and a short pause would revoke files whose leases are good. |
| **A second process with the device and a shared table of deadlines** | Built (`internal/mount/watchdog`). |

An open file has a slot with its node ID and a deadline 300 ms before the end of its lease, 200 ms after the mount's own. The watchdog claims an overdue slot by
compare-and-swap, drops the pages, and sets the size marker 100 ms later. A renewal that finds the claim fails, so the mount revokes the file too, and takes the marker over.

A notification that takes 5 ms is repeated for 16 parts of its range, recursively, so the pages after a locked one go within about 65 ms. Each blocked one keeps a thread, at most 2,048.

After the mount's death, which the parent-death signal reports, the watchdog revokes all files at once, fails each request with `ENOTCONN`, and exits. The end of a pipe would not do:
a thread of the killed mount that waits in a notification keeps its descriptors open. That was also why such a process did not exit; the watchdog now ends the READ it waits for.
The dead mount stays in the mount table, because programs would otherwise write into the directory below it.

## Wrong guesses

- Setting the marker looked harmless. But the mount may have computed a short reply, or one for `SEEK_END`, just before its pause. The first would turn padding into data, and
  the second return the marker. Each now publishes that in the slot before it checks for a claim.
- The first version set the marker only after all pages were dropped. Any pending READ then kept the old end of file. It now waits only for the padded page.
- A new mount recognised a dead one by `ENOTCONN`. A `statfs` during the watchdog's exit gets `ECONNABORTED`.

## Figures

| | |
|---|---|
| Arming and disarming a slot, once per first `open` and last `close` (`BenchmarkArmAndDisarm`, 32 shared cores) | 69 to 75 ns, no system call |
| The idle watchdog | 5 wake-ups a second; 13 MB resident, with the program's shared pages |

The history checker does not judge the page reads of a paused or dead mount. For this comparison it judged all but those within 500 ms of a resume, on
`bench promises --faults mount-pause,mount-kill --duration 70s --rtt 20ms --clients 2` and a VM with 8 cores.

| | Operations | Violations |
|---|---|---|
| Before (9b4189e), seed 1 | 82,878 | 65 |
| With the watchdog, seeds 1 and 2 | 85,624 and 100,734 | 0 and 0 |

The checker keeps its exemption, because the cases below, and a watchdog that gets no processor for 300 ms, can still break that rule.

## What remains

- Nothing helps if both processes are stopped or killed, as by a cgroup.
- A blocked notification unmaps its dirty page, but `sendfile` reads that without its lock. Beyond 2,048 blocked notifications, later pages stay.
- A full reply that the mount computed before its pause fills a page when it resumes. The waiting notification drops it at once, but a reader can be faster.
