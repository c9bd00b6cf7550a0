package shard

import (
	"iter"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxConcurrentCopies bounds the CopyEntries in flight.
	maxConcurrentCopies = 8
	// maxCatchUpCount bounds the rounds that send the changes of a directory which changes faster than it is copied.
	maxCatchUpCount = 16
	// maxDeltaSteps bounds the delta of a release, in multiples of PagingLimits.StepLength.
	maxDeltaSteps = 2
	// copyCollectionInterval is the time between the checks for copies that are no longer needed.
	copyCollectionInterval = 3 * time.Second
)

// entryCopier copies the entries of large directories to a peer ahead of their release, stores the peers'
// copies, and discards those that have become useless. See journal/large-directories.md.
type entryCopier struct {
	*termContext
	peers *peerSet
	rpc   *rpcClient

	lastAttempt uint64
	// outbound has, by directory, the copies that a release may still rely on.
	outbound     map[uint64]*outboundCopy
	requestLocks [maxConcurrentCopies]task.Mutex
}

// outboundCopy is a copy at peer that, with the changes of watch, has the current entries once isScanned is set.
type outboundCopy struct {
	id        *pb.EntryCopy
	peer      *peer
	watch     *entryWatch
	isScanned bool
}

func newEntryCopier(term *termContext, peers *peerSet, rpc *rpcClient) *entryCopier {
	return &entryCopier{termContext: term, peers: peers, rpc: rpc, outbound: map[uint64]*outboundCopy{}}
}

// startCopy must be followed by endCopy, after the result of any release that has the copy's delta.
func (copier *entryCopier) startCopy(directory *pb.Inode, destination *peer) *outboundCopy {
	copier.lastAttempt++
	id := &pb.EntryCopy{Directory: directory.Id, Site: copier.config.Site, Epoch: directory.Epoch, Term: copier.config.Term, Attempt: copier.lastAttempt}
	copier.outbound[directory.Id] = &outboundCopy{id: id, peer: destination, watch: copier.entryWatches.startWatch(directory)}
	return copier.outbound[directory.Id]
}

func (copier *entryCopier) endCopy(entryCopy *outboundCopy) {
	copier.entryWatches.stopWatch(entryCopy.watch)
	delete(copier.outbound, entryCopy.id.Directory)
}

// updateCopy sends entries until the copy lacks at most one step of changes, or maxCatchUpCount rounds have not achieved that.
func (copier *entryCopier) updateCopy(entryCopy *outboundCopy) (failure *pb.Reply) {
	defer copier.requestLocks[entryCopy.id.Attempt%maxConcurrentCopies].Lock(copier.scheduler)()
	if !entryCopy.isScanned {
		entryCopy.isScanned = true
		if failure = copier.sendEntries(entryCopy, copier.scanEntries(&pb.Inode{Id: entryCopy.id.Directory, Epoch: entryCopy.id.Epoch})); failure != nil {
			return failure
		}
	}
	for round := 0; failure == nil && round < maxCatchUpCount && len(entryCopy.watch.changes) > copier.config.Paging.StepLength; round++ {
		failure = copier.sendEntries(entryCopy, slices.Chunk(entryCopy.watch.takeChanges(), copier.config.Paging.StepLength))
	}
	return failure
}

// sendEntries returns when the peer has stored all steps. It has then stored at least one batch of the copy.
func (copier *entryCopier) sendEntries(entryCopy *outboundCopy, steps iter.Seq[[]*pb.Entry]) (failure *pb.Reply) {
	var batches []*pb.EntryBatch
	byteCount := 0
	addBatch := func(entries []*pb.Entry) {
		entryCopy.id.Sequence++
		batch := &pb.EntryBatch{Copy: entryCopy.id.CloneVT(), Entries: entries}
		batches, byteCount = append(batches, batch), byteCount+batch.SizeVT()
	}
	sendBatches := func() (failure *pb.Reply) {
		request := &pb.Message{Class: pb.Class_CLASS_MIGRATION, Body: &pb.Message_CopyEntries{CopyEntries: &pb.CopyEntries{Batches: batches}}}
		batches, byteCount = nil, 0
		return getFailure(copier.rpc.callShard(copier.getPeerAddress(entryCopy.peer.site), request))
	}
	for entries := range steps {
		for batch := range slices.Chunk(entries, copier.config.Paging.BatchLength) {
			addBatch(batch)
		}
		if byteCount >= copier.config.Paging.CopyBytes {
			if failure = sendBatches(); failure != nil {
				return failure
			}
		}
	}
	if entryCopy.id.Sequence == 0 {
		addBatch(nil) // The directory has been emptied, but the peer must still drop the rows of an earlier copy.
	}
	if len(batches) == 0 {
		return nil
	}
	return sendBatches()
}

// getDelta returns what the copy lacks now, or nil if that is too much for one log entry.
func (copier *entryCopier) getDelta(entryCopy *outboundCopy) *pb.EntryDelta {
	if len(entryCopy.watch.changes) > maxDeltaSteps*copier.config.Paging.StepLength {
		return nil
	}
	return &pb.EntryDelta{DataVersion: entryCopy.watch.dataVersion, Entries: listing.SortEntries(entryCopy.watch.changes)}
}

func (copier *entryCopier) serveCopyEntries(source uint32, request *pb.CopyEntries) *pb.Reply {
	for _, batch := range request.GetBatches() {
		if id := batch.GetCopy(); copier.peers.getPeer(source) == nil || id.GetSite() != source || id.Attempt == 0 || !copier.isValidID(id.Directory) || !fragment.IsDirectory(id.Directory) {
			return makeErrno(syscall.EINVAL)
		}
		if !copier.env.HasFreeSpace() {
			return copier.peers.makeNoSpace(copier.config.Site, "it cannot store the entries of "+fragment.Format(batch.Copy.Directory))
		}
		if result := copier.proposeCommand(&pb.Command{Kind: &pb.Command_StoreEntries{StoreEntries: batch}}); result.Code != pb.Code_CODE_OK {
			return makeRefusal("%s has refused batch %d of the entries of %s", copier.formatSites(copier.config.Site), batch.Copy.Sequence, fragment.Format(batch.Copy.Directory))
		}
	}
	return new(pb.Reply)
}

// serveQueryEntryCopy needs the leader lease. No release of an earlier term can then still be applied.
func (copier *entryCopier) serveQueryEntryCopy(destination uint32, id *pb.EntryCopy) *pb.Reply {
	if entryCopy := copier.outbound[id.GetDirectory()]; entryCopy != nil && state.CompareEntryCopies(entryCopy.id, id) == 0 {
		return makeCode(pb.Code_CODE_BUSY)
	}
	_, end := copier.view.GetOutboxRange(destination)
	return &pb.Reply{Sequence: end}
}

// collectCopies discards the rows of abandoned copies, and those that finished releases have left.
func (copier *entryCopier) collectCopies() {
	scanBatches(copier.view.ListEntryCopies, func(directories []uint64) {
		copier.scheduler.RunAll(len(directories), func(index int) {
			if entryCopy := copier.view.GetEntryCopy(directories[index]); entryCopy != nil && !copier.mayBeNeeded(entryCopy) {
				copier.proposeCommand(&pb.Command{Kind: &pb.Command_DiscardEntryCopy{DiscardEntryCopy: entryCopy}})
			}
		})
	})
	copier.sleepUntilTick(copyCollectionInterval)
}

// mayBeNeeded reports whether an installation, or the recovery from the loss of its site, may still use entryCopy.
func (copier *entryCopier) mayBeNeeded(entryCopy *pb.EntryCopy) bool {
	if state.IsLeftByRelease(entryCopy) {
		trimmed, _ := copier.view.GetOutboxRange(entryCopy.Site)
		return trimmed < entryCopy.Sequence || copier.view.GetLoan(entryCopy.Directory).GetEpoch() == entryCopy.Epoch
	}
	if copier.peers.isRemoved(entryCopy.Site) {
		return false
	}
	reply := copier.rpc.callShard(copier.getPeerAddress(entryCopy.Site), &pb.Message{Body: &pb.Message_QueryEntryCopy{QueryEntryCopy: entryCopy}})
	return reply.Code != pb.Code_CODE_OK || copier.view.GetReceived(entryCopy.Site) < reply.Sequence
}
