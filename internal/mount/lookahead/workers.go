package lookahead

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// With fewer than minCoreCount cores, workers would only compete with the application and the mount's readers.
	minCoreCount   = 4
	maxWorkerCount = 6
	// A worker's thread has copies of the process's descriptors, so it ends after workerLifetime.
	workerLifetime = 250 * time.Millisecond
	// Threads whose IDs are equal modulo historyCount share a history.
	historyCount = 64
)

// Mount is what the workers need of a mount.
type Mount struct {
	// UseOwnMount is fusedev.Device.UseOwnMount.
	UseOwnMount func(use func(mountPoint string) error) error
	// GetPath returns the kernel's path of a directory below the mount point.
	GetPath func(directory uint64) (path string, isKnown bool)
}

// Workers runs the predictions for one mount. It is safe for concurrent use, and needs no closing.
type Workers struct {
	mount       Mount
	predictions chan *prediction
	// runningCount is at most the capacity of predictions.
	runningCount atomic.Int32
	// predictionByThread has the current *prediction of each worker, by its thread ID.
	predictionByThread sync.Map
	histories          [historyCount]struct {
		sync.Mutex
		history
	}
}

// NewWorkers returns Workers that start at the first prediction.
func NewWorkers(mount Mount) *Workers {
	workerCount := 0
	if coreCount := runtime.GOMAXPROCS(0); coreCount >= minCoreCount {
		workerCount = min(coreCount/2, maxWorkerCount)
	}
	return &Workers{mount: mount, predictions: make(chan *prediction, workerCount)}
}

// RecordMissingName takes each lookup of thread that has failed. isCached states that the kernel keeps the result.
func (workers *Workers) RecordMissingName(thread uint32, directory uint64, name string, isCached bool) {
	names, number, isNumbered := parseName(directory, name)
	if !isNumbered {
		return
	}
	if own, isWorker := workers.predictionByThread.Load(thread); isWorker {
		if !isCached {
			own.(*prediction).cancelNames()
		}
		return
	}
	if !isCached {
		return
	}
	shared := &workers.histories[thread%historyCount]
	shared.Lock()
	predicted := shared.recordMissingName(names, number)
	shared.Unlock()
	if predicted != nil {
		workers.startPrediction(predicted)
	}
}

func (workers *Workers) startPrediction(predicted *prediction) {
	for range cap(workers.predictions) {
		select {
		case workers.predictions <- predicted:
		default:
		}
		if int(workers.runningCount.Add(1)) > cap(workers.predictions) {
			workers.runningCount.Add(-1)
			continue
		}
		go func() {
			defer workers.runningCount.Add(-1)
			_ = workers.mount.UseOwnMount(workers.runWorker) // The application looks the names up by itself.
		}()
	}
}

func (workers *Workers) runWorker(mountPoint string) error {
	thread := uint32(unix.Gettid())
	defer workers.predictionByThread.Delete(thread)
	for end := time.After(workerLifetime); ; {
		select {
		case predicted := <-workers.predictions:
			workers.predictionByThread.Store(thread, predicted)
			workers.lookUpNames(mountPoint, predicted)
		case <-end:
			return nil
		}
	}
}

func (workers *Workers) lookUpNames(mountPoint string, predicted *prediction) {
	path, isKnown := workers.mount.GetPath(predicted.directory)
	name, isLeft := predicted.takeName()
	if !isKnown || !isLeft {
		return
	}
	// An outdated path must not lead out of the mount.
	root, err := unix.Open(mountPoint, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(root) //nolint:errcheck // An O_PATH descriptor has nothing to flush.
	directory, err := unix.Openat2(root, path, &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	})
	if err != nil {
		return
	}
	defer unix.Close(directory) //nolint:errcheck // The same.
	for ; isLeft; name, isLeft = predicted.takeName() {
		var status unix.Statx_t
		if err := unix.Statx(directory, name, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, 0, &status); !errors.Is(err, unix.ENOENT) {
			predicted.cancelNames()
		}
	}
}
