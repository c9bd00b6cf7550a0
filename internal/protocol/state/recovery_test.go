package state

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A directory above maxTransferBytes spans several transfers, and a site can be lost between two of them.
func TestRemovalDiscardsPartialTransfers(t *testing.T) {
	const entryCount = 6000
	source, destination := kv.NewMemory(), kv.NewMemory()
	apply := func(site uint32, store kv.Store, command *pb.Command) *Result {
		return Apply(site, 0, store, 1, Encode(command)).(*Result)
	}
	apply(1, source, &pb.Command{Kind: &pb.Command_CreateRoot{CreateRoot: new(pb.CreateRoot)}})
	create := new(pb.Execute)
	for index := range uint64(entryCount) {
		entry := &pb.Entry{Name: fmt.Append(nil, index, strings.Repeat("x", 240)), Child: fragment.NewID(1, 0, index+1, false), FileType: syscall.S_IFREG}
		create.Operations = append(create.Operations, &pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{Entry: entry}}})
	}
	apply(1, source, &pb.Command{Kind: &pb.Command_Execute{Execute: create}})
	apply(1, source, &pb.Command{Kind: &pb.Command_Release{Release: &pb.Release{DestinationSite: 2, Candidates: []*pb.ReleaseCandidate{{Fragment: fragment.RootID, Epoch: 1}}}}})
	install := func(sequence uint64) {
		deliver := &pb.Deliver{FirstSequence: sequence, Transfers: [][]byte{NewView(source).GetTransfer(2, sequence)}}
		apply(2, destination, &pb.Command{Kind: &pb.Command_Install{Install: &pb.Install{SourceSite: 1, Deliver: deliver, RecordsPartial: true}}})
	}
	install(1)
	if count := len(NewView(destination).ListEntries(fragment.RootID)); count == 0 || count == entryCount {
		t.Fatalf("the first transfer has %d of %d entries", count, entryCount)
	}

	apply(2, destination, &pb.Command{Kind: &pb.Command_Recover{Recover: &pb.Recover{RemovedSites: 1 << 1}}})
	install(2)
	if view := NewView(destination); view.IsOwned(fragment.RootID) || len(view.ListEntries(fragment.RootID)) > 0 {
		t.Error("the destination has rows from the removed source")
	}

	apply(1, source, &pb.Command{Kind: &pb.Command_TrimOutbox{TrimOutbox: &pb.TrimOutbox{DestinationSite: 2, ThroughSequence: 1}}})
	reclaim := &pb.Recover_Reclaim{Reclaim: &pb.ReclaimFragments{Copies: []*pb.Pointer{{Fragment: fragment.RootID, Epoch: 2}}}}
	result := apply(1, source, &pb.Command{Kind: &pb.Command_Recover{Recover: &pb.Recover{RemovedSites: 1 << 2, Step: reclaim}}})
	if stranded, _ := NewView(source).ListStranded(); len(result.Fragments) > 0 || len(stranded) > 0 {
		t.Errorf("the source has reclaimed %v from a part of its rows, and still has %v", result.Fragments, stranded)
	}
}
