# Scheduled snapshots

## Problem

A site's loss took all work since someone had last run `seal --as --copy-at`. That needed a cron job on a mount, which names a path that a rename breaks, runs at a site
that the shot has left, and fails without anyone noticing.

## Where the policy is, and who runs it

| Option | Verdict |
|---|---|
| A table in the site map | It survives nodes, but not moves: a second handoff protocol would have to carry it. Not built. |
| An extended attribute | It moves for free, but `cp -a`, `rsync -X` and each restore would copy it, and a user could forge its credentials. Not built. |
| A field of the directory, with an index row at its owner (chosen) | Release, installation and deletion keep the index, and `fsck` checks it. A directory that `fsck --repair` rebuilds gets no policy, on purpose: it would take snapshots of an empty tree, and expire the good ones. |

| Option | Verdict |
|---|---|
| A task of the shard's leader | A draft needs a holder of its write lease, and packs need the extent client. Both would be written twice, and a walk of 100,000 files would run on the shard's goroutine. Not built. |
| A client inside the leader's node (chosen) | It reuses all of `seal`. The node's certificate asks for the role of a mount with an ALPN name, so no new certificate is needed, and each check of a mount's message applies. |

The price is the node's memory: it holds a tree while it takes its snapshot, and at most two at once. A scheduled snapshot therefore omits the scheduled snapshots in its tree. A show would
otherwise contain each protected shot 96 times, and two trees that hold each other's snapshots would double with each interval.

## Invariants

The schedule has no state of its own, and a failover or a move can leave two running. The seeded simulation runs two all the time, one of which stalls for up to 20 s before each mutation.

- **Complete means that any one site may go.** My first definition was "all copies are finished". That is not monotonic when a site is added later, and a dead second copy site would make a safe tree late.
  It is now computed from the seal: two finished copies, or one at a site that has neither the root nor a share.
- **The newest complete snapshot never expires.** "Keep the newest complete one that I see" is wrong with two schedules: A sees 5 as incomplete and expired, 5 completes, B removes 3, and A removes 5.
  Removing only what precedes a complete snapshot is safe, but then nothing expires while the copy site is down, and the disks fill. So a later snapshot is removed on the condition that it has no copy, which its owner checks.
- **Only its own snapshots expire.** Any mount can write a mark into a seal, so the user, which the owner sets, must match too. The mark has the first name, so a rename keeps a snapshot.

A clock that jumps ahead by a year would expire everything, and its snapshot would be the newest for a year. So the order is a hybrid logical clock, ages are absolute values, and retention/interval snapshots always stay.

`seal --copy-at` fails if a copy site is down. The schedule takes the snapshot first and adds copies afterwards, so such an outage does not end the protection from mistakes.

## Permissions

A shot of mode 0755 in a show of mode 0750 is private. Its snapshot in a public directory would not be.

| Option | Verdict |
|---|---|
| Refuse such a policy | A later rename or `chmod` would then stop the backup. |
| Tighten the snapshot directory | It may be shared, or the root. |
| Only the policy's user may enter | Artists could not restore their own files. |
| The seal replaces the top directory's permissions, and a restore takes those of the manifest (chosen) | A random test compares it with the real check, ACLs included. |

A later `chmod` of the source reaches it through the lease on its root: see [partial-snapshots.md](partial-snapshots.md).

## Figures

`roamfs bench protect`, 100,000 files, 16 writers. Each run alternates three times between an interval without a policy and one with a snapshot and its copy.

| Machine | Interval | Saves per second without | Cost | Until complete | Longest save |
|---|---|---|---|---|---|
| 32 idle cores, three runs | 10 s | 3,556 to 4,130 | 5.9, 1.5 and 2.0% | 3.2 to 4.2 s | 0.09 s |
| 3 cores of a busy machine, one run | 30 s | 1,532 to 1,773 | 4.1% | 4.7 to 5.9 s | 0.32 s |

The rounds without a policy differ by up to 10% within a run, so the cost is near the noise. The interval of 15 minutes was not run.

## Not built

`status` has no policy of an unreachable site, although its recovery point matters most then. A copy's site could derive it from its pins, but would have to count the pending references of all its shards.
After a loss, the snapshots' names and the output of `fsck --repair` give it.
