package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// An fsync waits for all bytes of its file, so small, large and background puts use separate lanes.
// The kernel serialises buffered writes to one file, so large and background puts use several.
const (
	maxSmallLength      = 512 << 10
	smallLaneCount      = 1
	largeLaneCount      = 8
	backgroundLaneCount = 3
)

// writebackChunkLength is the unit in which the disk starts on a record while the rest is being copied.
const writebackChunkLength = 2 << 20

type laneSet struct {
	small, large, background []*lane
}

func newLaneSet(store *Store, disk *disk) laneSet {
	makeLanes := func(count int) []*lane {
		lanes := make([]*lane, count)
		for index := range lanes {
			lanes[index] = &lane{store: store, disk: disk, flushToken: make(chan struct{}, 1)}
		}
		return lanes
	}
	return laneSet{makeLanes(smallLaneCount), makeLanes(largeLaneCount), makeLanes(backgroundLaneCount)}
}

// selectLane returns the least loaded lane for a put.
func (set laneSet) selectLane(length int, isBackground bool) *lane {
	lanes := set.small
	if isBackground {
		lanes = set.background
	} else if length > maxSmallLength {
		lanes = set.large
	}
	return slices.MinFunc(lanes, func(a, b *lane) int { return int(a.putCount.Load() - b.putCount.Load()) })
}

func (set laneSet) sealAll() error {
	var err error
	for _, lane := range slices.Concat(set.small, set.large, set.background) {
		lane.appendMutex.Lock()
		err = errors.Join(err, lane.sealLocked())
		lane.appendMutex.Unlock()
	}
	return err
}

// lane appends records to one open segment at a time and fsyncs them in groups. Appends continue
// during an fsync and form the next group. The lock order is appendMutex, flushToken, groupMutex.
type lane struct {
	store    *Store
	disk     *disk
	putCount atomic.Int32

	// appendMutex guards file, segment, key and length. file is nil if no segment is open.
	appendMutex sync.Mutex
	file        vfs.File
	segment     uint64
	key         uint64
	length      int64

	// flushToken is held while a group is fsynced and indexed, so groups are indexed in file order.
	flushToken chan struct{}
	// flushErr is the first failure of a flush. It is guarded by flushToken.
	flushErr error

	groupMutex sync.Mutex
	// nextGroup holds the written records whose fsync has not started, or is nil.
	nextGroup *commitGroup
}

type commitGroup struct {
	file     vfs.File
	replicas []*pb.ExtentReplica
	// uncached has the records that leave the page cache after the fsync.
	uncached []ByteRange
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// putRecord returns once the record is durable and indexed.
func (lane *lane) putRecord(claim *pb.ExtentClaim, run block.Run, isCached bool) error {
	lane.putCount.Add(1)
	defer lane.putCount.Add(-1)
	group, err := lane.appendRecord(&pb.ExtentReplica{Claim: claim, Checksums: run.Checksums}, run.Data, isCached)
	if err != nil {
		return err
	}
	select {
	case <-group.done:
	case lane.flushToken <- struct{}{}:
		select {
		case <-group.done:
		default:
			lane.flushNextGroup()
		}
		<-lane.flushToken
	}
	return group.err
}

func (lane *lane) appendRecord(replica *pb.ExtentReplica, data []byte, isCached bool) (group *commitGroup, err error) {
	lane.appendMutex.Lock()
	defer lane.appendMutex.Unlock()
	if err := lane.disk.getFailure(); err != nil {
		return nil, err
	}
	if lane.length >= lane.store.config.SegmentBytes {
		if err := lane.sealLocked(); err != nil {
			return nil, err
		}
	}
	if lane.file == nil {
		lane.key = rand.Uint64() | 1
		if lane.segment, lane.file, err = lane.store.createSegment(lane.disk, lane.key); err != nil {
			return nil, err
		}
	}
	header, err := encodeHeader(&pb.ExtentRecordHeader{Claim: replica.Claim, Checksums: replica.Checksums, SegmentKey: lane.key})
	if err != nil {
		return nil, err
	}
	if err := lane.disk.runCall(func() error { return lane.writeRecordLocked(header, data) }); err != nil {
		// A shorter record over the partial one would leave user data where replay expects a header.
		return nil, errors.Join(err, lane.sealLocked())
	}
	replica.Segment, replica.RecordOffset, replica.HeaderLength = lane.segment, lane.length, uint32(len(header))
	lane.length += getRecordLength(replica)

	lane.groupMutex.Lock()
	defer lane.groupMutex.Unlock()
	if lane.nextGroup == nil {
		lane.nextGroup = &commitGroup{file: lane.file, done: make(chan struct{})}
	}
	lane.nextGroup.replicas = append(lane.nextGroup.replicas, replica)
	if !isCached {
		lane.nextGroup.uncached = append(lane.nextGroup.uncached, ByteRange{replica.RecordOffset, getRecordLength(replica)})
	}
	return lane.nextGroup, nil
}

// writeRecordLocked writes at the end of the segment. It requires appendMutex.
func (lane *lane) writeRecordLocked(header, data []byte) error {
	if _, err := lane.file.WriteAt(header, lane.length); err != nil {
		return err
	}
	offset := lane.length + int64(len(header))
	for int64(len(data)) > writebackChunkLength {
		// Chunks end at page boundaries, so no page is written back twice.
		chunk := ByteRange{offset, writebackChunkLength - offset%writebackChunkLength}
		if _, err := lane.file.WriteAt(data[:chunk.Length], offset); err != nil {
			return err
		}
		if err := lane.store.config.FileSystem.StartWriteback(lane.file, chunk); err != nil {
			return err
		}
		data, offset = data[chunk.Length:], offset+chunk.Length
	}
	_, err := lane.file.WriteAt(data, offset)
	return err
}

// flushNextGroup requires flushToken.
func (lane *lane) flushNextGroup() {
	lane.groupMutex.Lock()
	group := lane.nextGroup
	lane.nextGroup = nil
	lane.groupMutex.Unlock()
	if group == nil {
		return
	}
	// After a failed fsync the kernel may have dropped the pages, and a later fsync would succeed.
	if lane.flushErr == nil {
		err := lane.disk.runCall(group.file.SyncData)
		if err == nil {
			err = lane.store.indexRecords(lane.disk, group.replicas)
		}
		if err != nil {
			lane.flushErr = fmt.Errorf("commit to segment %q: %w", lane.store.getSegmentPath(group.replicas[0].Segment), err)
			if lane.disk.isInternal {
				lane.store.config.OnFatalError(lane.flushErr)
			} else {
				lane.store.failDisk(lane.disk, lane.flushErr)
			}
		}
	}
	group.err = lane.flushErr
	close(group.done)
	for _, record := range group.uncached {
		lane.store.config.FileSystem.DropCachedPages(group.file, record)
	}
}

// sealLocked flushes and closes the open segment, if any. It requires appendMutex.
func (lane *lane) sealLocked() error {
	if lane.file == nil {
		return nil
	}
	lane.flushToken <- struct{}{}
	defer func() { <-lane.flushToken }()
	lane.flushNextGroup()
	err := errors.Join(lane.flushErr, lane.file.Close(), lane.disk.getFailure())
	if err == nil {
		err = lane.store.sealSegment(lane.segment, lane.length)
	}
	lane.file, lane.length = nil, 0
	return err
}
