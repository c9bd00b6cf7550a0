# Recursive commands at the owners

## Problem
`rm -r` and `chmod -R` of a tree at another site changed 3 to 6 entries a second: each system call waits for one or two round trips,
and the programs make one at a time. Moving the tree first costs its bytes, which is absurd for a removal.

## Options

| Option | Result |
|---|---|
| Thousands of ordinary mutations in flight | Kept for what a batch skips, and for `rmdir`. Each is a log entry and a row of deduplication records, which lists all of the mount's unresolved mutations of the directory. It costs about 1.2 ms of CPU at the nodes, where a batched change costs 0.15 ms. |
| One request that makes the owner walk and change the whole tree | Not built. A tree spans all shards and may span sites, so the owner would need the whole client: progress, errors by path, cancellation, and a way to resume after its leader changes. |
| A mutation with many fragments | Not built. It is atomic, so one locked or forbidden entry would fail the rest, and each fragment would still get a deduplication row. |
| The mount walks, and sends independent conditional changes (chosen) | The walk is that of `Inspect.descent`, so a small tree costs one round trip to read and one to change. |

## At most once without records
A batched change requires the version of its fragment that the walk has seen, and raises it. A duplicate therefore does nothing. A batch
that a cut has delayed cannot remove a file that was written or renamed since, nor undo a later `chmod`.

The duplicate's reply says that nothing was applied. The command then falls back to a mutation, which for a mode such as `u=g,g=o` would
apply the change twice. It therefore repeats the absolute mode if the file already has that.

## Another mount ID
A mount patches its own caches for its mutations, and the owners do not recall its write leases for them. A batch would have needed all of that
for 512 entries at once, including the kernel's dentries and buffered creates. The command instead runs on a second `Volume` on the same
connection. Its own mount is then just another lease holder, and no new case exists. This also keeps the command out of the mount's placement statistics.

## Goroutines
Each step of a directory had its own goroutine, and above 4,096 a task ran on its caller's. A tree of 4,400 directories reached that limit, and
then waited for one round trip after another. With one goroutine for a chain of single tasks and a limit of 16,384, `chmod-tree` at a quarter of its
size took 1.9 s instead of 3.5 s on three cores.

## Order
Most of coreutils' order is invisible, so directories are processed concurrently. Three parts decide results, and are kept: `chmod` changes a directory
before it reads it, `chown` skips one that it cannot read, and `rm` does not report the ancestors of a failure. `chmod` waits for a directory's
change only if that alters the caller's own access, so the usual case needs no round trip for each level. `rm` needs one for each level.

## Speed
Single runs of `roamfs bench moves --scale 0.25` at 150 ms, with both sites on three shared cores:

| Tree | `chmod -R`, entries/s | `rm -r`, entries/s |
|---|---|---|
| 25,000 files in 1,111 directories | 10,900 | 6,900 |
| 5,000 files in 4,421 directories | 5,000 | 2,600 |

On 32 idle cores, the second tree at its full size reached 16,500 and 9,700 entries/s, in one run.
Each `rmdir` is still a transaction between two shards, so removals are slower the more directories a tree has.

## Tests
`TestTreeCommandsAgreeWithCoreutils` compares trees, messages and exit status with a local disk, for root and a user. `TestModeChangeAgreesWithCoreutils`
does that for 600 modes. `TestRandomChangeBatches` runs batches under all faults of the seeded simulation.
