package state

import (
	"fmt"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// storeBatch stores name in a copy of the root that site 1 has started.
func (r *replica) storeBatch(attempt, sequence uint64, name string) *Result {
	return r.applyCommand(&pb.Command{Kind: &pb.Command_StoreEntries{StoreEntries: &pb.EntryBatch{
		Copy:    &pb.EntryCopy{Directory: fragment.RootID, Site: 1, Epoch: 1, Term: 1, Attempt: attempt, Sequence: sequence},
		Entries: []*pb.Entry{{Name: []byte(name), Child: 1}},
	}}})
}

func expectNames(t *testing.T, r *replica, expected string) {
	t.Helper()
	var names []string
	for _, entry := range r.ListEntries(fragment.RootID) {
		names = append(names, string(entry.Name))
	}
	if actual := fmt.Sprint(names); actual != expected {
		t.Fatalf("the entries are %s, expected %s", actual, expected)
	}
}

func TestOnlyTheLatestCopyTakesBatchesInOrder(t *testing.T) {
	destination := newReplica(2)
	expectCode(t, destination.storeBatch(1, 1, "abandoned"), pb.Code_CODE_OK)
	abandoned := destination.GetEntryCopy(fragment.RootID)
	expectCode(t, destination.storeBatch(2, 2, "early"), pb.Code_CODE_CONFLICT)
	expectCode(t, destination.storeBatch(2, 1, "a"), pb.Code_CODE_OK)
	expectCode(t, destination.storeBatch(2, 3, "early"), pb.Code_CODE_CONFLICT)
	expectCode(t, destination.storeBatch(2, 2, "b"), pb.Code_CODE_OK)
	expectCode(t, destination.storeBatch(2, 1, "duplicate"), pb.Code_CODE_OK)
	expectCode(t, destination.storeBatch(1, 1, "delayed"), pb.Code_CODE_CONFLICT)
	destination.applyCommand(&pb.Command{Kind: &pb.Command_DiscardEntryCopy{DiscardEntryCopy: abandoned}})
	expectNames(t, destination, "[a b]")
}

func TestReleaseNeedsTheDeltaOfTheCurrentVersion(t *testing.T) {
	source, destination := newReplica(1), newReplica(2)
	source.executeOperations(nil, makeCreate("a")...)
	destination.storeBatch(1, 1, "a")
	destination.storeBatch(1, 2, "removed")
	delta := &pb.EntryDelta{DataVersion: source.GetHeader(fragment.RootID).DataVersion, Entries: []*pb.Entry{{Name: []byte("removed")}}}
	candidate := &pb.ReleaseCandidate{Fragment: fragment.RootID, Epoch: 1, EntryDelta: delta}
	change := source.executeOperations(nil, makeCreate("b")...).ChangedEntries[0]
	if released := source.releaseFragment(2, candidate); len(released) > 0 {
		t.Fatal("the directory was released with an outdated delta")
	}
	delta.DataVersion, delta.Entries = delta.DataVersion+1, append(delta.Entries, change.Entry)
	source.releaseFragment(2, candidate)
	destination.installTransfers(source)
	expectCode(t, destination.storeBatch(2, 1, "delayed"), pb.Code_CODE_CONFLICT)
	expectNames(t, destination, "[a b]")
}

func TestTransferWithEntriesIsNotMixedWithACopy(t *testing.T) {
	source, destination := newReplica(1), newReplica(2)
	const entryCount = maxTransferBytes / 250
	for index := range entryCount {
		source.executeOperations(nil, makeCreate(fmt.Sprintf("%0255d", index))...)
	}
	source.releaseFragment(2, &pb.ReleaseCandidate{Fragment: fragment.RootID, Epoch: 1})
	destination.storeBatch(1, 1, "abandoned")
	first := &pb.Deliver{FirstSequence: 1, Transfers: [][]byte{source.GetTransfer(2, 1)}}
	if installed := destination.applyCommand(&pb.Command{Kind: &pb.Command_Install{Install: &pb.Install{SourceSite: 1, Deliver: first, RecordsPartial: true}}}); len(installed.Fragments) > 0 {
		t.Fatal("the first transfer has the whole directory, expected a part")
	}
	expectCode(t, destination.storeBatch(1, 1, "delayed"), pb.Code_CODE_CONFLICT)
	destination.installTransfers(source)
	if count := len(destination.ListEntries(fragment.RootID)); count != entryCount {
		t.Fatalf("the directory has %d entries, expected %d", count, entryCount)
	}
}
