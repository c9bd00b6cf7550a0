package lookahead

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

const (
	// maxRecordedCount bounds the directories whose missing names are recorded, and maxQueuedCount those that wait for a worker.
	maxRecordedCount = 1 << 13
	maxQueuedCount   = 1 << 13
)

// nameRecorder has the missing names of the directories in which lookups have failed last. The zero value is empty.
type nameRecorder struct {
	mutex       sync.Mutex
	directories *simplelru.LRU[uint64, *[]workingset.NameBlock]
}

func (recorder *nameRecorder) recordName(directory uint64, series workingset.Series, number int) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if recorder.directories == nil {
		recorder.directories, _ = simplelru.NewLRU[uint64, *[]workingset.NameBlock](maxRecordedCount, nil) // It fails only for a size below 1.
	}
	blocks, isRecorded := recorder.directories.Get(directory)
	if !isRecorded {
		blocks = new([]workingset.NameBlock)
		recorder.directories.Add(directory, blocks)
	}
	*blocks = workingset.AddName(*blocks, series, number)
}

// ListMissingNames returns the names that RecordMissingName has got for directory. Those of a replay are among them,
// because the application's own lookups of those do not reach the mount.
func (workers *Workers) ListMissingNames(directory uint64) []workingset.NameBlock {
	recorder := &workers.recorder
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if recorder.directories == nil {
		return nil
	}
	if blocks, isRecorded := recorder.directories.Peek(directory); isRecorded {
		return slices.Clone(*blocks)
	}
	return nil
}

// LookUpNames has a worker look up names in directory, which is at directoryPath, after those of earlier calls. It never blocks.
func (workers *Workers) LookUpNames(directory uint64, directoryPath string, names []workingset.NameBlock) {
	if len(workers.replays) == 0 {
		workers.retryCount.Store(0)
	}
	select {
	case workers.replays <- &replayedDirectory{id: directory, path: directoryPath, blocks: names}:
		workers.startWorker()
	default:
	}
}

// replayedDirectory is the task of one worker.
type replayedDirectory struct {
	id     uint64
	path   string
	blocks []workingset.NameBlock
}

// isOvertaken reports whether the application has looked up all names of replayed by itself, on a saturated machine. Their
// replay would start when the application exits, and make umount fail with EBUSY.
func (workers *Workers) isOvertaken(replayed *replayedDirectory) bool {
	if workers.retryCount.Load() == 0 {
		return false
	}
	recorded := workers.ListMissingNames(replayed.id)
	return !slices.ContainsFunc(replayed.blocks, func(block workingset.NameBlock) bool {
		return block.Numbers&^workingset.GetNumbers(recorded, block) != 0
	})
}

// iterateNames ends at the first name that exists now, or that the kernel does not keep.
func (replayed *replayedDirectory) iterateNames(isMissing func(name string) bool) {
	for _, name := range workingset.ListNames(replayed.blocks) {
		if !isMissing(name) {
			return
		}
	}
}
