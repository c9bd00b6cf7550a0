package sealedtree

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxUnpausedRounds lets the backlog of a long first walk shrink before any change is held back.
	maxUnpausedRounds = 2
	// firstPause is three round trips of 200 ms, and leaves a save that waits for it under a second.
	firstPause = 600 * time.Millisecond
	// maxPauseCount ends the capture of a tree that no pause makes quiet, after 5 minutes or more.
	maxPauseCount = 44
	// A scheduled snapshot, for whose slot others wait, has wholePauseCount pauses, and then one for each further busyLevel.
	wholePauseCount = 3
	// unreachableBatchLength divides a batch after a failure, because each unreachable fragment takes a search.
	unreachableBatchLength = 16
)

// busyLevel selects what a capture leaves out in order to finish. At 0 that is nothing.
type busyLevel int

const (
	// omitsNewDirectories ends the descent into new levels, each of which takes a round trip and is not paused until then.
	omitsNewDirectories busyLevel = iota + 1
	// omitsChangedFiles also leaves out the new and the changed files, so only the changes of directories need another round.
	omitsChangedFiles
)

var errKeepsChanging = fmt.Errorf("the tree changes faster than it can be read, even while its changes are paused: %w", syscall.ETIMEDOUT)

// capture reads a tree that others keep changing, until it has the saved state of one instant.
//
// Each shard logs the changes of what it has sent. A round asks all shards for their logs, and reads again what they list.
// If a round finds all logs empty, each fragment was unchanged from its read until that round began, so the
// fragments together are the tree at that instant. To reach such a round in a busy tree, it pauses the changes.
type capture struct {
	cluster Cluster
	options SealOptions
	draft   uint64
	packer  *packer
	// pauseNumber and pause go with each request. They and busyLevel change only between rounds.
	busyLevel   busyLevel
	pauseNumber uint32
	pause       time.Duration

	// mutex is not held during a call of cluster.
	mutex     sync.Mutex
	fragments map[uint64]*capturedFragment
	// unread has the fragments that readUnread must read.
	unread  map[uint64]bool
	watches map[watchKey]*watchedShard
	// hasChanged and hasPauseEnded describe the current round.
	hasChanged, hasPauseEnded bool
}

// capturedFragment has node, with the IDs of the source tree, or errno.
type capturedFragment struct {
	node  *pb.SealedNode
	errno syscall.Errno
	// watch reports its changes. It is nil for a deleted fragment.
	watch *watchedShard
}

type watchKey struct {
	shardAddress
	term, number uint64
}

type watchedShard struct {
	watchKey
	// routingID is a fragment of that shard.
	routingID   uint64
	logPosition uint64
}

// captureTree returns the fragments at and below options.Source, and some that have left the tree.
func captureTree(cluster Cluster, options SealOptions, draft uint64, packer *packer) (map[uint64]*capturedFragment, error) {
	reader := &capture{
		cluster: cluster, options: options, draft: draft, packer: packer,
		fragments: map[uint64]*capturedFragment{}, unread: map[uint64]bool{}, watches: map[watchKey]*watchedShard{},
	}
	pauseLimit := maxPauseCount
	if options.scheduled != nil {
		pauseLimit = wholePauseCount + int(omitsChangedFiles)
	}
	reader.addChildLocked(options.Source)
	err := reader.readUnread()
	for pause, pauseCount := firstPause, 1; err == nil; pause, pauseCount = min(2*pause, fragment.MaxSnapshotPause), pauseCount+1 {
		for range maxUnpausedRounds {
			if err := reader.runRound(); err != nil || !reader.hasChanged {
				return reader.fragments, err
			}
		}
		if options.omissions != nil && pauseCount > wholePauseCount {
			reader.busyLevel++
		}
		switch err = reader.runPausedRounds(pause); {
		case err != nil:
		case !reader.hasChanged:
			return reader.fragments, nil
		case pauseCount == pauseLimit:
			err = errKeepsChanging
		default:
			err = cluster.Sleep(2 * pause) // The writers get two thirds of the time.
		}
	}
	return nil, err
}

// runPausedRounds repeats rounds until one finds no change, or the pause has ended.
func (reader *capture) runPausedRounds(pause time.Duration) error {
	reader.pauseNumber, reader.pause = reader.pauseNumber+1, pause
	err := reader.runRound()
	for err == nil && reader.hasChanged && !reader.hasPauseEnded {
		err = reader.runRound()
	}
	reader.pauseNumber, reader.pause = reader.pauseNumber+1, 0
	_ = reader.visitWatches(func(watch *watchedShard) error {
		_, _ = reader.callCheck(watch) // Without it, the pause ends by its timeout. The log keeps what this reply has.
		return nil
	})
	return err
}

func (reader *capture) runRound() error {
	reader.hasChanged, reader.hasPauseEnded = false, false
	if err := reader.visitWatches(reader.checkWatch); err != nil {
		return err
	}
	return reader.readUnread()
}

func (reader *capture) visitWatches(visit func(*watchedShard) error) error {
	watches := slices.SortedFunc(maps.Values(reader.watches), func(a, b *watchedShard) int {
		return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.shard, b.shard), cmp.Compare(a.term, b.term), cmp.Compare(a.number, b.number))
	})
	return reader.cluster.RunAll(len(watches), max(len(watches), 1), func(index int) error { return visit(watches[index]) })
}

func (reader *capture) callShard(id uint64, request *pb.CaptureTree) (*pb.Reply, error) {
	class := pb.Class_CLASS_MIGRATION
	if reader.pause > 0 || len(request.Targets) == 0 {
		class = pb.Class_CLASS_DEMAND
	}
	request.Draft, request.PauseNumber, request.PauseNs = reader.draft, reader.pauseNumber, int64(reader.pause)
	return callTree(reader.cluster, id, class, &pb.TreeRequest{Credentials: reader.options.Caller, Kind: &pb.TreeRequest_Capture{Capture: request}})
}

func (reader *capture) callCheck(watch *watchedShard) (*pb.Reply, error) {
	return reader.callShard(watch.routingID, &pb.CaptureTree{
		Site: watch.site, Watch: &pb.CaptureWatch{Term: watch.term, Number: watch.number}, LogPosition: watch.logPosition,
	})
}

func (reader *capture) checkWatch(watch *watchedShard) error {
	reply, err := reader.callCheck(watch)
	if err != nil && !reader.options.omissions.isOmittedAsUnreachable(err) {
		return err
	}
	capture := reply.GetTree().GetCapture()
	if capture == nil {
		reader.forgetWatch(watch)
		return nil
	}
	hasChanged := capture.GetLogPosition() != watch.logPosition
	if reader.busyLevel == omitsChangedFiles {
		hasChanged = reader.omitChangedFiles(reply)
	}
	reader.mutex.Lock()
	reader.hasChanged = reader.hasChanged || hasChanged
	reader.hasPauseEnded = reader.hasPauseEnded || !capture.GetIsPaused()
	watch.logPosition = capture.GetLogPosition()
	reader.mutex.Unlock()
	return reader.storeReply(watch.routingID, reply)
}

// omitChangedFiles removes the files from the reply to a check, and reports whether that has a directory.
func (reader *capture) omitChangedFiles(reply *pb.Reply) (hasDirectory bool) {
	omitFile := func(id uint64) bool {
		if !fragment.IsDirectory(id) {
			reader.storeFragment(id, &capturedFragment{errno: syscall.EBUSY})
		}
		hasDirectory = hasDirectory || fragment.IsDirectory(id)
		return !fragment.IsDirectory(id)
	}
	capture := reply.Tree.Capture
	reply.Fragments = slices.DeleteFunc(reply.Fragments, omitFile)
	reply.Grants = slices.DeleteFunc(reply.Grants, func(grant *pb.Grant) bool { return omitFile(grant.Inode.Id) })
	capture.Refusals = slices.DeleteFunc(capture.Refusals, func(refusal *pb.CaptureRefusal) bool { return omitFile(refusal.Fragment) })
	return hasDirectory
}

// forgetWatch follows the loss of a watch, as in a failover. Nothing says which of its fragments have changed.
func (reader *capture) forgetWatch(watch *watchedShard) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	delete(reader.watches, watch.watchKey)
	reader.hasChanged = true
	for id, captured := range reader.fragments {
		if captured != nil && captured.watch == watch {
			reader.unread[id] = true
		}
	}
}

// readUnread reads one level of new fragments at a time.
func (reader *capture) readUnread() error {
	for len(reader.unread) > 0 {
		if len(reader.fragments) > reader.options.getMaxNodeCount() {
			return errTooManyNodes
		}
		batches := batchByKey(slices.Sorted(maps.Keys(reader.unread)), func(id uint64) uint64 { return uint64(fragment.GetShard(id)) })
		clear(reader.unread)
		if err := reader.cluster.RunAll(len(batches), maxConcurrentBatches, func(index int) error { return reader.readBatch(batches[index]) }); err != nil {
			return err
		}
	}
	return nil
}

// readBatch takes fragments of one shard. It reads those that the owner of the first has.
func (reader *capture) readBatch(ids []uint64) error {
	for len(ids) > 0 {
		request := new(pb.CaptureTree)
		for _, id := range ids {
			request.Targets = append(request.Targets, reader.packer.base.makeTarget(id))
		}
		reply, err := reader.callShard(ids[0], request)
		switch {
		case errors.Is(err, syscall.ESTALE):
			reader.storeFragment(ids[0], &capturedFragment{errno: syscall.ESTALE})
			ids = ids[1:]
			continue
		case reader.options.omissions.isOmittedAsUnreachable(err) && ids[0] != reader.options.Source:
			reader.storeFragment(ids[0], &capturedFragment{errno: syscall.EHOSTUNREACH})
			batches := slices.Collect(slices.Chunk(ids[1:], unreachableBatchLength))
			return reader.cluster.RunAll(len(batches), max(len(batches), 1), func(index int) error { return reader.readBatch(batches[index]) })
		case err != nil:
			return err
		}
		routingID := ids[0]
		ids, reply.Fragments = reply.Fragments, nil
		if err := reader.storeReply(routingID, reply); err != nil {
			return err
		}
	}
	return nil
}

func (reader *capture) storeReply(routingID uint64, reply *pb.Reply) error {
	capture := reply.Tree.GetCapture()
	key := watchKey{shardAddress{capture.GetSite(), fragment.GetShard(routingID)}, capture.GetWatch().GetTerm(), capture.GetWatch().GetNumber()}
	reader.mutex.Lock()
	watch := cmp.Or(reader.watches[key], &watchedShard{watchKey: key, routingID: routingID})
	reader.watches[key] = watch
	for _, id := range reply.Fragments {
		reader.unread[id] = true
	}
	reader.mutex.Unlock()
	for _, refusal := range capture.GetRefusals() {
		reader.storeFragment(refusal.Fragment, &capturedFragment{errno: syscall.Errno(refusal.Errno), watch: watch})
	}
	for _, grant := range reply.Grants {
		node := convertGrant(grant)
		if err := reader.packer.placeContent(grant.Inode.Id, node); err != nil {
			return err
		}
		reader.storeFragment(grant.Inode.Id, &capturedFragment{node: node, watch: watch})
	}
	return nil
}

// storeFragment may replace a state by an older one, if two sites have answered in one round. The watch of the
// older one has then logged the fragment's departure, so the next round reads it again.
func (reader *capture) storeFragment(id uint64, captured *capturedFragment) {
	reader.mutex.Lock()
	isFirst := reader.fragments[id] == nil
	reader.fragments[id] = captured
	for _, entry := range captured.node.GetEntries() {
		reader.addChildLocked(entry.Child)
	}
	reader.mutex.Unlock()
	if isFirst && captured.node != nil {
		reader.cluster.ReportProgress(1, captured.node.Inode.Size)
	}
}

// addChildLocked skips a sealed tree, which cannot change.
func (reader *capture) addChildLocked(id uint64) {
	switch _, isKnown := reader.fragments[id]; {
	case isKnown || fragment.IsSealed(id):
	case reader.busyLevel == omitsChangedFiles || reader.busyLevel == omitsNewDirectories && fragment.IsDirectory(id):
		reader.fragments[id] = &capturedFragment{errno: syscall.EBUSY}
	default:
		reader.fragments[id], reader.unread[id] = nil, true
	}
}
