package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// startTransfer holds back proposals so that target can reach the end of the log.
func (current *leader) startTransfer(target *follower) {
	if target == nil || target.member.IsLearner || !current.isActive(target) || current.transferTarget != nil {
		return
	}
	timeout := transferTimeout
	if current.node.isDegraded() {
		timeout = degradedTransferTimeout
	}
	current.transferTarget, current.transferDeadline = target, current.node.now.Add(timeout)
	current.replica.markChanged()
}

// continueTransfer also waits for the local applies, so no appended proposal has an unknown outcome.
// Those of a degraded node may never finish.
func (current *leader) continueTransfer() {
	local := current.replica
	isApplied := local.group.state.AppliedIndex == local.lastIndex
	if (isApplied || current.node.isDegraded()) && current.getProgress(current.transferTarget).Match == local.lastIndex {
		current.handOverLeadership(current.transferTarget)
	}
}

// handOverLeadership lets target campaign although the voters withhold their votes. The lease ends
// first, and for good, because MsgTimeoutNow may be delayed for any time.
func (current *leader) handOverLeadership(target *follower) {
	local := current.replica
	local.group.lease.Store(nil)
	current.stepDown()
	if local.raft.BasicStatus().RaftState == raft.StateLeader {
		return // It would renew its lease with the next heartbeats, beside the leader that the message creates.
	}
	current.node.sendMessage(local.group.number, &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(local.id), To: new(target.member.ReplicaId), Term: new(current.term),
	})
}

// leaveStalledLog hands the leadership to a voter that has stored what the local disk has not.
// Heartbeats do not depend on the disk, so no follower would notice the stall.
func (current *leader) leaveStalledLog() {
	local := current.replica
	if local.log.getLastIndex() == local.lastIndex {
		return
	}
	for _, remote := range current.followers {
		if !remote.member.IsLearner && remote.readySince != 0 && current.getProgress(remote).Match == local.lastIndex {
			current.node.config.Logger.Warn("stepping down: the log write is stalled", "group", local.group.number, "term", current.term)
			current.handOverLeadership(remote)
			return
		}
	}
}
