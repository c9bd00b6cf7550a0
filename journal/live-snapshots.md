# Snapshots of live trees

## Problem

A snapshot froze its source as a seal does, and failed if any file was open for writing. Beside a farm it succeeded in 1 of 20 tries. It stored all
small files and the whole manifest again each time, 190 MiB for a nearly unchanged show, and each copy sent them again. A freeze also wrote two rows for each
fragment, and held back every save for the whole walk. `restore` cloned the whole snapshot, and took 104 s to restore nothing.

## One instant without a freeze

Programs may rely on the documented instant, for example for a database with its journal, so that stays.

| Option | Verdict |
|---|---|
| Read each file at any time after the start, and fix renames afterwards | It meets "all that was saved before", but gives up the instant. Not built. |
| Walk first, then freeze everything in one round | Two row writes for each fragment remain, and the stall grows with the tree. Not built. |
| Pause all shards for one round trip, and read from storage snapshots | It pauses unrelated trees, must handle transfers and intents that are in flight, and keeps Pebble snapshots open beside excisions. Not built. |
| Send all versions back for validation | It needs no state at the leader, but the pause grows with the tree. Not built. |
| **A log of first changes in the leader's memory, read in rounds** | Chosen. A round costs what has changed. |

[sealed-trees.md](sealed-trees.md) rejected "read twice and compare" because it never ends on a busy tree. The pause repairs that, and is only needed for progress:
a pause that expires, is lost in a failover or misses a mutation in flight costs another round, and never a wrong snapshot. A quiet tree is never paused.

The log is append-only, and a check names its position. A first design cleared a dirty mark at each read, which a delayed duplicate of that read would have
done too, hiding a change. An intent counts as a change before the prepare is answered, since the decision can then be made elsewhere.

**Open files are taken at their last saved state.** Recalling their write leases would include unsaved writes, but each snapshot would then stall a farm's writers,
wait 3 s for each dead one, and drop the pages of writable mappings, which is a trigger of bug 302.

An overwritten extent is audited at once, so a snapshot could lose it between its read and its reference. The watch keeps such extents. For files that have moved
meanwhile, and for a base that is removed, the command starts again, at last without a base.

## Sharing

| Question | Choice | Why not the other |
|---|---|---|
| Which snapshot is the previous one? | The source directory lists its last four drafts. | The newest sibling of the target fails for `snapshots/DATE/shot`. |
| Is a small file unchanged? | Its ID, data version and modification time are. | A hash makes the nodes read all inline content each time, and adds 16 incompressible bytes per file. |
| The manifest | The base's extents, plus a frame with the changed nodes. Nodes keep their index, and their IDs lack the tree's number. | With 1% of the files changed at random, nearly every chunk of a hundred nodes differs, so sharing chunks gains little. The whole manifest has about 3 MiB, more than the change. |

Concatenated Zstandard frames decompress to concatenated protobuf messages, which decode as one, so readers need no list of layers. A new manifest is written when the chain has twice the live bytes, or 96 short
extents. After a move of the source, the packs are fetched from the old site and shared, and only the manifest is new. A mount with root squash could forge a manifest, so only its own user builds on it.

## What was wrong at first

| Mistake | Found by |
|---|---|
| The wait for a pause followed the check of ownership. A fragment left meanwhile, and the leader logged a command without operations, which crashed every replica. | 4 of 300 seeds |
| A check of an ended watch gave `ESTALE`, which a mount takes for the deletion of the routing fragment. | 11 of 100 seeds |
| The test's writers wrote nothing, and its renames were resolved before the next round. Two of three mutants survived. | The mutants |

The model also took any `SetAttributes` without a mode for a truncation. Two new schedules reached an unseal that sets a time.

## Figures

`roamfs bench seal`, one run with 100,000 files on 3 cores of a busy machine. The earlier figures are those of [sealed-trees.md](sealed-trees.md), from an overloaded machine of 32 cores, so only the bytes compare.

| | Before | After |
|---|---|---|
| Stored by a second snapshot, 1,000 files with 1.1 MiB changed | 109 MiB | 1.3 MiB |
| Sent for its copy | not measured; all inline content | 1.2 MiB |
| Longest save of 16 writers | the whole command | 0.25 s |
| First snapshot | 3.1 to 3.4 s | 1.8 s |

## Restore

The command lists both trees with 64 threads, and asks for a snapshot of only the differing paths, at the mount's site. Unsealing and renaming that reuses all rules about owners,
holds and hard links. For `--overwrite`, a file is unchanged if it is the node's source and has its change time; otherwise the attributes and then the bytes are compared.
An independent test found two mistakes in the first version. Equal times alone were taken as proof, but `chmod -R` gives a whole batch one change time. And a link to a directory was followed on both sides,
so the restore of `latest` overwrote another version's files.

Restoring nothing into 10,000 files took 17.9, 18.8 and 22.0 s before, and 0.18, 0.10 and 0.10 s after, alternately on those 3 cores. 50 missing files took 0.19 s.
