# 806: the upgrade from format 3 made replicas diverge

**Found** by an independent tester, a model: `test/bugs/finds/backup/upgrade_makes_replicas_diverge.py`. A node that was killed or down applied old log entries with the new
program, and `fsck` then reported 4 of 4 shards as corrupt for good.

**Cause.** Format 4 sets `Inode.exposure_time_ns` for each command, also for one of format 3.

**Fix.** Without a trash, a command of format 4 is encoded exactly like one of format 3, and the released program of format 4 records the time for it. The log alone thus cannot
decide. A node notes in `identity.json` that it has opened a directory of an earlier format. It then omits the time for a command that has neither a format of its writer nor a trash retention.

**Repair.** `fsck --repair` compares the replicas. The leader replaces a voter with unique rows by a learner on the same node, which gets a snapshot. It first hands over its leadership if it
is that voter. This repairs any divergence. The shard needs both other voters during the copy.

| Rejected option | Reason |
|---|---|
| Record the time only for commands with a field of format 4 | With the trash off, new and old nodes would diverge in a rolling upgrade from format 4. |
| A command that rewrites the field | It must scan all inodes, and their copies in pins, trash entries and transfers. |

**Limit.** A node that goes from format 3 straight to this program, in a cluster that also runs the program of format 4 without a trash, can still diverge. The repair covers that.

**Tests.** `TestCommandOfFormat3RecordsNoExposure`, `TestRepairReplacesDivergedReplicas`.
