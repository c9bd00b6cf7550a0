package prefetch

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// One Load has at most maxLoadCount fragments, and is expected to bring at most maxLoadBytes.
	maxLoadCount = 256
	maxLoadBytes = 256 << 10
	// maxListedBytes bounds the files that the directories of one Load may bring. A shard serves it without a pause.
	maxListedBytes = 512 << 10
	// maxRangeBytes limits one request for the bytes of a file.
	maxRangeBytes = 2 << 20
	// maxRequestCount bounds the requests in flight.
	maxRequestCount = 1024
	// The cost of a fragment besides its bytes: the time of the nodes, expressed in bytes of a link.
	fileCost      = 2 << 10
	directoryCost = 16 << 10
	entryBytes    = 48
)

// request is a Load, the ranges of a file, a request for a working set, or the scan of a file for references.
type request struct {
	load   *pb.Load
	file   *pb.Inode
	ranges []Range
	// These are those of RangeLoad.
	isForMount, isExact, isBulk bool
	queuePosition               int64
	directory                   uint64
	workingSet                  *pb.StoredWorkingSet
	scanned                     *pb.Inode

	budget *account
	class  pb.Class
	// isReplayed is false for a guess.
	isReplayed bool
	// byteCount is what the request is expected to bring.
	byteCount int64
	// callbacks run at its end, with the share of byteCount that crossed the WAN.
	callbacks []func(wanShare float64)
	// isFinished states that they have begun to run.
	isFinished bool

	// These are the result.
	wanBytes   int64
	answer     *pb.StoredWorkingSet
	references []reference
	err        error
}

// loadOptions are the fields of a Load besides its fragments, and where it is charged.
type loadOptions struct {
	budget                                               *account
	class                                                pb.Class
	maxContent, maxEntries, listedFileBytes, pushedBytes uint32
	avoidsWAN, isReplayed                                bool
}

type batchKey struct {
	loadOptions
	shard uint32
}

// round collects the requests of one call of planRequests.
type round struct {
	requests []*request
	batches  map[batchKey]*request
	// inFlightCount also counts the requests of earlier rounds.
	inFlightCount int
}

func (current *round) addRequest(added *request) {
	current.requests = append(current.requests, added)
	current.inFlightCount++
}

func (added *request) addBytes(byteCount int64, callback func(wanShare float64)) {
	added.byteCount, added.callbacks = added.byteCount+byteCount, append(added.callbacks, callback)
	*added.budget.getInFlightBytes(added.class) += byteCount
}

func (added *request) isFull() bool {
	fragmentCount := len(added.load.Fragments)
	return fragmentCount == maxLoadCount || added.byteCount >= maxLoadBytes || fragmentCount*int(added.load.ListedFileBytes) >= maxListedBytes
}

// loadFragment adds id to a Load, and returns that.
func (current *round) loadFragment(id uint64, options loadOptions, byteCount int64, callback func(wanShare float64)) *request {
	key := batchKey{options, fragment.GetShard(id)}
	batch := current.batches[key]
	if batch == nil || batch.isFull() {
		batch = &request{budget: options.budget, class: options.class, isReplayed: options.isReplayed, load: &pb.Load{
			MaxContent: options.maxContent, MaxEntries: options.maxEntries, ListedFileBytes: options.listedFileBytes,
			PushedBytes: options.pushedBytes, AvoidsWan: options.avoidsWAN,
		}}
		if current.batches == nil {
			current.batches = map[batchKey]*request{}
		}
		current.batches[key] = batch
		current.addRequest(batch)
	}
	batch.load.Fragments = append(batch.load.Fragments, id)
	batch.addBytes(byteCount, callback)
	return batch
}

// loadRanges requests ranges of file, which have byteCount bytes.
func (current *round) loadRanges(added *request, byteCount int64, callback func(wanShare float64)) {
	added.addBytes(byteCount, callback)
	current.addRequest(added)
}

// finishRequest runs the callbacks of done, whose result is set.
func (current *round) finishRequest(done *request) {
	current.inFlightCount--
	done.isFinished = true
	if done.budget != nil {
		*done.budget.getInFlightBytes(done.class) -= done.byteCount
	}
	for _, callback := range done.callbacks {
		callback(float64(done.wanBytes) / float64(max(done.byteCount, 1)))
	}
}

// takeRequests ends a round.
func (current *round) takeRequests() []*request {
	requests := current.requests
	current.requests = nil
	clear(current.batches)
	return requests
}
