package holder

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// A successor continues a session under the same mount ID, so its locks and its registrations at the shards remain. To a grantor, that
// equals an eviction of the whole cache. The successor ignores the replies to its predecessor, because only that one knew which
// recalls have overtaken their grants.

// inheritedNumberGap exceeds the number of requests that can race with Export.
const inheritedNumberGap = 1 << 20

// IsSettled reports whether no abandoned mutation can still take effect.
func (session *Session) IsSettled() bool { return session.unsettled.count.Load() == 0 }

// Export is Close that tells no shard. The caches below the session must be empty.
func (session *Session) Export() *pb.SessionState {
	session.isClosed.Store(true)
	session.stopRequests()
	state := &pb.SessionState{Mount: session.address.Mount, LastRequestId: session.lastRequestID.Load() + inheritedNumberGap}
	for shard := range session.iterateShards {
		state.Shards = append(state.Shards, shard.number)
	}
	session.mutations.mutex.Lock()
	defer session.mutations.mutex.Unlock()
	state.LastSequence = session.mutations.lastSequence + inheritedNumberGap
	return state
}

// Import continues the session that has returned state. It must precede the first message and timer, and Config.Mount must be state.Mount.
func (session *Session) Import(state *pb.SessionState) {
	session.lastRequestID.Store(state.LastRequestId)
	session.lastInheritedRequestID, session.mutations.lastSequence = state.LastRequestId, state.LastSequence
	for _, number := range state.Shards {
		session.getShardByNumber(number % uint32(len(session.shards))).lastUse = session.env.Now()
	}
}

func (session *Session) isReplyToPredecessor(message *pb.Message) bool {
	isReply := message.GetReply() != nil || message.GetNodeRenewal() != nil
	return session.lastInheritedRequestID != 0 && isReply && message.RequestId <= session.lastInheritedRequestID
}
