package node

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestOldestTrashIsSelectedAcrossShards(t *testing.T) {
	const entryBytes = 1 << 20
	listEntries := func(hasMore, isLastHeld bool, times ...int64) *pb.TrashReply {
		reply := &pb.TrashReply{HasMore: hasMore, IsLastHeld: isLastHeld}
		for index, timeNs := range times {
			reply.Entries = append(reply.Entries, &pb.TrashEntry{Key: &pb.TrashKey{Number: uint64(index + 1)}, TimeNs: timeNs, ExtentBytes: entryBytes})
		}
		return reply
	}
	for name, test := range map[string]struct {
		first    *pb.TrashReply
		expected []uint64
		isHeld   bool
	}{
		"interleaved":             {listEntries(false, false, 1, 3, 5), []uint64{2, 2, 0}, false},
		"times out of order":      {listEntries(false, false, 9, 1), []uint64{1, 3, 0}, false},
		"end of an unending list": {listEntries(true, false, 3), []uint64{1, 1, 0}, false},
		"held by an orphan":       {listEntries(true, true, 1, 3), []uint64{1, 1, 0}, true},
	} {
		selection := selectOldestTrash([]*pb.TrashReply{test.first, listEntries(false, false, 2, 4, 6), nil}, 4*entryBytes)
		lastNumbers := make([]uint64, len(test.expected))
		for shard, request := range buildLegacyRequests(selection.ListDueEntries(4*entryBytes), uint32(len(test.expected))) {
			lastNumbers[shard] = request.GetDiscardThrough()
		}
		if !slices.Equal(lastNumbers, test.expected) || selection.Entries[len(selection.Entries)-1].IsHeld != test.isHeld {
			t.Errorf("%s: the selection is %+v, expected the numbers %v and IsHeld %t", name, selection, test.expected, test.isHeld)
		}
	}
}
