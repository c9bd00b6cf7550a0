package workingset

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
)

const (
	// PageLength is the precision of a recorded range. One Access covers pages within a unit.
	PageLength   = 4 << 10
	pagesPerUnit = 256
	unitLength   = pagesPerUnit * PageLength
	// A block is pagesPerBlock pages, as which a whole one is encoded.
	pagesPerBlock = 16
	blocksPerUnit = pagesPerUnit / pagesPerBlock
	wholeBlock    = 1<<pagesPerBlock - 1
)

// Pages has one bit per page of a unit, and one element per block.
type Pages [blocksPerUnit]uint16

// IsEmpty reports whether no page is set.
func (pages Pages) IsEmpty() bool { return pages == Pages{} }

func (pages Pages) add(other Pages) Pages {
	for index := range pages {
		pages[index] |= other[index]
	}
	return pages
}

// Contains reports whether pages has all of other.
func (pages Pages) Contains(other Pages) bool { return pages.add(other) == pages }

// GetByteCount returns the total length of the pages.
func (pages Pages) GetByteCount() (byteCount int64) {
	for _, mask := range pages {
		byteCount += int64(bits.OnesCount16(mask)) * PageLength
	}
	return byteCount
}

// GetBlockByteCount returns the total length of the blocks that have a page.
func (pages Pages) GetBlockByteCount() (byteCount int64) {
	for _, mask := range pages {
		if mask != 0 {
			byteCount += pagesPerBlock * PageLength
		}
	}
	return byteCount
}

func (pages Pages) hasPage(index uint64) bool {
	return index < pagesPerUnit && pages[index/pagesPerBlock]&(1<<(index%pagesPerBlock)) != 0
}

// IterateRanges yields the start and end offsets of the consecutive pages of the access.
func (access Access) IterateRanges() iter.Seq2[uint64, uint64] {
	return func(yield func(start, end uint64) bool) {
		for index := uint64(0); index < pagesPerUnit; index++ {
			first := index
			for access.Pages.hasPage(index) {
				index++
			}
			if base := access.UnitIndex * unitLength; index > first && !yield(base+first*PageLength, base+index*PageLength) {
				return
			}
		}
	}
}

// IterateUnits yields the index and the pages of each unit that the length bytes at offset touch.
func IterateUnits(offset uint64, length int) iter.Seq2[uint64, Pages] {
	return func(yield func(unitIndex uint64, pages Pages) bool) {
		for next, end := offset/PageLength, (offset+uint64(length)+PageLength-1)/PageLength; next < end && length > 0; {
			var pages Pages
			unitIndex := next / pagesPerUnit
			for next < min(end, (unitIndex+1)*pagesPerUnit) {
				count := min(end-next, pagesPerBlock-next%pagesPerBlock)
				pages[next%pagesPerUnit/pagesPerBlock] = uint16((1<<count - 1) << (next % pagesPerBlock))
				next += count
			}
			if !yield(unitIndex, pages) {
				return
			}
		}
	}
}

// encode returns the fields blocks and pages of a pb.WorkingSetAccess.
func (pages Pages) encode() (wholeBlocks uint32, otherPages []byte) {
	for index, mask := range pages {
		if mask == wholeBlock {
			wholeBlocks, mask = wholeBlocks|1<<index, 0
		}
		otherPages = binary.LittleEndian.AppendUint16(otherPages, mask)
	}
	return wholeBlocks, bytes.TrimRight(otherPages, "\x00")
}

func decodePages(wholeBlocks uint32, otherPages []byte) (pages Pages) {
	var padded [2 * blocksPerUnit]byte
	copy(padded[:], otherPages)
	for index := range pages {
		if pages[index] = binary.LittleEndian.Uint16(padded[2*index:]); wholeBlocks&(1<<index) != 0 {
			pages[index] = wholeBlock
		}
	}
	return pages
}
