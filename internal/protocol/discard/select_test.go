package discard

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const testExtentLength, testRowBytes = 1000, 10

// testEntry has the extent with sequence, or no content if that is 0.
type testEntry struct {
	uid      uint32
	sequence uint64
}

// testNode has one shard, whose entries have their index plus 1 as their number.
type testNode struct {
	entries       []testEntry
	keptSequences []uint64
	// hiddenCount is the number of further entries that have each extent, and are no candidates.
	hiddenCount uint32
}

func (testNode) HasReplica(uint32) bool { return true }

func (node testNode) InspectExtents(extents []*pb.Extent) []ExtentState {
	states := slices.Repeat([]ExtentState{ExtentFreeable}, len(extents))
	for index, extent := range extents {
		if slices.Contains(node.keptSequences, extent.Sequence) {
			states[index] = ExtentKept
		}
	}
	return states
}

func (node testNode) CallShards(requests []*pb.TrashRequest) []*pb.TrashReply {
	counted, list := requests[0].GetCountContents().GetExtents(), requests[0].GetListCandidates()
	reply := &pb.TrashReply{ContentCounts: slices.Repeat([]uint32{node.hiddenCount}, len(counted))}
	for index, entry := range node.entries {
		class, next := pb.DiscardClass_DISCARD_CLASS_WITHOUT_CONTENT, &pb.DiscardCandidate{Number: uint64(index + 1), RowBytes: testRowBytes, IsShared: true}
		if entry.sequence != 0 {
			class, next.ExtentBytes = pb.DiscardClass_DISCARD_CLASS_LAST_VERSION, testExtentLength
			next.Extents = []*pb.Extent{{Sequence: entry.sequence, Length: testExtentLength}}
		}
		reply.Usage = append(reply.Usage, &pb.TrashUsage{Uid: entry.uid, ExtentBytes: next.ExtentBytes, MaxExtentBytes: next.ExtentBytes, RowBytes: testRowBytes})
		if list.GetUid() == entry.uid && list.GetClass() == class && next.Number > list.GetAfter() {
			reply.Candidates = append(reply.Candidates, next)
		}
		if position := slices.IndexFunc(counted, func(extent *pb.Extent) bool { return extent.Sequence == entry.sequence }); position >= 0 {
			reply.ContentCounts[position]++
		}
	}
	return []*pb.TrashReply{reply}
}

func TestSelectionTakesOnlyEntriesThatFreeSpace(t *testing.T) {
	keptTree, treeAndCopy := []testEntry{{1, 1}, {1, 2}, {1, 0}}, []testEntry{{1, 1}, {1, 2}, {1, 1}, {1, 2}}
	for name, test := range map[string]struct {
		node       testNode
		isOptional bool
		expected   []uint64
	}{
		"a kept tree and another user": {testNode{append(keptTree, testEntry{2, 3}), []uint64{1, 2}, 0}, false, []uint64{4}},
		"a kept tree, in advance":      {testNode{keptTree, []uint64{1, 2}, 0}, true, nil},
		"a kept tree, for a write":     {testNode{keptTree, []uint64{1, 2}, 0}, false, []uint64{3}},
		"a flood of empty entries":     {testNode{append(slices.Repeat([]testEntry{{1, 0}}, 200), testEntry{2, 1}), nil, 0}, true, []uint64{1}},
		"a tree and its copy":          {testNode{treeAndCopy, nil, 0}, true, []uint64{1, 3}},
		"a copy out of reach":          {testNode{treeAndCopy, nil, 1}, true, []uint64{1}},
	} {
		var numbers []uint64
		for _, entry := range NewSelector(1).Select(test.node, Demand{ByteCount: 1, HasExtents: true, HasRows: true, IsOptional: test.isOptional}).ListDueEntries(1) {
			numbers = append(numbers, entry.Number)
		}
		if !slices.Equal(numbers, test.expected) {
			t.Errorf("%s: the selection has the entries %v, expected %v", name, numbers, test.expected)
		}
	}
}
