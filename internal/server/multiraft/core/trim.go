package core

import "slices"

// logTrimmer frees old log segments in rounds of three steps:
//  1. Flush the store.
//  2. Truncate the flushed entries, and write a checkpoint: a record of every peer and replica.
//  3. Release the segments that hold neither an entry nor the checkpoint.
type logTrimmer struct {
	currentSegment uint64
	// roundSegment was the current segment when the last round began.
	roundSegment uint64
	isFlushing   bool
	// checkpointGeneration is the first batch that was built after the truncation; 0 outside step 2.
	checkpointGeneration uint64
}

// limitSegments returns segmentCount, or the given share of Config.GetLogLimit if that is less.
// The log holds at most the retained segments, those of one round and those written during its flush.
func (node *Node) limitSegments(segmentCount uint64, divisor int64) uint64 {
	if node.config.GetLogLimit == nil {
		return segmentCount
	}
	return min(segmentCount, uint64(max(1, node.config.GetLogLimit()/SegmentSize/divisor)))
}

func (node *Node) getRoundLength() uint64 { return node.limitSegments(trimSegmentCount, 4) }

// advanceTrim runs after each batch, which went to segment.
func (node *Node) advanceTrim(segment uint64) {
	trimmer := &node.trimmer
	trimmer.currentSegment = segment
	switch {
	case trimmer.isFlushing:
	case trimmer.checkpointGeneration != 0:
		node.releaseSegments()
	case segment >= trimmer.roundSegment+node.getRoundLength():
		node.flushStore()
	}
}

func (node *Node) flushStore() {
	node.trimmer.roundSegment, node.trimmer.isFlushing = node.trimmer.currentSegment, true
	flushedIndexes := make(map[*replica]uint64)
	for local := range node.iterateReplicas {
		flushedIndexes[local] = local.group.state.AppliedIndex
	}
	node.environment.Store.Flush(func() {
		node.runStep(func() { node.writeCheckpoint(flushedIndexes) })
	})
}

func (node *Node) writeCheckpoint(flushedIndexes map[*replica]uint64) {
	trimmer := &node.trimmer
	trimmer.isFlushing, trimmer.checkpointGeneration = false, node.identity.GetGeneration()+1
	if node.writer.isWriting {
		trimmer.checkpointGeneration++
	}
	for local := range node.iterateReplicas {
		local.truncateLog(flushedIndexes[local])
		// Entries that stay uncommitted, as in a group without a majority, must not pin their segments.
		// The backlog of a blocked application is too large to write again in each round.
		isBlocked := node.health.IsDamaged() && local.log.cachedSize > maxUnappliedSize
		local.write.needsRewrite = !isBlocked && len(local.log.slots) > 0 && local.log.slots[0].location.Segment+(node.getRoundLength()+1)/2 < trimmer.roundSegment
		local.queueEntries(nil)
	}
	node.identity.RequestCheckpoint()
}

// truncateLog discards flushed entries, except recent ones that a member may still need.
func (local *replica) truncateLog(flushedIndex uint64) {
	log := local.log
	segmentCount := uint64(retainedSegmentCount)
	if local.leader != nil && local.leader.hasFollowerCatchingUp() {
		segmentCount = catchUpSegmentCount
	}
	segmentCount = local.node.limitSegments(segmentCount, 2)
	index := max(min(flushedIndex, max(local.replicatedIndex, log.unreadableIndex)), log.truncatedIndex)
	for index < flushedIndex && log.getSlot(index+1).location.Segment+segmentCount < local.node.trimmer.currentSegment {
		index++
	}
	log.truncateEntries(index)
}

func (current *leader) hasFollowerCatchingUp() bool {
	return slices.ContainsFunc(current.followers, func(remote *follower) bool {
		return remote.isSendingSnapshot || current.isActive(remote) && !remote.isCaughtUp
	})
}

// releaseSegments ends the round if the checkpoint is durable. A group whose rows are being replaced
// delays that, because a crash would bring its old replica back.
func (node *Node) releaseSegments() {
	trimmer := &node.trimmer
	if !node.identity.HasStartedReplicas() || node.identity.GetGeneration() < trimmer.checkpointGeneration {
		return
	}
	neededSegment := trimmer.roundSegment
	for _, group := range node.groups {
		local := group.replica
		if group.isReplacing || local != nil && local.write.durableGeneration < trimmer.checkpointGeneration {
			return
		}
		if local != nil && len(local.log.slots) > 0 {
			neededSegment = min(neededSegment, local.log.slots[0].location.Segment)
		}
	}
	trimmer.checkpointGeneration = 0
	node.environment.Log.Release(neededSegment)
}
