# Path pins

## Problem
A site that is cut off loses its lease on `/` within 3 s, and with it every path to its own shots.

## Options
1. Pin each entry, with a set of sites per entry, and make the holders participants of every
   transaction that changes it. When a directory with 100,000 files moves before its files, the source
   needs 100,000 pins, and must then remove them one by one.
2. Pin whole directories. Then nobody can create a name in `/` while any site is cut off.
3. Pin a directory's permissions and its parent link only (chosen). An entry needs no pin of its own:
   a rename or removal involves the child, and the site owns or pins the child. A lookup during a cut
   searches the local shards for a child with that parent link.

A pin is revoked before the change and acquired again afterwards, instead of taking part in the
transaction. Safety then needs only "the holder's copy exists only while the owner lists it". The cost
is a window during the change in which a cut would leave the path unpinned.

A release always leaves a pin behind, because the shard cannot know whether other shards own something
below. Unused pins are found by a periodic search.

## Renames kept an unused pin forever
A history check once reported a refused rename of `held-tokyo/renamed-directory`, which tokyo owned with all its content, and the record was lost.
Reading the code gave a cause, and `TestRenamesDoNotKeepUnusedPin` reproduced it on 4 of 4 seeds. The directory's creator keeps a pin from the
release. A rename before the first search revokes that pin, the creator renews it, and the search spares a pin that was requested in the last 4 s.
The old program then showed it on real processes, in 2 of 5 runs with `--rtt 20ms --think-time 1ms --faults partition,partition-one-way`
(seeds 1031124 and 1031119: 9 and 2 renames refused, with "vancouver owns fragments below").
So renames kept the pin, still after 2 minutes, and in a cut the owner could not revoke it.

| Option | Result |
|---|---|
| Do not count a renewal as a use | Not built. The search and the renewal start in the same maintenance round, and the search skips a pin that is being acquired. |
| Search for children before answering a revocation | Not built. It delays every such rename, and needs the lock that a pending acquisition holds while it waits for that rename. |
| Search before the renewal, and drop the revoked record instead (chosen) | The first rename ends the pin. A child that arrives in the same shard shares the request's row, so the state machine keeps the row if it has one. |

## Pins answered during a failover
Clients saw directory times that were up to 43 s old 1.06 s into a node's pause, without any cut (101d2a8). Pins answered as soon as the peer was suspect, and a new
leader starts with 1 s of silence. They now answer only if the gateways have had no round trip for 1.5 s either, or the shard is unreachable
(`TestSilentShardOfReachableSiteIsNotAnsweredFromPins`).

## Pins gave stale extended attributes
`TestPromisesHoldUnderEveryFault` once recorded a directory's old extended attribute 0.9 s after a heal, 0.1 s after another site had changed it.
A pin stores the whole inode, and only a change of the permissions or the link revokes it, so `getxattr` could be stale whenever a pin answered.
`TestPinnedDirectoryGivesNoStaleXattr` reproduces that in a plain cut. Revoking pins on `setxattr` was not built: each such call would open a
window without a path. The mount now asks the owner instead, and is refused in a cut.

## A cut after a change lost the path
The holder renewed a revoked pin at its next maintenance round, after the change had returned. Cuts up to 0.4 s after a `chmod` lost the path (4 of 6 delays at 150 ms).

| Option | Result |
|---|---|
| Make the holders participants of the transaction | Not built. The decision reaches them after the reply too, unless the coordinator waits, so it closes nothing by itself. |
| Keep answering from the revoked pin | Wrong: the owner may have withdrawn a permission. |
| Renew as soon as the pin is revoked, and return the change when the holders confirm (chosen) | 0 of 6. It adds a round trip, and one for each new ancestor. |

No protocol closes the window during the change: a holder that is cut off then cannot know which permissions apply. My first version skipped suspect
sites. Seed 137 of `TestCutRightAfterChangeOfAncestorKeepsThePath` showed that a site can answer a prepare while its heartbeats are still missing.

## A change in a one-way cut took the path
A site that still received, but whose messages were lost, got the revocation and could not renew its pin. The change was refused, and the path was lost all the same
(`TestChangeOfAncestorInOneWayCutKeepsThePath`, all 6 kinds of change).

| Option | Result |
|---|---|
| The owner sends the pin back after a failed change | Not built. Without acknowledgements a real connection soon carries nothing. |
| Trust a recent heartbeat | Not built. The cut can be 650 ms old. |
| A round trip with each holder before any pin is revoked (chosen) | 0 of 6. It adds a round trip, except for an empty directory. |

In `bench promises --profiles general --faults clock-jump --duration 90s`, two runs each on 8 cores, the median rename of a shared directory took 0.94 and 0.89 s with that round trip,
and 0.67 and 0.89 s without. A contended save by rename took 1.25 and 1.36 s, against 1.16 and 1.18 s. The longest call was 6.3 s, against 6.2 s.

What remains is a cut that begins during the change, and that is forced. Take the last message that the holder needs to know the outcome, and lose it: the holder is in the same
state whether the owner has committed or not. Answering with the old name or the new one is then wrong in one case, and with both breaks P5. Letting the holder decide only moves that doubt to the owner,
and from there to every other holder. For a `chmod` alone, the holder could allow what both modes allow. That was not built: the kernel asks for a permission check and for `stat` with one request,
and `stat` has no right answer.

## A deep path overloaded its site
Each anchor request walked to the root by nested calls, so `mkdir -p` of 600 levels opened 180,000. That overflowed the request tables, no walk
finished, and the durable requests started them again. Requests for one directory now share its walk, and its success counts for a second:
the site is idle (0.1 cores) after the 3.1 s that the `mkdir` takes. A durable request per level was not built, because `move --wait` needs the whole path.
Unused pins of a deep path are still dropped one level per search.

## Times went back in a cut
A pin has the times of its grant. Using the newer of it and the cached inode is not enough, since that may be evicted, or never stored
for lack of a lease. Each cache therefore records the newest times of the directories that list a pin, 16,384 per shard. Any other inode is older than the pin.

## An outage hid a third site's files
With vancouver down, which owned `/show`, tokyo could not open london's shot below it. London had a pin on each directory of that path, and the shot's link.
A stored pin is current wherever it is, because the owner revokes all of them before a change. So tokyo now asks its peers, and the model checks each answer against the history (`TestPinsOfPeersServeNoStaleName`).

| Option | Result |
|---|---|
| Each site pins all upper directories | Not built. It needs a rule for "upper", and any site's outage would then block their renames. |
| The asking site stores the peer's pin | Wrong: the owner does not list it, so it would never be revoked. |
| The peer leases its pin on | Not built. It would save the round trips of repeated walks, at the price of a second kind of nested lease. |
| One query per step, without a lease (chosen) | A directory that the site pins itself costs one round trip for its entry, and none while the mount has a lease on the child. Any other costs two in each walk. |

The pin and the child need not be at one site: a shot that moves during the outage cannot pin its path. A lookup that nobody can answer is now refused a round trip later,
so the refusal is remembered for 2 s. A peer searches its shards only for a directory that some site pins, or each refused lookup would occupy all shards of all sites.

The queries first had 1.5 s, and a timeout counted as a refusal. A pause of a local node then failed the walks for 2 s, in 6 of 16 pauses. They now have 3 s from the start of the read, wait for
each peer whose site is not cut off, and a timeout is not remembered. No call failed in 32 pauses.

The price of having no lease was underestimated (bug 656). With two such directories and the default topology, 20 `cat` commands took 25.5 s instead of 0.02, also the second time and after the files had moved to the reader's site:
the kernel asks for the lookup and for the permissions of each directory. A scene of 2,320 files would take 50 minutes. The third option above is the fix, and is not built.

# Open files that are unlinked
The first design had recall acknowledgements report open files. A mount can have a file open without a
lease, if the file is contended or the lease was evicted, and then nobody asks it. Instead the mount
reads each open orphan every 4 s, and the owner deletes an orphan that nobody has read for 20 s.
Saving by rename would keep 20 s of old versions, so a file that only its creator has ever read is
deleted in the rename's own log entry.

## The probe and contended renames

With the probe, `bench promises` began to fail `progress` on renames of over 10 s. It lengthens the time between a participant's check for intents and its own intent,
in which competitors pass the same check. In the seeded simulation, six mounts at three sites, 150 ms apart, renamed one directory between three others for 60 s, with 32 seeds:

| Variant | Renames | Median, s | p99 | Longest |
|---|---|---|---|---|
| A probe in each attempt | 4,164 | 1.45 | 5.99 | 10.05 |
| No probe | 5,575 | 1.05 | 2.88 | 5.20 |
| A probe, and a back-off as long as the failed attempt | 4,179 | 1.47 | 6.06 | 11.31 |
| A probe, and the older transaction waits up to 1 s for the younger one's intent | 4,240 | 1.42 | 5.45 | 8.78 |
| No probe within 3 s of the previous attempt (kept until bug 608) | 5,607 | 1.04 | 2.80 | 4.29 |
| That, and the older transaction waits | 5,625 | 1.05 | 2.78 | 5.06 |

The guess that the aborts needed priorities was wrong. The price of the kept variant is that a one-way cut can take the path if it begins between two changes of one directory that are under 3 s apart.
[Bug 608](bugs/608-pins-in-a-cut.md) has since limited that to contended directories.
