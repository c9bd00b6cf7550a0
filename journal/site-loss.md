# The loss of a site

## Problem

Every wait in the protocol ends only when the other site answers: no timeout gives a fragment back, decides an intent or revokes a
pin. After a site was destroyed, its names stayed taken, every directory above its files refused `chmod` and `rename`, unlinked files
kept their space for a day, and a new or restored site could not start, because it needs all sites once.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who may take a fragment back from an outbox? | Always the source: two owners if the lost site had passed it on. Never: up to a release window of intact files is lost. | First every shard of every site logs the fence, so nothing more can be installed. Then the source takes it if no remaining site has the fragment, a newer pointer or a tombstone. Stored pointers only grow, so these reads need not be atomic. |
| What happens to an intent of the lost coordinator? | Ask the other participants: an intent does not name them, and one that has committed keeps no record. | Abort. That never deletes a file. A half-applied rename leaves a link or an entry without its partner, which the repair must handle anyway. |
| Who answers for the lost home? | An heir with a pointer to each such fragment: it needs a scan that no handoff can slip through, and again at each further loss. | Nobody. The existing broadcast finds the owner, and unanimous refusals with no newer pointer mean deletion. It costs a message per peer when a leader has no hint. |
| Does a lost directory get a new ID? | A new one needs a transaction per child, and changes `..` of open directories. | The same ID, and its entries in the same log entry, so a path that pins answered never gives `ENOENT`. Its site is fixed by rule (the home, else the lowest number), so two repairs cannot make two owners. |
| How does a restored fragment outrank stale copies? | One above the highest known epoch: hints, pins and cached bytes can be newer than anything stored. | Epoch and versions jump to the number of removed sites times 2³² and 2⁴⁸. |
| What replaces a lost extent? | A hole reads as zeros. Deleting the file loses its first 256 MiB, which are always at the owner. | The slice stays, marked so that handoffs leave it out. Reads give `EIO`, and each repair looks for a copy again. |
| Where does the repair run? | In the shard leaders, which the seeded simulation runs. They would need a second implementation of fsck's join and recheck. | In the command, on fsck's audit. The simulation runs that code with its own clock and order. |

A removed site is told so. The gateways ignore it, which looks like a cut, so the leader of its site map group asks each silent site directly once a second.

## Wrong guesses

- I first let a repaired site mean "deleted" for good. After a second loss, a search for a fragment that went from the first site to the
  second ends at the first. Between `site remove` and the repair, an audit would then have freed the only copy of a sealed tree. Nothing counts
  as deleted now while any removed site is unrepaired, even if only the site map knows of it so far.
- A tree that a seal has just replaced is read-only until it is deleted. If its top is lost, the rest gets a path again, and could never be removed.
  I cleared that mark only if the sealing site was the lost one; the seeded simulation showed at once that any other can be. The repair now clears it wherever a path exists.
- A hint can say that a fragment is on its way from the lost site. Its destination would have waited for ever.
- A directory above 1 MiB spans several transfers. Both ends can be left with a part of its rows.
- I took an audit without findings for an intact namespace. An audit skips what is in transfer or has an intent, and the return of a loan
  hid a dangling entry from the last round. Requiring one audit without any handoff would never end in a busy cluster, so the repair now
  finishes when consecutive audits have together verified everything. They also find the fragments that the detachment missed in transfer.
- The outbox copy of a file can name extents that the handoff left at a remaining site, and that the lost owner has freed since. A reclaim
  now assigns all extents to the lost site, so the repair searches for each and lists the file if one is missing.

## Measured

Three sites with default links, 30,000 files in 300 directories, and two moves of 10,000 files cut by `sim site destroy`. One run each,
on a 32-core VM at a load average above 150. All surviving files were read back and compared. The repair has since gained a pause of 1 s per round.

| Lost site | `site remove` | Reclaimed | `fsck --repair` | Freed names | Rebuilt directories |
|---|---|---|---|---|---|
| london | 3.1 s | 275 | 10.4 s | 1,747 | 6 |
| vancouver, with the root | 2.8 s | 615 | 13.8 s | 5,686 | 82 |

## What remains

- Each round of the repair scans all metadata, and it keeps all damaged names in memory.
- A pin is revoked while its directory is renamed or its permissions change. A sealed tree whose owner is lost in that instant is lost despite
  its copy, and a directory is rebuilt without its permissions.
- A scan reads the sites at different instants. It misses a fragment whose whole handoff falls between the destination's page and the source's.
  Damage in that fragment needs a second repair.
- Stored pointers to lost fragments are never deleted.
- An incomplete copy keeps trying to fetch its missing extents until its tree is removed.
