package volume

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/placement"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A pass follows the previous one of the same scope after minPassInterval, which doubles up to maxPassInterval while they take nothing.
	minPassInterval = 500 * time.Millisecond
	maxPassInterval = 30 * time.Second
	// minStepLength is the number of fragments for which a pass that has reached its limit waits, so that its requests stay few.
	minStepLength = 128
	// A pass may ask for initialAllowance fragments, and two more for each that is accepted. It therefore ends early in a
	// large tree that its owners keep, such as a library.
	initialAllowance = 2048
	// maxAheadCount bounds the memory of a takeover.
	maxAheadCount = 1 << 17
)

// takeover asks the owners for the fragments of one tree, ahead of the work on it. Taking a fragment spends
// credit, a change of it returns that, and each wait for the WAN earns more. So what is taken in vain is bounded by the time that programs have waited.
type takeover struct {
	volume *Volume
	// changed has an element after any of the fields below has changed.
	changed chan struct{}

	// takeoverSet.mutex guards these.
	scope placement.Scope
	// position is the path of the latest change that has waited. needsPass states that no pass has started there.
	position  []uint64
	needsPass bool
	// scopeVersion increases when scope gets other fragments, which ends the current pass.
	scopeVersion   int
	bytesPerSecond int64
	lastChange     clock.Instant
	// ahead has the fragments that were asked for, and neither declined nor changed since. aheadBytes sums their costs.
	ahead      map[uint64]aheadFragment
	aheadBytes uint64
	// arrived has the fragments whose changes have not waited. Later passes skip them.
	arrived map[uint64]bool
	// deferred has those of ahead that wait for byte credit.
	deferred      []*pb.FragmentCost
	requestCount  int
	sequence      int
	acceptedCount int
	// allowance is the number of fragments that the current pass may still ask for.
	allowance int
}

type aheadFragment struct {
	// sequence is its position in the order of the pass.
	sequence  int
	byteCount uint64
}

func newTakeover(volume *Volume) *takeover {
	return &takeover{volume: volume, changed: make(chan struct{}, 1), ahead: map[uint64]aheadFragment{}, arrived: map[uint64]bool{}}
}

func (takeover *takeover) notifyChange() {
	select {
	case takeover.changed <- struct{}{}:
	default:
	}
}

// recordUse returns the credit of id. The caller holds takeoverSet.mutex, as for recordWait.
func (takeover *takeover) recordUse(id uint64, isLocal bool, now clock.Instant) {
	if isLocal && len(takeover.arrived) < maxAheadCount {
		takeover.arrived[id] = true
	}
	takeover.lastChange = now
	takeover.removeAhead(id)
	takeover.notifyChange()
}

func (takeover *takeover) removeAhead(id uint64) {
	takeover.aheadBytes -= takeover.ahead[id].byteCount
	delete(takeover.ahead, id)
}

func (takeover *takeover) recordWait(scope placement.Scope, path []uint64, link *pb.LinkEstimate) {
	if old := takeover.scope; scope.Top != old.Top || scope.Depth != old.Depth || scope.NeedsFiles != old.NeedsFiles {
		takeover.scopeVersion++
	}
	takeover.scope, takeover.position, takeover.needsPass = scope, path, true
	takeover.bytesPerSecond, takeover.lastChange = link.BytesPerSecond, clock.Now()
	takeover.notifyChange()
}

// waitLocked releases takeoverSet.mutex until something has changed, or for a part of minPassInterval. It returns false once the work has ended.
func (takeover *takeover) waitLocked() bool {
	mutex := &takeover.volume.takeovers.mutex
	mutex.Unlock()
	select {
	case <-takeover.changed:
	case <-takeover.volume.background.Done():
	case <-time.After(minPassInterval / 4):
	}
	mutex.Lock()
	return takeover.isActive()
}

func (takeover *takeover) isActive() bool {
	return takeover.volume.background.Err() == nil && clock.Now().Sub(takeover.lastChange) <= placement.MaxWorkGap
}

// runPasses runs until the work has ended. A wait after a pass starts another one from there: a move can fail, and an owner
// that has declined a fragment may since have stopped using it.
func (takeover *takeover) runPasses() {
	set := &takeover.volume.takeovers
	set.mutex.Lock()
	defer set.mutex.Unlock()
	var pass takeoverPass
	var passStart clock.Instant
	for interval, acceptedCount := minPassInterval, 0; takeover.isActive(); {
		if takeover.acceptedCount > acceptedCount {
			interval, acceptedCount = minPassInterval, takeover.acceptedCount
		}
		// A pass that has run out of credit has taken nothing around a change that still waits.
		isStalled := pass.isFinished() || takeover.getFragmentCredit() < minStepLength
		if pass.scopeVersion != takeover.scopeVersion || takeover.needsPass && isStalled && clock.Now().Sub(passStart) >= interval {
			pass, passStart, takeover.needsPass = takeover.newPass(), clock.Now(), false
			interval, takeover.allowance = min(2*interval, maxPassInterval), initialAllowance
		}
		takeover.requestDeferred()
		if !takeover.runStep(&pass) {
			takeover.waitLocked()
		}
	}
	set.active = slices.DeleteFunc(set.active, takeover.isSame)
}

func (takeover *takeover) isSame(other *takeover) bool { return takeover == other }

func (takeover *takeover) getFragmentCredit() int {
	return min(min(takeover.scope.GetFragmentLimit(), maxAheadCount)-len(takeover.ahead), takeover.allowance)
}

func (takeover *takeover) getByteCredit() uint64 {
	limit := placement.GetStallBytes(takeover.scope.Wait, takeover.bytesPerSecond)
	return limit - min(takeover.aheadBytes, limit)
}

// runStep asks for the next fragments of pass. It returns false if it must wait for a listing or for credit. It releases takeoverSet.mutex meanwhile.
func (takeover *takeover) runStep(pass *takeoverPass) bool {
	credit := takeover.getFragmentCredit()
	if pass.isFinished() || credit < minStepLength {
		return false
	}
	if len(pass.ready) == 0 {
		takeover.volume.takeovers.mutex.Unlock()
		pass.requestListings(takeover.volume, takeover.notifyChange)
		hasTaken := pass.takeListings()
		if takeover.volume.takeovers.mutex.Lock(); !hasTaken {
			return false
		}
	}
	var ids []uint64
	for ; len(pass.ready) > 0 && len(ids) < credit; pass.ready = pass.ready[1:] {
		if _, isAhead := takeover.ahead[pass.ready[0]]; !isAhead && !takeover.arrived[pass.ready[0]] {
			takeover.sequence++
			ids, takeover.ahead[pass.ready[0]] = append(ids, pass.ready[0]), aheadFragment{sequence: takeover.sequence}
		}
	}
	takeover.allowance -= len(ids)
	// The owners know the sizes. Each fragment brings an equal share of the credit to its request.
	share := takeover.getByteCredit() / uint64(max(len(ids), minStepLength))
	takeover.startRequests(ids, func(uint64) uint64 { return share }, pass.ancestors)
	if len(ids) > 0 {
		pass.ancestors = nil
	}
	return true
}

// requestDeferred asks again for the first deferred files, as far as the byte credit covers them.
func (takeover *takeover) requestDeferred() {
	credit := takeover.getByteCredit()
	// An open request may defer an earlier file. A request for each returned file would cost more than its bytes.
	if len(takeover.deferred) == 0 || takeover.requestCount > 0 {
		return
	}
	slices.SortFunc(takeover.deferred, func(a, b *pb.FragmentCost) int {
		return cmp.Compare(takeover.ahead[a.Fragment].sequence, takeover.ahead[b.Fragment].sequence)
	})
	var ids []uint64
	costs := map[uint64]uint64{}
	for ; len(takeover.deferred) > 0 && takeover.deferred[0].ByteCount <= credit; takeover.deferred = takeover.deferred[1:] {
		file := takeover.deferred[0]
		if _, isAhead := takeover.ahead[file.Fragment]; isAhead {
			ids, costs[file.Fragment], credit = append(ids, file.Fragment), file.ByteCount, credit-file.ByteCount
		}
	}
	takeover.startRequests(ids, func(id uint64) uint64 { return costs[id] }, nil)
}

// startRequests sends ids, which are in ahead, to their shards. Each reserves getBudget bytes until its owner has answered.
func (takeover *takeover) startRequests(ids []uint64, getBudget func(id uint64) uint64, ancestors []uint64) {
	byShard := map[uint32][]uint64{}
	for _, id := range ids {
		takeover.setAheadBytes(id, getBudget(id))
		byShard[fragment.GetShard(id)] = append(byShard[fragment.GetShard(id)], id)
	}
	for shardIDs := range maps.Values(byShard) {
		for batch := range slices.Chunk(shardIDs, maxBatchSize) {
			request := &pb.Takeover{Ancestors: ancestors, TreeDepth: uint32(slices.Index(takeover.position, takeover.scope.Top) + 1)}
			for _, id := range batch {
				request.ByteBudget += getBudget(id)
			}
			takeover.requestCount++
			ancestors = nil
			go takeover.runRequest(batch, request)
		}
	}
}

// setAheadBytes reports whether id is in ahead.
func (takeover *takeover) setAheadBytes(id, byteCount uint64) bool {
	current, isAhead := takeover.ahead[id]
	if isAhead {
		takeover.aheadBytes += byteCount - current.byteCount
		takeover.ahead[id] = aheadFragment{current.sequence, byteCount}
	}
	return isAhead
}

// runRequest asks the owners of batch, and returns the credit of what does not move.
func (takeover *takeover) runRequest(batch []uint64, request *pb.Takeover) {
	result := takeover.volume.callOwners(batch, request)
	takeover.volume.takeovers.mutex.Lock()
	defer takeover.volume.takeovers.mutex.Unlock()
	isKept := map[uint64]bool{}
	for _, cost := range result.Accepted {
		isKept[cost.Fragment] = takeover.setAheadBytes(cost.Fragment, cost.ByteCount)
	}
	for _, cost := range result.Deferred {
		isKept[cost.Fragment], takeover.deferred = takeover.setAheadBytes(cost.Fragment, 0), append(takeover.deferred, cost)
	}
	for _, id := range batch {
		if !isKept[id] {
			takeover.removeAhead(id)
		}
	}
	takeover.requestCount--
	takeover.acceptedCount += len(result.Accepted)
	takeover.allowance += 2 * len(result.Accepted)
	takeover.notifyChange()
}

// callOwners sends request for ids, which are in one shard, to each of their owners. A failure only leaves fragments where they are.
func (volume *Volume) callOwners(ids []uint64, request *pb.Takeover) *pb.TakeoverResult {
	result := new(pb.TakeoverResult)
	for len(ids) > 0 {
		move := &pb.Move{Fragments: ids, DestinationSite: volume.GetSite(), Takeover: request}
		reply, err := volume.session.Call(volume.background, &pb.Message{Fragment: ids[0], Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Move{Move: move}})
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			break
		}
		result.Accepted = append(result.Accepted, reply.GetTakeover().GetAccepted()...)
		result.Deferred = append(result.Deferred, reply.GetTakeover().GetDeferred()...)
		if first := ids[0]; err != nil {
			ids = ids[1:]
		} else {
			ids = slices.DeleteFunc(reply.Fragments, func(id uint64) bool { return id == first })
		}
	}
	return result
}
