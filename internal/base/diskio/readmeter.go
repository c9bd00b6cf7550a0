package diskio

import (
	"container/list"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// ReadMeter times the disk reads of a node. It is safe for concurrent use, and nil measures nothing.
type ReadMeter struct {
	mutex sync.Mutex
	// startTimes has a clock.Instant for each read in progress, the oldest first.
	startTimes list.List
	// longestDuration is that of the reads that have ended since TakeDelay.
	longestDuration time.Duration
}

// StartRead returns the function to call when the read has ended.
func (meter *ReadMeter) StartRead() (finish func()) {
	if meter == nil {
		return func() {}
	}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	element := meter.startTimes.PushBack(clock.Now())
	return func() {
		meter.mutex.Lock()
		defer meter.mutex.Unlock()
		meter.longestDuration = max(meter.longestDuration, clock.Now().Sub(meter.startTimes.Remove(element).(clock.Instant)))
	}
}

// TakeDelay returns the longest duration of a read that is in progress or has ended since the last call.
func (meter *ReadMeter) TakeDelay() (delay time.Duration) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	delay, meter.longestDuration = meter.longestDuration, 0
	if oldest := meter.startTimes.Front(); oldest != nil {
		delay = max(delay, clock.Now().Sub(oldest.Value.(clock.Instant)))
	}
	return delay
}

// WrapFileSystem returns files with each Open, and each ReadAt of its result, measured.
func (meter *ReadMeter) WrapFileSystem(files vfs.FS) vfs.FS { return &meteredFileSystem{files, meter} }

type meteredFileSystem struct {
	vfs.FS
	meter *ReadMeter
}

func (files *meteredFileSystem) Unwrap() vfs.FS { return files.FS }

func (files *meteredFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer files.meter.StartRead()()
	file, err := files.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return meteredFile{file, files.meter}, nil
}

type meteredFile struct {
	vfs.File
	meter *ReadMeter
}

func (file meteredFile) ReadAt(data []byte, offset int64) (int, error) {
	defer file.meter.StartRead()()
	return file.File.ReadAt(data, offset)
}
