package filebuffer

import (
	"bytes"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// Patch is the stores of a memory mapping into one range of a file. It is immutable.
type Patch struct {
	Offset uint64
	// The bytes in which After differs from Before were stored. Both have the same length.
	Before, After []byte
	// DataVersion is the oldest that the file had when a page of the range was filled, or 0 if that is unknown.
	DataVersion uint64
	// FilledAt precedes that fill.
	FilledAt clock.Instant
}

// GetEnd returns the file offset that follows the patch.
func (patch Patch) GetEnd() uint64 { return patch.Offset + uint64(len(patch.After)) }

// Apply copies the stored bytes into content, which is the part of the file at offset.
func (patch Patch) Apply(content []byte, offset uint64) {
	start, end := max(offset, patch.Offset), min(offset+uint64(len(content)), patch.GetEnd())
	if start >= end {
		return
	}
	target, after := content[start-offset:end-offset], patch.After[start-patch.Offset:end-patch.Offset]
	before := patch.Before[start-patch.Offset : end-patch.Offset]
	if bytes.Equal(target, before) {
		copy(target, after)
		return
	}
	for index, value := range after {
		if value != before[index] {
			target[index] = value
		}
	}
}
