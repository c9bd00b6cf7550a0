package placement

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func makeSlice(sequence uint64, site, length, extentLength uint32) *pb.Slice {
	return &pb.Slice{Length: length, Extent: &pb.Extent{Sequence: sequence, Site: site, Length: extentLength}}
}

func TestSelectCompaction(t *testing.T) {
	const mib = 1 << 20
	mostlyDead, partlyDead := makeSlice(1, 1, mib, 3*mib), makeSlice(2, 1, mib, 3*mib)
	file := []*pb.Slice{mostlyDead, partlyDead, partlyDead, makeSlice(3, 1, mib, mib), makeSlice(4, 2, 1, mib)}
	for name, test := range map[string]struct {
		slices         []*pb.Slice
		minDeadPercent uint64
		expected       []*pb.Slice
	}{
		"half dead":      {file, 50, file[:1]},
		"a tenth dead":   {file, 10, file[:3]},
		"few dead bytes": {[]*pb.Slice{makeSlice(1, 1, 1, 1000)}, 50, nil},
	} {
		if actual := SelectCompaction(test.slices, 1, test.minDeadPercent); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: selected %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestGroupsFitIntoExtents(t *testing.T) {
	var counts []int
	for group := range GroupIntoExtents(slices.Repeat([]*pb.Slice{makeSlice(1, 1, 4<<20, 16<<20)}, 9)) {
		counts = append(counts, len(group))
	}
	if expected := []int{4, 4, 1}; !slices.Equal(counts, expected) {
		t.Errorf("the groups have %v slices, expected %v", counts, expected)
	}
}
