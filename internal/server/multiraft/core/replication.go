package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// stepFromFollower steps a response that the library did not receive from remote itself.
func (current *leader) stepFromFollower(remote *follower, message *raftpb.Message) {
	message.From, message.To = new(remote.member.ReplicaId), new(current.replica.id)
	if message.Term == nil {
		message.Term = new(current.term)
	}
	current.replica.stepMessage(message)
	current.replica.processOutput()
}

// resumeReplication repairs the loss of messages to or from a follower.
func (current *leader) resumeReplication(remote *follower) {
	progress := current.getProgress(remote)
	isIdle := progress.Match == current.replica.lastIndex && progress.State == tracker.StateReplicate
	switch {
	case isIdle || current.node.now < remote.retryTime:
	case progress.Next <= current.replica.log.getUnavailableIndex():
		current.sendSnapshot(remote)
	default:
		current.probeFollower(remote)
	}
}

// probeFollower makes the library send one MsgApp to remote, even if flow control has paused it.
func (current *leader) probeFollower(remote *follower) {
	remote.needsProbe = true
	current.stepFromFollower(remote, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
}

// admitAppend reports whether a MsgApp is worth sending. One without entries would only advance
// the commit index, which the next entry or heartbeat does as well; dropping it halves the messages
// per commit.
func (current *leader) admitAppend(message *raftpb.Message) bool {
	remote := current.findFollower(getNode(message.GetTo()))
	if remote == nil || len(message.GetEntries()) == 0 && !remote.needsProbe {
		return false
	}
	remote.needsProbe = false
	if size := getDataSize(message.GetEntries()); size >= maxMessageSize {
		remote.retryTime = max(remote.retryTime, current.node.now.Add(time.Duration(size)*time.Second/retransmissionRate))
	}
	return true
}

// readMissingEntries loads applied entries that a lagging follower needs.
func (current *leader) readMissingEntries() {
	log := current.replica.log
	if current.isReadingLog || log.missedIndex == 0 {
		return
	}
	firstIndex, locations := log.takeMissedLocations()
	if len(locations) == 0 {
		return
	}
	current.isReadingLog = true
	current.node.environment.Log.Read(locations, func(records []*pb.RaftLogRecord, err error) {
		current.node.runStep(func() { current.finishRead(firstIndex, locations, records, err) })
	})
}

func (current *leader) finishRead(firstIndex uint64, locations []Location, records []*pb.RaftLogRecord, err error) {
	local := current.replica
	current.isReadingLog, local.log.missedIndex = false, 0
	if local.leader != current || firstIndex <= local.log.truncatedIndex {
		return
	}
	if err != nil {
		current.node.config.Logger.Error("cannot read applied log entries; followers get a snapshot instead", "group", local.group.number, "error", err)
		local.log.unreadableIndex = local.group.state.AppliedIndex
		return
	}
	local.log.loadEntries(firstIndex, locations, records)
	for _, remote := range current.followers {
		if local.leader == current && local.log.isLoaded(current.getProgress(remote).Next) {
			current.probeFollower(remote)
		}
	}
}
