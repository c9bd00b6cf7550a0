package block

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ExcerptSpan is the aligned part of an extent in which all ranges of one excerpt lie.
const ExcerptSpan = 16 * Size

// IterateRanges yields the start and the end of each range of an excerpt's bounds.
func IterateRanges(bounds []uint32) iter.Seq2[uint32, uint32] {
	return func(yield func(start, end uint32) bool) {
		for index := 0; index+1 < len(bounds); index += 2 {
			if !yield(bounds[index], bounds[index+1]) {
				return
			}
		}
	}
}

// GetExcerptLength returns the sum of the lengths of the ranges of excerpt.
func GetExcerptLength(excerpt *pb.ExtentExcerpt) (length uint32) {
	for start, end := range IterateRanges(excerpt.Bounds) {
		length += end - start
	}
	return length
}

// DeriveExtent returns the extent whose content is the concatenated ranges of excerpt. Its ID is a cryptographic hash of
// the source's ID and length and the bounds, so it denotes immutable bytes too, and no mount can choose it to be that of other bytes.
func DeriveExtent(excerpt *pb.ExtentExcerpt) *pb.Extent {
	derived, key := &pb.Extent{Site: excerpt.Source.Site, Length: GetExcerptLength(excerpt)}, GetID(excerpt.Source).AppendKey([]byte("excerpt"))
	key = binary.BigEndian.AppendUint32(key, excerpt.Source.Length)
	for start, end := range IterateRanges(excerpt.Bounds) {
		key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, start), end)
	}
	digest := sha256.Sum256(key)
	derived.Mount, derived.Sequence = binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])
	return derived
}

// IsSameCopy reports whether two extents have the same bytes at the same site.
func IsSameCopy(a, b *pb.Extent) bool {
	return GetID(a) == GetID(b) && a.GetLength() == b.GetLength() && a.GetSite() == b.GetSite()
}

// ListCoveringRanges returns the fewest ranges of blocks that cover bounds and no other block.
func ListCoveringRanges(bounds []uint32) (covering []Range) {
	for start, end := range IterateRanges(bounds) {
		blocks := GetCoveringRange(start, end-start)
		if last := len(covering) - 1; last >= 0 && blocks.First <= covering[last].End {
			covering[last].End = blocks.End
		} else {
			covering = append(covering, blocks)
		}
	}
	return covering
}
