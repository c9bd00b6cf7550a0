package fsck

import (
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// sealedExtentCount needs several pages of references.
const sealedExtentCount = referencePageLength + 1

// createSealedTree publishes a tree at site 1 with a complete copy at site 2, which lacks missingCount references.
func (fake *fakeCluster) createSealedTree(missingCount int) (root uint64) {
	root = fake.applyCommand(1, &pb.Command{Kind: &pb.Command_CreateDraft{CreateDraft: &pb.CreateDraft{Template: &pb.Inode{Seal: new(pb.Seal)}}}}).Created
	var references []*pb.Reference
	for sequence := range uint64(sealedExtentCount) {
		references = append(references, &pb.Reference{Holder: root, Extent: &pb.Extent{Mount: 2, Sequence: sequence, Length: 1, Site: 1, ClaimFile: root}})
	}
	fake.applyCommand(1, &pb.Command{Kind: &pb.Command_ChangeReferences{ChangeReferences: &pb.ChangeReferences{Added: references}}})
	fake.applyCommand(2, &pb.Command{Kind: &pb.Command_ChangeReferences{ChangeReferences: &pb.ChangeReferences{Added: references[missingCount:]}}})
	name := []byte("sealed")
	fake.executeOperations(
		&pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{Entry: &pb.Entry{Name: name, Child: root, FileType: syscall.S_IFDIR}}}},
		&pb.Operation{Fragment: root, Kind: &pb.Operation_PublishDraft{PublishDraft: &pb.PublishDraft{
			Link: &pb.ParentLink{Directory: fragment.RootID, Name: name}, Seal: &pb.Seal{Shares: []*pb.SealShare{{Site: 1, ExtentCount: sealedExtentCount}}},
		}}},
		&pb.Operation{Fragment: root, Kind: &pb.Operation_SetCopies{SetCopies: &pb.SetCopies{CopySites: 1 << 2, CompleteSites: 1 << 2}}},
		&pb.Operation{Fragment: root, Kind: &pb.Operation_SetPin{SetPin: &pb.SetPin{Site: 2}}},
	)
	fake.applyCommand(2, &pb.Command{Kind: &pb.Command_StorePin{StorePin: state.NewView(fake.stores[1]).GetInode(root)}})
	return root
}

func (fake *fakeCluster) detachDirectory(id uint64, removesEntry bool) {
	link := state.NewView(fake.stores[1]).GetInode(id).Links[0]
	if removesEntry {
		fake.executeOperations(&pb.Operation{Fragment: link.Directory, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{Entry: &pb.Entry{Name: link.Name}, ExpectedChild: id}}})
	}
	fake.executeOperations(&pb.Operation{Fragment: id, Kind: &pb.Operation_ChangeLink{ChangeLink: &pb.ChangeLink{Removed: link, DetachesTree: true}}})
}

func TestSealedTreeFindings(t *testing.T) {
	runFindingTests(t, map[string]findingTest{
		"complete copy":  {0, func(fake *fakeCluster) { fake.createSealedTree(0) }, Report{Fragments: 2, SealedTrees: 1, Extents: 2 * sealedExtentCount}},
		"lost reference": {0, func(fake *fakeCluster) { fake.createSealedTree(1) }, Report{Fragments: 2, SealedTrees: 1, Extents: 2*sealedExtentCount - 1, Corrupt: 1}},
		"lost pin": {0, func(fake *fakeCluster) {
			fake.applyCommand(2, &pb.Command{Kind: &pb.Command_DropPins{DropPins: &pb.FragmentList{Fragments: []uint64{fake.createSealedTree(0)}}}})
		}, Report{Fragments: 2, SealedTrees: 1, Extents: 2 * sealedExtentCount, UnderReplicated: 1}},
		"lost replicas": {0, func(fake *fakeCluster) {
			fake.createSealedTree(0)
			fake.replicaCounts = &pb.FsckReplicaCounts{Missing: 3}
		}, Report{Fragments: 2, SealedTrees: 1, Extents: 2 * sealedExtentCount, Corrupt: 2 * sealedExtentCount}},
		"tree that is being dismantled": {0, func(fake *fakeCluster) {
			path := fake.createPath(3)
			fake.detachDirectory(path[0], true)
			fake.detachDirectory(path[1], false)
		}, Report{Fragments: 4}},
	})
}
