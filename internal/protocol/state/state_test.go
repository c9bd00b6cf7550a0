package state

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// replica is shard 0 of one site.
type replica struct {
	View
	rows  *kv.Memory
	site  uint32
	index uint64
}

func newReplica(site uint32) *replica {
	rows := kv.NewMemory()
	created := &replica{View: NewView(rows), rows: rows, site: site}
	if site == 1 {
		created.applyCommand(&pb.Command{Kind: &pb.Command_CreateRoot{CreateRoot: new(pb.CreateRoot)}})
	}
	return created
}

func (r *replica) applyCommand(command *pb.Command) *Result {
	r.index++
	return Apply(r.site, 0, r.rows, r.index, Encode(command)).(*Result)
}

func (r *replica) executeOperations(origin *pb.Origin, operations ...*pb.Operation) *Result {
	return r.applyCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{Origin: origin, Operations: operations}}})
}

func makeCreate(name string) []*pb.Operation {
	return []*pb.Operation{
		{Fragment: fragment.RootID, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{Entry: &pb.Entry{Name: []byte(name)}, NamesCreated: true}}},
		{Kind: &pb.Operation_CreateInode{CreateInode: &pb.CreateInode{
			Inode: &pb.Inode{Mode: syscall.S_IFREG, Links: []*pb.ParentLink{{Directory: fragment.RootID, Name: []byte(name)}}}, AcquireWrite: true,
		}}},
	}
}

func (r *replica) releaseFragment(destination uint32, candidate *pb.ReleaseCandidate) []uint64 {
	return r.applyCommand(&pb.Command{Kind: &pb.Command_Release{Release: &pb.Release{
		DestinationSite: destination, Candidates: []*pb.ReleaseCandidate{candidate},
	}}}).Fragments
}

// installTransfers delivers the whole outbox of source, including what has been installed before.
func (r *replica) installTransfers(source *replica) []uint64 {
	deliver := &pb.Deliver{FirstSequence: 1}
	_, end := source.GetOutboxRange(r.site)
	for sequence := range end {
		deliver.Transfers = append(deliver.Transfers, source.GetTransfer(r.site, sequence+1))
	}
	return r.applyCommand(&pb.Command{Kind: &pb.Command_Install{Install: &pb.Install{SourceSite: source.site, Deliver: deliver}}}).Fragments
}

func expectCode(t *testing.T, result *Result, expected pb.Code) {
	t.Helper()
	if result.Code != expected {
		t.Fatalf("result = %+v, expected %s", result, expected)
	}
}

func TestRetryAtTheNextOwnerReturnsTheFirstOutcome(t *testing.T) {
	source, destination := newReplica(1), newReplica(2)
	origin := &pb.Origin{Mount: 7, Sequence: 1, Floor: 1}
	first := source.executeOperations(origin, makeCreate("f")...)
	source.releaseFragment(2, &pb.ReleaseCandidate{Fragment: fragment.RootID, Epoch: 1})
	expectCode(t, source.executeOperations(origin, makeCreate("f")...), pb.Code_CODE_NOT_OWNER)
	destination.installTransfers(source)
	if retry := destination.executeOperations(origin, makeCreate("f")...); !retry.IsDuplicate || retry.Code != pb.Code_CODE_OK || retry.Created != first.Created {
		t.Fatalf("retry = %+v, first = %+v", retry, first)
	}
}

func TestMutationBelowTheFloorIsRejected(t *testing.T) {
	owner := newReplica(1)
	expectCode(t, owner.executeOperations(&pb.Origin{Mount: 7, Sequence: 2, Floor: 2}, makeCreate("later")...), pb.Code_CODE_OK)
	expectCode(t, owner.executeOperations(&pb.Origin{Mount: 7, Sequence: 1, Floor: 1}, makeCreate("abandoned")...), pb.Code_CODE_UNREACHABLE)
	if entries := owner.ListEntries(fragment.RootID); len(entries) != 1 {
		t.Fatalf("entries = %v", entries)
	}
}

func TestRepeatedDeliveryDoesNotReviveAReleasedFragment(t *testing.T) {
	first, second := newReplica(1), newReplica(2)
	first.releaseFragment(2, &pb.ReleaseCandidate{Fragment: fragment.RootID, Epoch: 1})
	second.installTransfers(first)
	second.releaseFragment(1, &pb.ReleaseCandidate{Fragment: fragment.RootID, Epoch: 2})
	first.installTransfers(second)
	if installed := second.installTransfers(first); len(installed) > 0 || second.IsOwned(fragment.RootID) {
		t.Fatal("site 2 installed its old transfer again")
	}
	if released := first.releaseFragment(2, &pb.ReleaseCandidate{Fragment: fragment.RootID, Epoch: 1}); len(released) > 0 {
		t.Fatal("a release of epoch 1 applied at epoch 3")
	}
}

func TestFileMovesOnlyWithItsExtents(t *testing.T) {
	source, destination := newReplica(1), newReplica(2)
	file := source.executeOperations(&pb.Origin{Mount: 7, Site: 1, Sequence: 1}, makeCreate("f")...).Created
	head, tail := &pb.Extent{Sequence: 1, Length: 9, Site: 1}, &pb.Extent{Sequence: 2, Length: 9, Site: 1}
	commit := &pb.CommitWrite{Fence: 1, Release: true, Change: &pb.ContentChange{Size: 1 << 30, Slices: []*pb.Slice{
		{Length: 9, Extent: head}, {FileOffset: fragment.AttachedLength, Length: 9, Extent: tail},
	}}}
	expectCode(t, source.executeOperations(&pb.Origin{Mount: 7, Sequence: 2}, &pb.Operation{Fragment: file, Kind: &pb.Operation_CommitWrite{CommitWrite: commit}}), pb.Code_CODE_OK)
	if released := source.releaseFragment(2, &pb.ReleaseCandidate{Fragment: file, Epoch: 1}); len(released) > 0 {
		t.Fatal("the file moved without its first extent")
	}
	source.releaseFragment(2, &pb.ReleaseCandidate{Fragment: file, Epoch: 1, Staged: []*pb.Extent{head}})
	destination.installTransfers(source)
	moved := destination.GetInode(file).GetSlices()
	if len(moved) != 2 || moved[0].Extent.Site != 2 || moved[1].Extent.Site != 1 || !slices.Equal(destination.ListGatherRequests(0, 9), []uint64{file}) {
		t.Fatalf("slices = %v, gather requests = %v", moved, destination.ListGatherRequests(0, 9))
	}
}

func TestIntentBlocksOnlyItsName(t *testing.T) {
	owner := newReplica(1)
	transaction := &pb.TransactionID{Site: 2, Term: 1, Sequence: 1}
	prepare := &pb.Command{Kind: &pb.Command_Prepare{Prepare: &pb.Prepare{Transaction: transaction, Operations: []*pb.Operation{
		{Fragment: fragment.RootID, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{Entry: &pb.Entry{Name: []byte("a"), Child: 2}}}},
	}}}}
	serial := owner.applyCommand(prepare).Serial
	expectCode(t, owner.executeOperations(nil, makeCreate("a")...), pb.Code_CODE_BUSY)
	expectCode(t, owner.executeOperations(nil, makeCreate("b")...), pb.Code_CODE_OK)
	if released := owner.releaseFragment(2, &pb.ReleaseCandidate{Fragment: fragment.RootID, Epoch: 1}); len(released) > 0 {
		t.Fatal("a fragment with an intent moved")
	}
	owner.applyCommand(&pb.Command{Kind: &pb.Command_Resolve{Resolve: &pb.Resolve{Transaction: transaction, Fragment: fragment.RootID, Serial: serial}}})
	if count := owner.GetInode(fragment.RootID).EntryCount; count != 2 || owner.GetEntry(fragment.RootID, []byte("a")).Child != 2 {
		t.Fatalf("entries = %v, count = %d", owner.ListEntries(fragment.RootID), count)
	}
}

func TestRevocationOvertakesAPinGrant(t *testing.T) {
	holder := newReplica(2)
	holder.applyCommand(&pb.Command{Kind: &pb.Command_RevokePin{RevokePin: &pb.RevokePin{Directory: fragment.RootID, PinClock: 4}}})
	for _, pinClock := range []uint64{4, 5} {
		holder.applyCommand(&pb.Command{Kind: &pb.Command_StorePin{StorePin: &pb.Inode{Id: fragment.RootID, PinClock: pinClock}}})
		if isPinned := holder.GetPin(fragment.RootID).GetInode() != nil; isPinned != (pinClock > 4) {
			t.Fatalf("pin of clock %d is stored: %t", pinClock, isPinned)
		}
	}
}

func TestLocksMatchAByteModel(t *testing.T) {
	const ownerCount, byteCount = 3, 12
	rapid.Check(t, func(t *rapid.T) {
		inode := new(pb.Inode)
		var model [ownerCount][byteCount]pb.LockType
		for range 40 {
			lock := &pb.Lock{Owner: rapid.Uint64Range(0, ownerCount-1).Draw(t, "owner"), Type: pb.LockType(rapid.IntRange(0, 2).Draw(t, "type"))}
			lock.Start = rapid.Uint64Range(0, byteCount-1).Draw(t, "start")
			lock.End = rapid.Uint64Range(lock.Start, byteCount-1).Draw(t, "end")
			isConflict := false
			for owner := range model {
				for _, held := range model[owner][lock.Start : lock.End+1] {
					isConflict = isConflict || uint64(owner) != lock.Owner && held+lock.Type > pb.LockType_LOCK_TYPE_EXCLUSIVE
				}
			}
			if err := setLock(inode, lock, nil); (err != nil) != isConflict {
				t.Fatalf("setLock(%v) = %v with model %v", lock, err, model)
			}
			for offset := lock.Start; offset <= lock.End && !isConflict; offset++ {
				model[lock.Owner][offset] = lock.Type
			}
			var actual [ownerCount][byteCount]pb.LockType
			for _, held := range inode.Locks {
				for offset := held.Start; offset <= held.End; offset++ {
					actual[held.Owner][offset] += held.Type
				}
			}
			if actual != model {
				t.Fatalf("locks = %v, expected %v", actual, model)
			}
		}
	})
}

func TestRepeatedPinRequestOutlastsAnEarlierClear(t *testing.T) {
	const directory = 1<<40 | 1
	site := newReplica(2)
	requestPin := func(pinClock uint64) uint64 {
		site.applyCommand(&pb.Command{Kind: &pb.Command_StorePin{StorePin: &pb.Inode{Id: directory, PinClock: pinClock}}})
		site.applyCommand(&pb.Command{Kind: &pb.Command_RevokePin{RevokePin: &pb.RevokePin{Directory: directory, PinClock: pinClock}}})
		site.applyCommand(&pb.Command{Kind: &pb.Command_StorePin{StorePin: &pb.Inode{Id: directory, PinClock: pinClock + 1}}})
		return site.GetPinRequestIndex(directory)
	}
	first, second := requestPin(1), requestPin(3)
	for _, step := range []struct{ throughIndex, expectedIndex uint64 }{{first, second}, {second, 0}} {
		site.applyCommand(&pb.Command{Kind: &pb.Command_ClearPinRequests{ClearPinRequests: &pb.ClearPinRequests{
			Directories: []uint64{directory}, ThroughIndex: step.throughIndex,
		}}})
		if index := site.GetPinRequestIndex(directory); index != step.expectedIndex || second == 0 {
			t.Errorf("after a clear through %d the request has index %d, expected %d", step.throughIndex, index, step.expectedIndex)
		}
	}
}

func TestOvertakenChangeAdvancesTheTimes(t *testing.T) {
	owner := newReplica(1)
	var sequence uint64
	executeAt := func(arrival time.Duration, operations ...*pb.Operation) *pb.Inode {
		sequence++
		execute := &pb.Execute{Origin: &pb.Origin{Mount: 7, Sequence: sequence}, TimeNs: int64(arrival), Operations: operations}
		expectCode(t, owner.applyCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: execute}}), pb.Code_CODE_OK)
		return owner.GetInode(fragment.RootID)
	}
	first, second := executeAt(time.Hour, makeCreate("a")...), executeAt(time.Hour-time.Second, makeCreate("b")...)
	if second.MtimeNs <= first.MtimeNs || second.CtimeNs <= first.CtimeNs {
		t.Errorf("an overtaken create changed {%v} to {%v}", first, second)
	}
	chmod := &pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(uint32(0o777))}}}
	if third := executeAt(time.Hour-time.Second, chmod); third.CtimeNs <= second.CtimeNs {
		t.Errorf("an overtaken chmod changed {%v} to {%v}", second, third)
	}
	if corrected := executeAt(time.Minute, makeCreate("c")...); corrected.MtimeNs != int64(time.Minute) {
		t.Errorf("a create after the clock was set back left {%v}", corrected)
	}
}
