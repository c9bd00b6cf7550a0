# Sealed trees

Snapshots no longer freeze their source: see [live-snapshots.md](live-snapshots.md).

## Problem

Every cached answer needs a lease, so a site that is cut off cannot start software or open assets that it has on its
own disks, and a warm load pays for renewals. Nothing restores a deleted file or a destroyed site. A tree that can never
change solves all of these without a stale answer. Three things make it hard here:

1. A subtree spans all shards and sites, which share no log. Sealing must still be atomic, against writers and crashes.
2. A replica of an extent is stored under one file, and is freed when that file's owner no longer names it. A
   snapshot, an off-site copy and an unsealed file all need it for longer, and a copy must not depend on that owner.
3. A copy must be reachable by path in a cut.

## Design

**Form.** A sealed tree is one fragment, its root, plus a manifest of all names, attributes and slices. A small manifest
is in the root's inode, a large one in extents. Inline content is copied into the manifest or into pack extents; extents
are shared. The nodes get new IDs that contain the root's, with a bit that says "sealed". A mount answers for them from
the manifest, with no request and no lease. The root never moves.

**Atomicity.** The sealing mount creates the future root as a *draft*: an orphan at the owner of the source, whose write lease it holds. It then
*freezes* the source from the top down, hundreds of fragments per log entry. The reply to a freeze brings the fragments, so this is
also the walk. A freeze holds back changes but no reads, and recalls no read lease. This is two-phase locking, so the
manifest is the tree at one instant. One ordinary transaction then publishes the draft under the name. It needs the draft's
write lease, which makes that lease the decision: a shard with freezes asks the draft's owner, which probes the mount and
fences it after 3 s of silence. Without a seal the freezes end. With one, those of a snapshot end, and those of a replaced
tree become *retired* and give `EROFS`, so a writer that resolved its path earlier loses no acknowledged write. A file with a hard link outside
the tree is never retired.

**Old trees.** Publishing detaches the previous tree whole. It stays readable until no mount refers to its root, and is
then taken apart one level at a time by the collector of orphans. Unsealing builds an ordinary tree under a draft and
publishes that, so the same collector cleans up after a crash.

**Who keeps an extent.** Every audit of a replica already passes through one shard of the replica's own site: that of the
file it was stored under. That shard now also stores *references* (extent, holder). When the file's owner would release the extent, the
shard asks the holders, and keeps the replica unless all release it too. No answer means keep. A reference is added first and the extent staged
second, which voids the audits in flight, exactly as in a handoff. A slice of an unsealed file names the original file in
`claim_file`, so all replicas of an extent still have one claim. Writes, truncation, compaction and moves of the
source know nothing of snapshots, and a copy needs no other site to stay alive.

**Copies.** A copy is a set of references at another site, which stages them in the background, and a path pin on the
root. A pin already holds the whole inode, anchors the ancestors, and answers lookups in a cut.

## Rejected

| Option | Why not |
|---|---|
| A flag on each inode, no manifest | A cold tree costs a fetch per directory, and a copy would need rows of fragments that the site does not own. Unsealing must still give new IDs, since kernels cache the old ones for ever. |
| Read twice and compare versions, instead of freezing | It never finishes on a busy tree, and a write between the second read and the commit would be lost. |
| Transaction intents as the freeze | One log entry per fragment, and readers wait for them. |
| Record snapshots in the source file's inode | The file could never be purged, its slices would have to move with it, and a copy would die with the source site. |
| Several claims per replica in the extent store | Anti-entropy would have to merge sets, and removals race with it. Raft already orders references. |
| A new extent ID as an alias of the stored record | Checksums are seeded with the ID, and every cache would miss. |
| Copy the bytes when unsealing | Deleting a 2 TB snapshot would need 2 TB of free space. |

## What was wrong at first

The seeded simulation runs the real `sealedtree` code, compares each published tree with the model at the instant of its
publication, and checks all replicas whenever one is freed. 2,000 seeds found the first three; the others came from reading and from real mounts.

| Guess | What happened | Change |
|---|---|---|
| Only freezing can wait for another seal, and it gives `EBUSY`. | Two snapshots into each other's sources waited for each other when they published (2 seeds). | Publishing a sealed tree gives `EBUSY` too. |
| An intent on a directory need not conflict with its entries. | A create in a tree that was just unsealed, with its intent unresolved, got `ENOENT` (1 seed). | A prepared publication conflicts with everything. |
| Pins on sealed roots need no collection. | The record of a revoked pin stayed for ever (2 of 80 seeds). | Only a valid pin, or one being renewed, is kept. |
| An unseal can create its files with their slices and add their references in bulk. | After a crash in between, files of the abandoned draft would name freed extents, which `fsck` calls damage. | It commits the slices under the write lease, and the owner adds the references as in a handoff. |
| The draft belongs at the sealing mount's site. | A cut would have left the owner unable to write its own frozen shot, and a tree sealed from afar would have left its site. | The draft is at the owner of the source. Inline content then crosses the WAN twice: 6.3 s against 3.4 s. |
| The kernel forgets a replaced directory when the last process leaves it. | Dentries created below it afterwards kept it: 3 MB were still stored 150 s later. | The mount records and drops them. The space is back after 70 s. |
| Any access to a sealed root may load its manifest. | `ls -l` of 30 nightly snapshots would fetch 30 manifests. | The root's inode also holds its own attributes. |

## Figures

`roamfs bench seal`, 100,000 files, at a load average of about 230 on 32 cores: seal 3.04 and 2.77 s, snapshot 3.13 and 3.36 s, each storing
109 MiB for 106 MiB of inline content. A cold walk with `stat` over 150 ms takes 0.96 and 0.83 s. Unsealing takes 20 and 28 s, since each file is one
ordinary create; a bulk operation would be faster, and was not needed.
