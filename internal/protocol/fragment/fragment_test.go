package fragment

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestIDRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		home, shard := rapid.Uint32Range(1, MaxSite).Draw(t, "home"), rapid.Uint32Range(0, MaxShardCount-1).Draw(t, "shard")
		sequence, isDirectory := rapid.Uint64Range(1, 1<<48-1).Draw(t, "sequence"), rapid.Bool().Draw(t, "isDirectory")
		id := NewID(home, shard, sequence, isDirectory)
		if GetHome(id) != home || GetShard(id) != shard || GetSequence(id) != sequence || IsDirectory(id) != isDirectory || id == RootID {
			t.Fatalf("ID %#x decodes as %s", id, Format(id))
		}
	})
}

// byteSource is the origin of one byte of a file.
type byteSource struct {
	extent uint64
	offset uint32
}

const modelSize = 64

func expandSlices(t *rapid.T, fileSlices []*pb.Slice) []byteSource {
	sources := make([]byteSource, modelSize)
	var end uint64
	for _, slice := range fileSlices {
		if slice.Length == 0 || slice.FileOffset < end {
			t.Fatalf("slices are empty, unsorted or overlapping: %v", fileSlices)
		}
		end = GetSliceEnd(slice)
		for index := range slice.Length {
			sources[slice.FileOffset+uint64(index)] = byteSource{slice.Extent.Sequence, slice.ExtentOffset + index}
		}
	}
	return sources
}

func TestOverlayAndClipMatchAByteModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var current []*pb.Slice
		model := make([]byteSource, modelSize)
		for extent := range uint64(12) {
			bounds := rapid.SliceOfNDistinct(rapid.Uint64Range(0, modelSize), 0, 6, rapid.ID).Draw(t, "bounds")
			slices.Sort(bounds)
			var upper []*pb.Slice
			for index := 0; index+1 < len(bounds); index += 2 {
				upper = append(upper, &pb.Slice{
					FileOffset: bounds[index], Length: uint32(bounds[index+1] - bounds[index]),
					ExtentOffset: uint32(100 * index), Extent: &pb.Extent{Sequence: extent + 1},
				})
			}
			for offset, source := range expandSlices(t, upper) {
				if source.extent != 0 {
					model[offset] = source
				}
			}
			size := rapid.Uint64Range(0, modelSize).Draw(t, "size")
			clear(model[size:])
			current = ClipSlices(OverlaySlices(current, upper), 0, size)
			if actual := expandSlices(t, current); !slices.Equal(actual, model) {
				t.Fatalf("bytes = %v, expected %v", actual, model)
			}
		}
	})
}
