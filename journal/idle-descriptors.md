# Idle descriptors

## Problem

15,000 open files that nothing used cost a mount 11.2% of a core. In a profile, 37% of that was the comparison of each file's owners every second, 35% the check of each lease every two seconds,
and 21% the start of a goroutine for each of those checks. Nearly all of the first two were cache misses.

## Options

| Option | Result |
|---|---|
| **Compare the owners again only after an invalidation in the file's stripe** | Built. That part fell from 4.1% of a core to 0.4%. |
| **One timer for up to 256 files whose leases end together** | Built. The checks fell from 6.3% to 3.4%. A file with a writable handle keeps its own, because its check can wait for a write. |
| Revoke a file that has been idle and has no pages | Not built. It would cost nothing afterwards, but its size would be the marker without any conflict, which some calls can see ([bug 310](bugs/310-size-marker.md)). |
| One check and one watchdog slot for each shard and owner | Not built. It would make the cost independent of the number of files. But a lease can also end alone, and each check is what keeps its lease in use. |

Together they leave 4.4% of a core, on five cores of a busy machine, one run each. That is about 4 µs for each file and lease period.
