// Package wal is the write-ahead log that all Raft groups of a node share.
//
// The log is a directory of consecutively numbered segment files, which are prewritten and reused.
// Each batch is one frame, written with one pwrite and one fdatasync.
//
// Invariants:
//   - A frame is written only after the previous one is durable, and generations are consecutive. So
//     only the last frame can be torn, and a valid frame after an invalid one proves corruption.
//   - A failed write or sync stops the process: the kernel may have dropped the dirty pages, so a
//     later successful sync would prove nothing. Recovery therefore writes the last frame again.
//
// journal/raft-log.md has the measurements behind the layout.
package wal

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

// maxKeptBufferSize limits the frame buffer that is kept between writes.
const maxKeptBufferSize = 4 << 20

// Log implements core.Log.
type Log struct {
	directory *os.File
	logger    *slog.Logger
	onFailure diskio.FailureHandler
	requests  chan appendRequest
	tasks     sync.WaitGroup

	// Only the writing goroutine uses these.
	active activeSegment
	buffer []byte

	releaseMutex sync.Mutex // serializes releases; taken before mutex

	mutex           sync.Mutex
	segments        []*segment // oldest first; the last is active
	sparePaths      []string
	isCreatingSpare bool
}

type activeSegment struct {
	*segment
	file   *os.File
	offset int64
	// capacity is the offset from which no frame starts. The last frame may extend the file.
	capacity          int64
	hasRequestedSpare bool
}

type appendRequest struct {
	batch core.Batch
	done  func(core.Placement)
}

// Open opens or creates the log in directory, whose parent must exist. It passes each stored batch
// to replay, oldest first; the entries' data is valid only during the call. The caller must keep
// other processes out of directory.
func Open(directory string, logger *slog.Logger, onFailure diskio.FailureHandler, replay func(core.Batch, core.Placement)) (*Log, error) {
	log := &Log{logger: logger, onFailure: onFailure, requests: make(chan appendRequest, 1)}
	if err := log.recoverDirectory(directory, replay); err != nil {
		_ = log.closeFiles() // err is the cause
		return nil, fmt.Errorf("open Raft log %q: %w", directory, err)
	}
	log.tasks.Go(log.runWriter)
	return log, nil
}

// Close waits for the calls in flight. No call may follow it.
func (log *Log) Close() error {
	close(log.requests)
	log.tasks.Wait()
	return log.closeFiles()
}

func (log *Log) closeFiles() error {
	return errors.Join(log.active.file.Close(), log.directory.Close())
}

// Append implements core.Log.
func (log *Log) Append(batch core.Batch, done func(core.Placement)) {
	log.requests <- appendRequest{batch, done}
}

func (log *Log) runWriter() {
	for request := range log.requests {
		placement, err := log.writeBatch(request.batch)
		if err != nil {
			diskio.ExitProcess(log.logger, log.onFailure.CheckWrite(fmt.Errorf("write the Raft log: %w", err)))
		}
		request.done(placement)
	}
}

func (log *Log) writeBatch(batch core.Batch) (core.Placement, error) {
	active := &log.active
	if active.offset >= active.capacity {
		if err := log.startSegment(); err != nil {
			return core.Placement{}, err
		}
	}
	frame, placement := encodeFrame(log.buffer, batch, active.segment, active.offset)
	if cap(frame) <= maxKeptBufferSize {
		log.buffer = frame
	}
	if _, err := active.file.WriteAt(frame, active.offset); err != nil {
		return placement, err
	}
	active.offset += int64(len(frame))
	log.requestSpare()
	return placement, syncData(active.file)
}

// Read implements core.Log.
func (log *Log) Read(locations []core.Location, done func([]*pb.RaftLogRecord, error)) {
	log.tasks.Go(func() {
		records := make([]*pb.RaftLogRecord, len(locations))
		for index, location := range locations {
			var err error
			if records[index], err = log.readRecord(location); err != nil {
				done(nil, fmt.Errorf("read offset %d of Raft log segment %d: %w", location.Offset, location.Segment, err))
				return
			}
		}
		done(records, nil)
	})
}

func (log *Log) readRecord(location core.Location) (*pb.RaftLogRecord, error) {
	source := log.findSegment(location.Segment)
	if source == nil {
		return nil, errors.New("the segment has been released")
	}
	file, err := os.Open(log.getPath(source.getName()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, location.Length)
	if _, err := file.ReadAt(data, int64(location.Offset)); err != nil {
		return nil, err
	}
	record, err := cutRecord(data, source.salt)
	if err != nil {
		return nil, err
	}
	return decodeReplicaRecord(record)
}

func (log *Log) findSegment(number uint64) *segment {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if index := number - log.segments[0].number; index < uint64(len(log.segments)) {
		return log.segments[index]
	}
	return nil
}
