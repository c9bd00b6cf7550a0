package workingset

import (
	"bytes"
	"iter"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// PageLength is the precision of a recorded range. One Access covers pages within a unit. See journal/replay-requests.md.
	PageLength   = 512
	unitLength   = 1 << 20
	pagesPerUnit = unitLength / PageLength
	// The bitmaps of a pb.WorkingSetAccess have a bit for each pagesPerBlock, and one for each pagesPerBit.
	pagesPerBlock = block.Size / PageLength
	pagesPerBit   = (4 << 10) / PageLength
	bitsPerBlock  = pagesPerBlock / pagesPerBit
)

// Pages has the ranges of pages of a unit, in ascending order and with gaps between them. It is immutable.
type Pages []pageRange

// pageRange is the pages [start, end), of which there is at least one.
type pageRange struct{ start, end uint16 }

// IsEmpty reports whether there is no page.
func (pages Pages) IsEmpty() bool { return len(pages) == 0 }

// appendRange modifies pages, none of whose ranges may start after added.
func (pages Pages) appendRange(added pageRange) Pages {
	if last := len(pages) - 1; last >= 0 && added.start <= pages[last].end {
		pages[last].end = max(pages[last].end, added.end)
		return pages
	}
	return append(pages, added)
}

func (pages Pages) add(other Pages) Pages {
	if pages.Contains(other) {
		return pages
	}
	union := make(Pages, 0, len(pages)+len(other))
	for len(pages)+len(other) > 0 {
		if len(pages) == 0 || len(other) > 0 && other[0].start < pages[0].start {
			pages, other = other, pages
		}
		union, pages = union.appendRange(pages[0]), pages[1:]
	}
	return union
}

// Contains reports whether pages has all of other.
func (pages Pages) Contains(other Pages) bool {
	for _, part := range other {
		index, _ := slices.BinarySearchFunc(pages, part.end, func(own pageRange, end uint16) int { return int(own.end) - int(end) })
		if index == len(pages) || pages[index].start > part.start {
			return false
		}
	}
	return true
}

// GetByteCount returns the total length of the pages.
func (pages Pages) GetByteCount() (byteCount int64) {
	for _, part := range pages {
		byteCount += int64(part.end-part.start) * PageLength
	}
	return byteCount
}

// GetBlockByteCount returns the total length of the blocks that have a page.
func (pages Pages) GetBlockByteCount() int64 { return pages.alignRanges(pagesPerBlock).GetByteCount() }

// alignRanges extends each range to multiples of pageCount.
func (pages Pages) alignRanges(pageCount uint16) (aligned Pages) {
	for _, part := range pages {
		aligned = aligned.appendRange(pageRange{part.start / pageCount * pageCount, (part.end + pageCount - 1) / pageCount * pageCount})
	}
	return aligned
}

// IterateRanges yields the start and end offsets of the consecutive pages of the access.
func (access Access) IterateRanges() iter.Seq2[uint64, uint64] {
	return func(yield func(start, end uint64) bool) {
		for _, part := range access.Pages {
			if base := access.UnitIndex * unitLength; !yield(base+uint64(part.start)*PageLength, base+uint64(part.end)*PageLength) {
				return
			}
		}
	}
}

// GetPageRange returns the pages [first, end) of a file that the length bytes at offset touch. length must be positive.
func GetPageRange(offset uint64, length int) (first, end uint64) {
	return offset / PageLength, (offset + uint64(length) + PageLength - 1) / PageLength
}

// IterateUnits yields the index and the pages of each unit that the length bytes at offset touch.
func IterateUnits(offset uint64, length int) iter.Seq2[uint64, Pages] {
	return func(yield func(unitIndex uint64, pages Pages) bool) {
		for next, end := GetPageRange(offset, length); next < end && length > 0; {
			unitIndex := next / pagesPerUnit
			base := unitIndex * pagesPerUnit
			if !yield(unitIndex, Pages{{uint16(next - base), uint16(min(end-base, pagesPerUnit))}}) {
				return
			}
			next = base + pagesPerUnit
		}
	}
}

// encode sets the bitmaps of encoded, which programs of format 4 read, and its page_steps unless the bitmaps are exact.
func (pages Pages) encode(encoded *pb.WorkingSetAccess) {
	aligned := pages.alignRanges(pagesPerBit)
	var bitmap [pagesPerUnit / pagesPerBit / 8]byte
	for _, part := range aligned {
		for page := part.start; page < part.end; {
			if bit := page / pagesPerBit; page%pagesPerBlock == 0 && page+pagesPerBlock <= part.end {
				encoded.Blocks, page = encoded.Blocks|1<<(page/pagesPerBlock), page+pagesPerBlock
			} else {
				bitmap[bit/8], page = bitmap[bit/8]|1<<(bit%8), page+pagesPerBit
			}
		}
	}
	if encoded.Pages = bytes.TrimRight(bitmap[:], "\x00"); slices.Equal(aligned, pages) {
		return
	}
	var previousEnd uint16
	for _, part := range pages {
		encoded.PageSteps, previousEnd = append(encoded.PageSteps, uint32(part.start-previousEnd), uint32(part.end-part.start)), part.end
	}
}

// decodePages ignores what lies beyond the unit.
func decodePages(encoded *pb.WorkingSetAccess) (pages Pages) {
	var end uint64
	for steps := encoded.PageSteps; len(steps) >= 2; steps = steps[2:] {
		start := end + uint64(steps[0])
		if end = min(start+uint64(steps[1]), pagesPerUnit); start < end {
			pages = pages.appendRange(pageRange{uint16(start), uint16(end)})
		}
	}
	if len(pages) > 0 || encoded.Blocks == 0 && len(encoded.Pages) == 0 {
		return pages
	}
	for bit := range uint16(pagesPerUnit / pagesPerBit) {
		if encoded.Blocks&(1<<(bit/bitsPerBlock)) != 0 || int(bit/8) < len(encoded.Pages) && encoded.Pages[bit/8]&(1<<(bit%8)) != 0 {
			pages = pages.appendRange(pageRange{bit * pagesPerBit, (bit + 1) * pagesPerBit})
		}
	}
	return pages
}
