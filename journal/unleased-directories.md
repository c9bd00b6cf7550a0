# Remote reads of a directory without a lease

## Problem
A directory that many mounts change gets no leases. In `roamfs bench shared-directory`, a remote reader looks up a missing name and reads
one file, which took five requests, or 750 ms. The median was 2 s, and the p99 between 3.5 and 15 s.

## Causes and changes
1. **Listings in bulk.** A leased reply to a peer brings the whole directory. When the writers paused, every lookup in flight got a lease,
   each with tens of thousands of entries. A simulation with 20 lookups per two round trips counted 10 listings. This is the likely cause
   of the 15 s, which depend on how many lookups are in flight at that moment; no such run was traced. Now one fetch per directory may bring the listing.
2. **Useless waits.** A read first joined the mount's request in flight, and then the site's, because those usually bring a lease.
   Without one they cannot answer a read that began later, so each request took up to three round trips. Both now skip that wait for a
   second after an unleased grant. The site sends one request per subject and 10 ms, so thousands of mounts still share requests.
   Listings still wait for the previous one.
3. **The file after its name.** A reply to a peer's lookup now brings the file, with its inline content.

One run each, on four cores of a shared machine, where no run had the 15 s tail:

| Remote readers, ms | Median | p99 |
|---|---|---|
| Before | 2,526 | 4,609 |
| 1 | 2,197 | 3,136 |
| 1 and 2 | 985 | 1,412 |
| 1 to 3 | 750 | 1,037 |

Alternately on a 32-core machine without other work, whose host withheld CPU time from the first pair:

| | Median, ms | p99, ms | Longest, ms | Creates a second with readers |
|---|---|---|---|---|
| b1f9a58 | 2,252, 2,007, 1,962 | 3,486, 13,502, 4,534 | 4,135, 14,520, 14,286 | 1,993, 3,151, 3,884 |
| 905078b | 647, 642, 641 | 921, 914, 923 | 1,067, 1,103, 1,054 | 3,360, 3,738, 3,698 |

## Not solved
[path-leases.md](path-leases.md) has since solved most of this.

Each path through such a directory still costs two round trips, for its permissions and for the name. Leases on the permissions and on single
names would remove both for the Go client. They were not built, because the kernel checks permissions with the same request as `stat`,
which must return current times, so a mount would keep paying the first.
