package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/base/simhook"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

const (
	// Segments grow from minSegmentSize, so that a new node starts quickly and an idle one stays small.
	minSegmentSize = 1 << 20
	maxSegmentSize = core.SegmentSize
	// maxSpareCount covers the segments that one trim of the log releases.
	maxSpareCount = 10

	segmentNameFormat = "%016x-%016x.log" // number, salt
	spareSuffix       = ".spare"
)

// segment is a file of frames. It gets a new number and salt each time it is reused.
type segment struct {
	number, salt uint64
}

func (source *segment) getName() string {
	return fmt.Sprintf(segmentNameFormat, source.number, source.salt)
}

func (log *Log) getPath(name string) string { return filepath.Join(log.directory.Name(), name) }

func (log *Log) drawSparePath() string {
	return log.getPath(fmt.Sprintf("%016x%s", rand.Uint64(), spareSuffix))
}

// startSegment makes a spare file, or else an empty one, the active segment.
func (log *Log) startSegment() error {
	log.mutex.Lock()
	next := &segment{number: 1, salt: rand.Uint64()}
	if count := len(log.segments); count > 0 {
		next.number = log.segments[count-1].number + 1
	}
	log.segments = append(log.segments, next)
	sparePath := ""
	if len(log.sparePaths) > 0 {
		sparePath, log.sparePaths = log.sparePaths[0], log.sparePaths[1:]
	}
	log.mutex.Unlock()

	if sparePath != "" {
		if err := os.Rename(sparePath, log.getPath(next.getName())); err != nil {
			return err
		}
	}
	if err := log.activateSegment(next, 0); err != nil {
		return err
	}
	return log.directory.Sync()
}

// activateSegment directs the next write to offset of target.
func (log *Log) activateSegment(target *segment, offset int64) error {
	if log.active.file != nil {
		if err := log.active.file.Close(); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(log.getPath(target.getName()), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	log.active = activeSegment{segment: target, file: file, offset: offset, capacity: maxSegmentSize}
	info, err := file.Stat()
	if err == nil && info.Size() >= minSegmentSize {
		log.active.capacity = info.Size()
	}
	return err
}

// requestSpare starts to prepare the next segment when the active one is half full.
func (log *Log) requestSpare() {
	active := &log.active
	if active.hasRequestedSpare || active.offset < active.capacity/2 {
		return
	}
	active.hasRequestedSpare = true
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.sparePaths) > 0 || log.isCreatingSpare {
		return
	}
	log.isCreatingSpare = true
	size := min(2*active.capacity, maxSegmentSize)
	log.tasks.Go(func() {
		if err := log.createSpare(size); err != nil {
			log.logger.Warn("cannot prepare a log segment; commits will be slower", "error", err)
		}
	})
}

// createSpare writes a file of zeros. Overwriting it later changes no file system metadata, so
// fdatasync has only the data to write.
func (log *Log) createSpare(size int64) error {
	path := log.drawSparePath()
	err := writeZeros(path, size)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.isCreatingSpare = false
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	log.sparePaths = append(log.sparePaths, path)
	return nil
}

func writeZeros(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	zeros := make([]byte, minSegmentSize)
	for offset := int64(0); offset < size; offset += minSegmentSize {
		if _, err := file.Write(zeros); err != nil {
			return err
		}
		// Syncing in small steps keeps the device's queue short for concurrent commits.
		if err := syncData(file); err != nil {
			return err
		}
	}
	return nil
}

func syncData(file *os.File) error {
	time.Sleep(simhook.SyncDelay.GetValue())
	for {
		if err := unix.Fdatasync(int(file.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError(fmt.Sprintf("fdatasync %q", file.Name()), err)
		}
	}
}

// Release implements core.Log.
func (log *Log) Release(number uint64) {
	log.tasks.Go(func() {
		log.releaseMutex.Lock()
		defer log.releaseMutex.Unlock()
		for oldest := log.takeSegmentBelow(number); oldest != nil; oldest = log.takeSegmentBelow(number) {
			if err := log.recycleSegment(oldest); err != nil {
				diskio.ExitProcess(log.logger, log.onFailure.CheckWrite(fmt.Errorf("release a segment of the Raft log: %w", err)))
			}
		}
	})
}

func (log *Log) takeSegmentBelow(number uint64) *segment {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	oldest := log.segments[0]
	if oldest.number >= number {
		return nil
	}
	log.segments = slices.Delete(log.segments, 0, 1)
	return oldest
}

// recycleSegment turns the oldest segment into a spare, or deletes it. Each is made durable before
// the next, so a crash leaves no gap among the segments.
func (log *Log) recycleSegment(oldest *segment) error {
	path := log.drawSparePath()
	if err := os.Rename(log.getPath(oldest.getName()), path); err != nil {
		return err
	}
	if err := log.directory.Sync(); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	log.mutex.Lock()
	isKept := len(log.sparePaths) < maxSpareCount && info.Size() >= maxSegmentSize && info.Size() <= 2*maxSegmentSize
	if isKept {
		log.sparePaths = append(log.sparePaths, path)
	}
	log.mutex.Unlock()
	if isKept {
		return nil
	}
	return os.Remove(path)
}
