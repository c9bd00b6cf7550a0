package wal

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

func requireNoError(test testing.TB, err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

func buildBatch(generation uint64, size int) core.Batch {
	entry := &pb.RaftEntry{Term: 1, Data: bytes.Repeat([]byte{byte(generation)}, size)}
	return core.Batch{
		Node:    &pb.RaftNodeRecord{Generation: generation},
		Records: []*pb.RaftLogRecord{{Group: 1}, {Group: 2, FirstIndex: generation, Entries: []*pb.RaftEntry{entry}}},
	}
}

// testLog remembers the position of each batch, by generation.
type testLog struct {
	*Log
	test       testing.TB
	path       string
	generation uint64
	placements map[uint64]core.Placement
}

func createLog(test testing.TB) *testLog {
	log := &testLog{test: test, path: filepath.Join(test.TempDir(), "log"), placements: make(map[uint64]core.Placement)}
	requireNoError(test, log.openLog())
	return log
}

// openLog checks that each replayed batch has the data and the position that it was written with.
func (log *testLog) openLog() (err error) {
	log.generation = 0
	log.Log, err = Open(log.path, slog.Default(), nil, func(batch core.Batch, placement core.Placement) {
		log.generation = batch.Node.Generation
		data := batch.Records[1].Entries[0].Data
		if bytes.Count(data, []byte{byte(log.generation)}) != len(data) || !slices.Equal(placement.Records, log.placements[log.generation].Records) {
			log.test.Errorf("generation %d is replayed with other data or locations", log.generation)
		}
	})
	return err
}

func (log *testLog) appendBatches(count, size int) {
	for range count {
		log.generation++
		result := make(chan core.Placement)
		log.Append(buildBatch(log.generation, size), func(placement core.Placement) { result <- placement })
		log.placements[log.generation] = <-result
	}
}

func (log *testLog) requireGeneration(expected uint64) {
	log.test.Helper()
	requireNoError(log.test, log.openLog())
	if log.generation != expected {
		log.test.Fatalf("the last replayed generation is %d, expected %d", log.generation, expected)
	}
}

func (log *testLog) getSegmentPath(generation uint64) string {
	return log.getPath(log.findSegment(log.placements[generation].Segment).getName())
}

// flipByte changes the byte at offset from the start of the frame of generation.
func (log *testLog) flipByte(generation uint64, offset int) {
	path := log.getSegmentPath(generation)
	data, err := os.ReadFile(path)
	requireNoError(log.test, err)
	data[int(log.placements[generation].Records[0].Offset)/blockSize*blockSize+offset] ^= 1
	requireNoError(log.test, os.WriteFile(path, data, 0o600))
}

func (log *testLog) readGeneration(generation uint64) error {
	result := make(chan error)
	log.Read(log.placements[generation].Records, func(records []*pb.RaftLogRecord, err error) {
		if err == nil && records[1].FirstIndex != generation {
			log.test.Errorf("a read of generation %d returned generation %d", generation, records[1].FirstIndex)
		}
		result <- err
	})
	return <-result
}

var damagedOffsets = []int{0, 12, frameHeaderSize + 1, 2 * blockSize}

func TestTornTailIsDiscarded(t *testing.T) {
	for _, offset := range damagedOffsets {
		log := createLog(t)
		log.appendBatches(3, 3*blockSize)
		requireNoError(t, log.Close())
		log.flipByte(3, offset)
		log.requireGeneration(2)
		log.appendBatches(2, 10)
		requireNoError(t, log.Close())
		log.requireGeneration(4)
		requireNoError(t, log.Close())
	}
}

func TestDamageBeforeTailIsDetected(t *testing.T) {
	// Generation 2 is the last frame of the first segment.
	for generation := uint64(1); generation <= 3; generation++ {
		for _, offset := range damagedOffsets {
			log := createLog(t)
			log.appendBatches(4, minSegmentSize/2)
			requireNoError(t, log.Close())
			log.flipByte(generation, offset)
			if err := log.openLog(); !errors.Is(err, diskio.ErrDamaged) {
				t.Fatalf("damage at offset %d of generation %d gave error %v, expected diskio.ErrDamaged", offset, generation, err)
			}
		}
	}
}

func TestMissingSegmentIsDetected(t *testing.T) {
	log := createLog(t)
	log.appendBatches(3, maxSegmentSize)
	requireNoError(t, log.Close())
	requireNoError(t, os.Remove(log.getSegmentPath(2)))
	if err := log.openLog(); !errors.Is(err, diskio.ErrDamaged) {
		t.Fatalf("error is %v, expected diskio.ErrDamaged", err)
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	source, data := &segment{number: 1, salt: 7}, make([]byte, blockSize)
	encodeFrameHeader(data, frameHeader{version: formatVersion + 1}, source.salt)
	if err := new(frameReader).readSegment(source, data); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("error is %v, expected one about the format version", err)
	}
}

func TestReadVerifiesRecords(t *testing.T) {
	log := createLog(t)
	defer log.Close()
	log.appendBatches(2, 3*blockSize)
	log.flipByte(1, blockSize)
	requireNoError(t, log.readGeneration(2))
	if err := log.readGeneration(1); !errors.Is(err, errChecksum) {
		t.Fatalf("error is %v, expected a checksum mismatch", err)
	}
}

func TestReusedSegmentHidesOldFrames(t *testing.T) {
	log := createLog(t)
	log.appendBatches(6, maxSegmentSize/2)
	log.Release(log.placements[6].Segment)
	requireNoError(t, log.Close())
	log.requireGeneration(6)
	if log.readGeneration(1) == nil {
		t.Error("a released record is readable")
	}
	spareCount := len(log.sparePaths)
	if spareCount == 0 {
		t.Fatal("no released segment was kept for reuse")
	}
	for range spareCount {
		log.appendBatches(1, maxSegmentSize)
		log.appendBatches(1, 10)
		generation := log.generation
		requireNoError(t, log.Close())
		log.requireGeneration(generation)
	}
	requireNoError(t, log.Close())
}

// FuzzReadSegment signs the first header, so that the input reaches the record decoder.
func FuzzReadSegment(f *testing.F) {
	source := &segment{number: 1, salt: 7}
	frame, _ := encodeFrame(nil, buildBatch(1, 10), source, 0)
	header, _ := decodeFrameHeader(frame, source.salt)
	f.Add(frame[frameHeaderSize:frameHeaderSize+header.bodyLength], header.bodyLength, header.bodyChecksum)
	f.Fuzz(func(t *testing.T, body []byte, bodyLength uint32, bodyChecksum uint64) {
		data := append(make([]byte, frameHeaderSize), body...)
		encodeFrameHeader(data, frameHeader{formatVersion, bodyLength, 1, bodyChecksum}, source.salt)
		reader := frameReader{replay: func(batch core.Batch, placement core.Placement) {
			if batch.Node.Generation != 1 || len(batch.Records) != 2 || len(placement.Records) != 2 {
				t.Errorf("a changed frame was replayed as %v", batch)
			}
		}}
		requireNoError(t, reader.readSegment(source, data))
	})
}

// BenchmarkAppend releases segments as a node does.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{200, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			log := createLog(b)
			defer log.Close()
			b.SetBytes(int64(size))
			for releasedSegment := uint64(0); b.Loop(); {
				log.appendBatches(1, size)
				if current := log.placements[log.generation].Segment; current >= releasedSegment+8 {
					releasedSegment = current
					log.Release(current)
				}
			}
		})
	}
}
