package filebuffer

import "github.com/guhl-pictures/roamfs/internal/base/clock"

// PageOrigin is no newer than any page that it describes. The zero value is an unknown origin.
type PageOrigin struct {
	// DataVersion is the oldest that the file had when one of the pages was filled.
	DataVersion uint64
	// FilledAt precedes that fill.
	FilledAt clock.Instant
}

// Patch is a part of the dirty pages of a memory mapping. It is immutable. Its bytes that were not stored
// are those of the file at its origin, so it is valid only while no other change has replaced them.
type Patch struct {
	Offset uint64
	Data   []byte
	PageOrigin
}

// GetRange returns the bytes of the file that the patch replaces.
func (patch Patch) GetRange() Range {
	return Range{patch.Offset, patch.Offset + uint64(len(patch.Data))}
}

// Clip returns the part of the patch within limits, whose Data can be empty.
func (patch Patch) Clip(limits Range) Patch {
	start, end := max(limits.Start, patch.Offset), min(limits.End, patch.GetRange().End)
	if start >= end {
		return Patch{Offset: patch.Offset, PageOrigin: patch.PageOrigin}
	}
	return Patch{start, patch.Data[start-patch.Offset : end-patch.Offset], patch.PageOrigin}
}

// Apply copies the patch into content, which is the part of the file at offset.
func (patch Patch) Apply(content []byte, offset uint64) {
	part := patch.Clip(Range{offset, offset + uint64(len(content))})
	if len(part.Data) > 0 {
		copy(content[part.Offset-offset:], part.Data)
	}
}

// Overlaps reports whether both ranges have a byte in common.
func (region Range) Overlaps(other Range) bool {
	return max(region.Start, other.Start) < min(region.End, other.End)
}

// SubtractRange returns the parts of regions that are outside hole. It does not modify regions.
func SubtractRange(regions []Range, hole Range) (parts []Range) {
	for _, region := range regions {
		if !region.Overlaps(hole) {
			parts = append(parts, region)
			continue
		}
		if region.Start < hole.Start {
			parts = append(parts, Range{region.Start, hole.Start})
		}
		if hole.End < region.End {
			parts = append(parts, Range{hole.End, region.End})
		}
	}
	return parts
}
