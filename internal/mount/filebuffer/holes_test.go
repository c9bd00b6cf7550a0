package filebuffer

import (
	"testing"

	"pgregory.net/rapid"
)

func TestHolesAreTheBlocksWithoutData(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxOffset = 12 * blockLength
		inlineLength := rapid.IntRange(0, 2*blockLength).Draw(t, "inlineLength")
		file, hasData, writtenBytes := newTestFile(make([]byte, inlineLength)), map[uint64]bool{}, uint64(inlineLength)
		file.base.InlineLength = uint32(inlineLength)
		markData := func(start, end uint64) {
			for block := roundDown(start); block < end; block += blockLength {
				hasData[block] = true
			}
		}
		markData(0, uint64(inlineLength))
		for range rapid.IntRange(0, 5).Draw(t, "writeCount") {
			offset, length := rapid.Uint64Range(0, maxOffset).Draw(t, "offset"), rapid.Uint64Range(1, 2*blockLength).Draw(t, "length")
			file.writeBytes(make([]byte, length), offset)
			markData(offset, offset+length)
			writtenBytes += length
		}
		file.buffer.Extend(rapid.Uint64Range(0, 2*maxOffset).Draw(t, "size"), 1)
		size, offset := file.buffer.GetSize(file.base), rapid.Uint64Range(0, 2*maxOffset).Draw(t, "seekOffset")
		skipBlocks := func(position uint64, isData bool) uint64 {
			for position < size && hasData[roundDown(position)] == isData {
				position = roundDown(position) + blockLength
			}
			return position
		}
		var expected Range
		if start := skipBlocks(offset, false); start < size {
			expected = Range{start, min(skipBlocks(start, true), size)}
		}
		if actual := file.buffer.FindData(file.base, offset); actual != expected {
			t.Fatalf("data from %d is %v, expected %v", offset, actual, expected)
		}
		if allocated := file.buffer.GetAllocatedBytes(file.base); allocated > writtenBytes || allocated < uint64(len(hasData)) {
			t.Fatalf("%d bytes are allocated for %d written bytes in %d blocks", allocated, writtenBytes, len(hasData))
		}
	})
}
