# Bug 201: a finished membership change did not survive a power loss

**Found by** the independent tester of open leads (a model). All nodes were killed 2 s after a node replacement had ended with `healthy`,
and one returned with an empty disk. 11 of 16 shards never had a leader again.

**Cause.** etcd-raft's `MustSync` is false for a change of only the commit index, and a replica wrote its log only if it was true. The
applied membership reached the disk with a flush, every 30 s. In an idle shard both survivors restarted with four voters, of which two were gone.

**Fix.** A replica that applies a membership change writes a log record, which has its commit index. It reports a membership only once that
record is durable. `status` counts a shard as healthy only if each voter's durable voters are the leader's. `node drain` and `node remove`
wait until a majority has stored the removal.

The same check had four more holes, found by reading. It compared node numbers, so a voter that still counted a wiped node's old replica
passed. It passed four voters of which one was dead, and a set that was still growing from one node to three. It ignored the site map's group.

The independent tester of operations (a model) saw the same after an upgrade. The earlier program had written those disks, and the commit index is on none that remains. With b8319d9 and 16208b8 on Linux 7.3,
a SIGKILL right after a replacement and one emptied disk left 15 or 16 of 16 shards without a leader, with or without the upgrade. SIGTERM, a wait of 60 s, or one start on all three disks each left none. The upgrade procedure names SIGTERM.

**Cost.** One log record per replica and change. A shard is under-replicated for about a heartbeat after each change of its voters.

**Tests.** `TestIdleGroupSurvivesPowerLossAfterReplacement`, `TestShardIsHealthyOnlyIfAnyDiskMayBeLost`, and the script
`leads/power_loss_after_node_replacement_loses_shards`, also with `--grow`.
