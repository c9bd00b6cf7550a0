package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
)

// BlockSize is the unit of all offsets and lengths. It is less than a page, so that calls also
// begin and end within pages.
const BlockSize = 512

const (
	// StampHole is the stamp of blocks of zero bytes.
	StampHole ID = 0
	// StampCorrupt is the stamp of blocks that no operation wrote, and of an incomplete last block.
	StampCorrupt ID = math.MaxUint64
)

// Run is consecutive blocks of one write.
type Run struct {
	Stamp ID `json:"stamp"`
	// Index is the position of the first block within its write. It is 0 in a hole.
	Index int64 `json:"index,omitempty"`
	Count int64 `json:"count"`
}

func (r Run) String() string {
	switch r.Stamp {
	case StampHole:
		return fmt.Sprintf("hole+%d", r.Count)
	case StampCorrupt:
		return fmt.Sprintf("corrupt+%d", r.Count)
	}
	return fmt.Sprintf("%s:%d+%d", r.Stamp, r.Index, r.Count)
}

// Runs describes content. No run is empty or continues its predecessor, so equal content has equal Runs.
type Runs []Run

// CountBlocks returns the length of the content.
func (runs Runs) CountBlocks() (count int64) {
	for _, run := range runs {
		count += run.Count
	}
	return count
}

// GetFirstStamp returns the stamp of the first block, or StampHole if there is none.
func (runs Runs) GetFirstStamp() ID {
	if len(runs) == 0 {
		return StampHole
	}
	return runs[0].Stamp
}

// AppendRuns adds content to the end. Like append, it may modify the receiver's array.
func (runs Runs) AppendRuns(added ...Run) Runs {
	for _, run := range added {
		if run.Count <= 0 {
			continue
		}
		if run.Stamp == StampHole || run.Stamp == StampCorrupt {
			run.Index = 0
		}
		last := len(runs) - 1
		if last >= 0 && runs[last].Stamp == run.Stamp &&
			(run.Stamp == StampHole || run.Stamp == StampCorrupt || runs[last].Index+runs[last].Count == run.Index) {
			runs[last].Count += run.Count
		} else {
			runs = append(runs, run)
		}
	}
	return runs
}

// CopyRange returns the blocks from start up to end, or up to the end of the content.
func (runs Runs) CopyRange(start, end int64) (result Runs) {
	var offset int64
	for _, run := range runs {
		if offset >= end {
			break
		}
		first := max(start, offset)
		result = result.AppendRuns(Run{run.Stamp, run.Index + first - offset, min(end, offset+run.Count) - first})
		offset += run.Count
	}
	return result
}

// FillBlocks fills buffer with the blocks of the write stamp, beginning with its block firstIndex.
func FillBlocks(buffer []byte, stamp ID, firstIndex int64) {
	for index := firstIndex; len(buffer) > 0; index, buffer = index+1, buffer[BlockSize:] {
		binary.LittleEndian.PutUint64(buffer, uint64(stamp))
		binary.LittleEndian.PutUint64(buffer[8:], uint64(index))
		word := uint64(stamp)*0x9e3779b97f4a7c15 + uint64(index)
		for offset := 16; offset < BlockSize; offset += 8 {
			word = word*6364136223846793005 + 1442695040888963407
			binary.LittleEndian.PutUint64(buffer[offset:], word)
		}
	}
}

// DecodeBlocks verifies every byte of data and returns its description.
func DecodeBlocks(data []byte) (runs Runs) {
	for ; len(data) >= BlockSize; data = data[BlockSize:] {
		run := Run{ID(binary.LittleEndian.Uint64(data)), int64(binary.LittleEndian.Uint64(data[8:])), 1}
		var expected [BlockSize]byte
		if run.Stamp != StampHole {
			FillBlocks(expected[:], run.Stamp, run.Index)
		}
		if !bytes.Equal(data[:BlockSize], expected[:]) {
			run.Stamp = StampCorrupt
		}
		runs = runs.AppendRuns(run)
	}
	if len(data) > 0 {
		runs = runs.AppendRuns(Run{Stamp: StampCorrupt, Count: 1})
	}
	return runs
}
