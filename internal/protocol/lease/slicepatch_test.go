package lease

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestSlicePatchAppliesOnlyToItsBase(t *testing.T) {
	const file = 1 << 40
	stored, written := &pb.Slice{FileOffset: 0, Length: 10, Extent: new(pb.Extent)}, &pb.Slice{FileOffset: 20, Length: 10, Extent: new(pb.Extent)}
	for name, test := range map[string]struct {
		baseVersion, epoch uint64
		// expected is nil if the lease must end.
		expected []*pb.Slice
	}{
		"next version":    {baseVersion: 5, epoch: 1, expected: []*pb.Slice{stored, written}},
		"overtaken reply": {baseVersion: 4, epoch: 1, expected: []*pb.Slice{stored}},
		"skipped version": {baseVersion: 6, epoch: 1},
		"after a handoff": {baseVersion: 5, epoch: 2},
	} {
		cache := NewCache(1 << 20)
		cache.Accept(ownerSite, makeReply(NewTable(1, 10), &pb.Inode{Id: file, Epoch: 1, Version: 5, Size: 10, Slices: []*pb.Slice{stored}}, 1))
		mutation := &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{Fragment: file}}}
		mutation.Kept = cache.BeginMutation(mutation, 2)
		version := test.baseVersion + 1
		cache.EndMutation(mutation, &pb.Reply{Session: mutation.Kept[0].Session, Grants: []*pb.Grant{{
			Inode: &pb.Inode{Id: file, Epoch: test.epoch, Version: version, OmittedSliceCount: 2}, Serial: mutation.Kept[0].Serial, IsPatch: true,
			SlicePatch: &pb.SlicePatch{BaseVersion: test.baseVersion, Version: version, RetainedSize: 30, Slices: []*pb.Slice{written}},
		}}})
		if inode, _, _ := cache.GetInode(file, 2); (inode == nil) != (test.expected == nil) || !slices.Equal(inode.GetSlices(), test.expected) || inode.GetOmittedSliceCount() > 0 {
			t.Errorf("%s: the leased inode is %v, expected the slices %v", name, inode, test.expected)
		}
	}
}

func TestGrantWithoutItsSlicesIsNoLease(t *testing.T) {
	cache := NewCache(1 << 20)
	cache.Accept(ownerSite, makeReply(NewTable(1, 10), &pb.Inode{Id: 1 << 40, OmittedSliceCount: 2}, 1))
	if inode, _, _ := cache.GetInode(1<<40, 2); inode != nil {
		t.Errorf("the leased inode is %v, expected none", inode)
	}
}
