# What a loan risks

## Problem

A [loan](remote-tools.md) moves up to 4,096 fragments that a recursive change may never reach, without their extents, and it lasted 20 s.
The loss of the borrower lost them all. A cut left those with extents unreadable on both sides.

## The loss

| Option | Result |
|---|---|
| Leave the transfer in the outbox until the loan ends | Not built. An outbox is trimmed in order, so one open loan would keep all later handoffs. |
| Send each change of the borrower to the lender too | Not built. Waiting for it is the round trip that a loan avoids, and without the wait it only narrows what the loss of a site takes anyway. |
| **The release also writes the rows to a backup table** | Built. `site remove` treats a backup like a stranded transfer: it installs it unless a remaining site has had the fragment since. |

The return deletes the backup in its own log entry. A loan can also end by being kept, unlinked or handed on. The move log would tell of only some of those, and is
trimmed during a long cut, so the lender asks the borrower every 5 s instead. A fragment in either outbox counts as lent.

My first version kept the backup of an unlinked file until the orphan was deleted, 20 s later. Seed 160 of `TestRecoveryFromSiteLoss` restored one that an earlier recovery had seen removed.
A change or removal at a lost borrower can still be undone, and `site remove` lists each such file.

## The cut

The lender must refuse a fragment that it does not own, and the borrower has no bytes, so only the time and the number of files can shrink.

| Option | Result |
|---|---|
| Lend only what will be changed | Not possible: the mount sees each call only when it is made. The lookahead already grows with the changes so far. |
| A shorter timeout | Not built. A lookahead of 4,096 is several seconds of changes. |
| The mount returns a list of fragments | Not built. It misses those that still wait for the release window. |
| **Each run has an ID, and the mount tells its site's shards when it has ended** | Built. The loans return 2 to 3 s after the last change, instead of after 20 s. After a crash of the mount or a leader, the timeout applies. |
| **A changed file with extents returns once its directory is idle for 1 s** | Built. A long run then exposes its lookahead and not all of the last 20 s. Other fragments wait, because returns share the release window. |

## Figures

With three sites and 157 entries, 124 were on loan when `chmod -R` returned, 40 after 1.2 s, and none after 3.0 s. After a second `chmod -R` the borrower was destroyed.
`site remove` restored all that was lent, and the files had their checksum.

`bench tools chmod rm-large --sites 3`, alternately on a VM with 8 cores and tmpfs, in seconds. "After" also has the [probe of pin holders](path-pins.md#a-change-in-a-one-way-cut-took-the-path).

| | Before (9b4189e) | After |
|---|---|---|
| `chmod`, at the owner | 6.8, 4.8, 4.9 | 6.1, 6.1, 5.3 |
| `chmod`, remote | 9.7, 8.5, 9.0 | 10.6, 11.0, 10.9 |
| `rm-large`, at the owner | 6.4, 5.5, 4.6 | 6.2, 6.8, 5.6 |
| `rm-large`, remote | 14.0, 13.8, 13.7 | 14.1, 14.5, 13.2 |

The remote `chmod` loses about 1.4 s against the owner's. That matches one probe for each of about ten directories that the lender still pins, but was not measured apart.
Leaving the lender out of the probe was rejected: it may own other files below them.
