# The cluster's format version

**Problem.** Each release changed the ALPN name and raised the data directory at start, so each upgrade stopped all sites, and no node could go back.
Three things make a mixed cluster dangerous here. Handoffs carry raw rows, so a format at one site reaches the others. Protocol buffers let an old
replica ignore a new field, and diverge silently. And no quorum spans sites, so there is no single place to decide.

**Invariant.** No program acts on data of a format that it lacks.

## Options

None of the rejected ones was built, so they have arguments and no numbers.

| Option | Why not, or why |
|---|---|
| Check all nodes, then set one number in each site map and log it in each shard | A node can go back between the check and the change. A site that has the number sends rows to one that does not yet. And a node that returns with an old disk was never checked. |
| Refuse old programs first, activate second | Safe for running nodes. But if two nodes of a site go back just after the check, the first step cuts off their site, and cannot be undone. |
| Three stages: prepared, required, active | Chosen. The first only makes going back impossible, and refuses nobody, so that race costs one repetition. Every stage is a maximum in the site map, so the command keeps no state, and nodes that come later get the stages with the map. |
| A stamp on each message and command | Chosen as well. Stages rest on what the disks remember, which an old or empty disk forgets. A stamp follows the data like a Lamport clock: a leader takes it over before it acts, logs it, and a snapshot has it in a row. |
| Stamps alone | Safe, but each old node would stop at the activation, and old mounts would hang without a clear error. |
| The format in the cluster file, for new clusters and sites | The files of running machines are often outdated, and the first site map must be the same everywhere. With stamps neither needs anything: a new site learns the format from its peers' heartbeats, and the creation of the root directory, which happens once, has the newest format. |

The first plan also had a command `SetFormatVersion` for each shard, and a fourth stage that waited for all of them. The stamp replaced both.

**Unknown fields.** `state.View.IsFormatActive` reads the replicated row, so both programs apply a command alike. That still depends on each
developer's gate. So a leader whose program is newer than the active format says so in each command, and an older replica then scans the command and stops at an unknown field.
Scanning all commands was rejected: it would cost every replica for good, and an unknown field in an old stored row could stop all replicas with no program to upgrade to.

**A mount's stamp** activates nothing, since mounts are not trusted. A node drops a message whose stamp it cannot confirm, and the mount repeats it.

**Cuts.** A cut was expected to prevent finalising. It does so only if it also separates the administrator from a site, since the command asks each site directly.

**What is not covered.** A mount that is suspended or cut off during `finalize` is invisible to the check, and refused later. So is one that starts in the fraction of a second between
the last check and the second stage. Refusing only its new connections would move that window, and not close it. A dead node blocks the command until it is started or removed; skipping
it would be safe, but would turn its return into a surprise.

## Tests

`TestRandomUpgrades` first restarts nodes with either program while no call may fail, and then activates the next format at one node although old programs run.
In 25 seeds, 72 old programs stopped and 554 fragments had the new format. Three mutants are caught within 8 seeds: no stamp on messages, a new leader that ignores the stored row, and a replica that does not stop.

`TestRollingUpgradeFailsNoCall` builds a next release with `go build -overlay`, which compresses inline rows and changes the framing of mounts' messages. A build tag would have needed hooks in the shipped code.
It finds the compressed rows in the Raft logs after `finalize`, and none before. One run made 2,494 checked saves through 11 restarts of nodes, 4 of mounts and a cut; none failed, and the longest took 0.5 s with its two reads.
`finalize` took 0.57 s for two sites, after an interrupted attempt had done the first stage.

## Cost

Stamps are absent up to format 4. Later they take 3 bytes per message and command, and one row read per command.
`bench save-cost --threads 16 --duration 5s` on 3 cores of a busy machine, alternately:

| Program | Saves per second | CPU of the nodes per save, ms |
|---|---|---|
| Before | 848, 825, 920 | 1.81, 1.91, 1.69 |
| After | 901, 948, 985 | 1.73, 1.65, 1.58 |
| After, with `Latest` raised to 5 and active | 994, 813, 1,088 | 1.53, 1.81, 1.46 |

Nothing in the change makes a save faster, so the differences are noise, and the cost is below it.
