# A limit for the pages of open files

## Problem

A page must leave the kernel before its lease ends, and the kernel drops about 6 GiB a second ([bug 872](bugs/872-stale-large-mappings.md)). All leases of a mount can end together.

## Options

| Option | Result |
|---|---|
| Revoke earlier, in proportion | A lease has 1.7 s or more left across sites, so this gives at most 1 s. It is a part of the fix. |
| Drop in parallel | Not built in the mount. It changes only the constant, and the watchdog does it after 200 ms. |
| Keep the writer waiting while the mount reports progress | Not built. No report crosses a cut, and a paused mount sends none. |
| Leases that last longer for a mount with many pages | Not built. Site caches and new leaders would have to know them, and a writer would wait 11 s for a dead mount with 64 GiB. |
| **Limit the pages** | Built (`kernelcache/pagebudget.go`). |

The mount counts its replies to page reads in ranges of 2 MiB. Above 3 GiB, a READ first drops the range that was filled longest ago. Each range counts 64 KiB more, which bounds the number of files too.
Sealed files do not count. Closed files count from their next open, which drops their pages if they do not fit. Ranges that can receive stores go last, because
[a direct read loses its bytes](whole-dirty-pages.md) if its destination is dropped. A file with pages is revoked earlier by 1 s times the used share of the limit, also by the watchdog.

The first version let that time exceed 1 s. In `mountsim`, reads then waited for a lease that could never be long enough.

## Figures

`stress/mapped_files_outlive_their_leases`, on four cores that also ran the nodes; one run each, Linux 7.3.0-fc-v892. The margin is the least time from the drop of a sampled page to the end of the writer's `close`.

| Read | Files | Fault | Busy processes | Margin |
|---|---|---|---|---|
| 5 GiB | 1 | Cut | 0 | 1.22 s |
| 5 GiB | 1 | Pause | 0 | 0.98 s |
| 5 GiB | 2,000 | Pause | 4 | 1.04 s |
| 64 GiB | 4,000 | Pause | 0 | 1.90 s |
| 3 GiB | 20,000 | Cut | 8 | 0.50 s |

`stress/large_mapping_serves_stale_bytes` passes with 12 and 64 GiB in a cut, and with 30 GiB and no fault.

## Cost

- A mapped working set above 3 GiB outside sealed trees is read again from the mount's block cache or the site's nodes. The kernel reports no use of a page, so that can hit hot ones.
  On an idle 32-core machine (three alternating runs), a second pass over a mapping of 6 GiB took 11.9 s (11.7 to 13.3) instead of 0.027 s (0.021 to 0.041), as long as the first. With 2 GiB it took 0.01 s before and after.
- Near the limit, files with pages lose them when a renewal is 1 s late instead of 2 s.
- The bound still assumes that the machine drops 3 GiB in 1.3 s.

## Why the limit stays

The second pass above is as fast as before only if all 6 GiB stay mapped, so no choice of the evicted range regains it. None of these was built.

| Option | Why not |
|---|---|
| A limit that grows with the cores, and drops in parallel | The bound must hold on a render node whose cores are all busy. The measured margin with eight busy processes on four cores is 0.50 s at 3 GiB already. |
| A limit that follows the measured speed of drops, or the machine's load | The load can rise between the fill and the lease's end, and old bytes would then depend on a heuristic. |
| Unmap the pages first, and free them later | A fault maps a cached page again without a request. A size of 0 would prevent that, but gives `SIGBUS`. |
| Evict the newest range when an evicted one is read again | A cyclic pass would find half of its 6 GiB, and so still take about 6 s. Ranges that nobody uses any more would then stay. |

A sealed tree has no limit, and is the way to keep such a mapping.
