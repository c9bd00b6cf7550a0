package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// writtenFile is a file of one replica, with a write lease of mount 7.
type writtenFile struct {
	*replica
	id           uint64
	allowsPaging bool
	lastSequence uint64
}

func newWrittenFile(allowsPaging bool) *writtenFile {
	file := &writtenFile{replica: newReplica(1), allowsPaging: allowsPaging}
	file.id = file.applyOperations(makeCreate("f")...).Created
	return file
}

func (file *writtenFile) buildCommand(operations ...*pb.Operation) *pb.Command {
	file.lastSequence++
	return &pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{
		Origin:     &pb.Origin{Mount: 7, Site: 2, Sequence: file.lastSequence, Floor: file.lastSequence},
		Operations: operations, AllowsPaging: file.allowsPaging,
	}}}
}

func (file *writtenFile) applyOperations(operations ...*pb.Operation) *Result {
	return file.applyCommand(file.buildCommand(operations...))
}

func makeCommit(file uint64, change *pb.ContentChange) *pb.Operation {
	return &pb.Operation{Fragment: file, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: 1, Change: change}}}
}

// makeStridedChange writes count ranges of length bytes from offset on, which share one extent.
func makeStridedChange(extent *pb.Extent, size, offset uint64, count int, length, gap uint32) *pb.ContentChange {
	change := &pb.ContentChange{Size: size}
	for range count {
		slice := &pb.Slice{FileOffset: offset, Length: length, ExtentOffset: extent.Length, Extent: extent}
		change.Slices, change.Size = append(change.Slices, slice), max(change.Size, fragment.GetSliceEnd(slice))
		offset, extent.Length = fragment.GetSliceEnd(slice)+uint64(gap), extent.Length+length
	}
	return change
}

func drawSliceOperation(random *rand.Rand, inode *pb.Inode) *pb.Operation {
	operation, offset := &pb.Operation{Fragment: inode.Id}, random.Uint64N(inode.Size+100)
	extent := &pb.Extent{Sequence: random.Uint64(), Site: 1}
	sources := fragment.ClipSlices(inode.Slices, offset, offset+random.Uint64N(2000))
	switch choice := random.IntN(20); choice {
	case 0:
		operation.Kind = &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Size: new(offset >> random.IntN(8))}}
	case 1:
		operation.Kind = &pb.Operation_ReplaceSlices{ReplaceSlices: &pb.ReplaceSlices{Sources: sources, Extent: extent, Epoch: inode.Epoch}}
	case 2:
		operation.Kind = &pb.Operation_DetachSites{DetachSites: 1 << 1}
	case 3:
		operation.Kind = &pb.Operation_SetHold{SetHold: new(pb.SetHold)}
	default:
		change := makeStridedChange(extent, inode.Size, offset, 1+random.IntN(1<<random.IntN(10)), 1+random.Uint32N(1<<random.IntN(8)), random.Uint32N(20))
		switch choice {
		case 4:
			change.TruncateSize = new(random.Uint64N(inode.Size + 1))
		case 5:
			change = makeStridedChange(extent, inode.Size, offset, 1, 1+random.Uint32N(20_000), 0)
		}
		return makeCommit(inode.Id, change)
	}
	return operation
}

func listClaimedExtents(claims []*pb.ExtentClaim) []uint64 {
	sequences := map[uint64]bool{}
	for _, claim := range claims {
		sequences[claim.Extent.Sequence] = true
	}
	return slices.Sorted(maps.Keys(sequences))
}

func countRows(owner *replica, file uint64, kind byte) (rowCount int) {
	owner.rows.Scan(makeRowKey(file, kind), nil, func(_, _ []byte) bool {
		rowCount++
		return true
	})
	return rowCount
}

func expectSameInode(t *testing.T, paged, unpaged *replica, file uint64) {
	t.Helper()
	expected := unpaged.GetInode(file)
	var scanned *pb.Inode
	paged.ScanFragments(file-1, func(inode *pb.Inode, _ []*pb.Entry) bool {
		scanned = inode
		return false
	})
	for _, actual := range []*pb.Inode{paged.GetInode(file), paged.GetInodes([]uint64{file})[0], scanned} {
		if !slices.Equal(Encode(actual), Encode(expected)) {
			t.Fatalf("the inode has %d slices and differs from the expected one with %d", len(actual.GetSlices()), len(expected.Slices))
		}
	}
	if unpaged.GetHeader(file).OmittedSliceCount > 0 {
		t.Fatal("a command without allows_paging has created pages")
	}
	expectedUseCount := len(fragment.ListExtents(expected.Slices))
	if paged.GetHeader(file).OmittedSliceCount == 0 {
		expectedUseCount = -countRows(paged, file, rowSlicePage)
	}
	if useCount := countRows(paged, file, rowExtentUses); useCount != expectedUseCount {
		t.Fatalf("%d extents have a count, expected %d", useCount, expectedUseCount)
	}
}

func TestPagedFileBehavesLikeAnUnpagedOne(t *testing.T) {
	patchCount := 0
	for seed := range uint64(10) {
		random, paged, unpaged := rand.New(rand.NewPCG(seed, 0)), newWrittenFile(true), newWrittenFile(false)
		for range 100 {
			before := unpaged.GetInode(paged.id)
			operations := []*pb.Operation{drawSliceOperation(random, before)}
			if random.IntN(5) == 0 {
				operations = append(operations, makeCommit(before.Id, makeStridedChange(&pb.Extent{Sequence: random.Uint64(), Site: 1}, before.Size, before.Size/2, 100, 3, 1)))
			}
			actual, expected := paged.applyOperations(operations...), unpaged.applyOperations(operations...)
			expectCode(t, actual, pb.Code_CODE_OK)
			expectSameInode(t, paged.replica, unpaged.replica, paged.id)
			if !slices.Equal(listClaimedExtents(actual.Unreferenced), listClaimedExtents(expected.Unreferenced)) {
				t.Fatalf("seed %d: the unreferenced extents are %v, expected %v", seed, actual.Unreferenced, expected.Unreferenced)
			}
			if patch := actual.SlicePatches[paged.id]; patch != nil {
				patchCount++
				after := unpaged.GetInode(paged.id)
				patched := &pb.SlicePage{Slices: fragment.PatchSlices(before.Slices, patch)}
				if patch.BaseVersion != before.Version || patch.Version != after.Version || !slices.Equal(Encode(patched), Encode(&pb.SlicePage{Slices: after.Slices})) {
					t.Fatalf("seed %d: the patch from version %d to %d does not give the slices of version %d", seed, patch.BaseVersion, patch.Version, after.Version)
				}
			}
		}
		var destinations []*replica
		for _, file := range []*writtenFile{paged, unpaged} {
			destinations = append(destinations, newReplica(2))
			file.releaseFragment(2, &pb.ReleaseCandidate{Fragment: file.id, Epoch: 1, Staged: fragment.ListExtents(file.GetInode(file.id).Slices)})
			destinations[len(destinations)-1].installTransfers(file.replica)
		}
		if expectSameInode(t, destinations[0], destinations[1], paged.id); countRows(paged.replica, paged.id, rowSlicePage) > 0 {
			t.Fatalf("seed %d: the source has kept pages", seed)
		}
	}
	if patchCount < 250 {
		t.Errorf("%d changes had a patch, expected at least 250", patchCount)
	}
}

// countingStore counts the bytes of the values that are read and written.
type countingStore struct {
	kv.Store
	byteCount int
}

func (store *countingStore) Get(key []byte) ([]byte, bool) {
	value, found := store.Store.Get(key)
	store.byteCount += len(value)
	return value, found
}

func (store *countingStore) Scan(prefix, start []byte, visit func(key, value []byte) bool) {
	store.Store.Scan(prefix, start, func(key, value []byte) bool {
		store.byteCount += len(value)
		return visit(key, value)
	})
}

func (store *countingStore) Set(key, value []byte) {
	store.byteCount += len(value)
	store.Store.Set(key, value)
}

func TestCommitTouchesOnlyItsOwnSlices(t *testing.T) {
	file := newWrittenFile(true)
	large := makeStridedChange(&pb.Extent{Sequence: 1, Site: 1}, 0, 0, 100_000, 10, 10)
	expectCode(t, file.applyOperations(makeCommit(file.id, large)), pb.Code_CODE_OK)
	for _, offset := range []uint64{0, large.Size / 2, large.Size} {
		store, change := &countingStore{Store: file.rows}, makeStridedChange(&pb.Extent{Sequence: 2 + offset, Site: 1}, large.Size, offset, 1, 10, 0)
		result := Apply(1, 0, store, 0, Encode(file.buildCommand(makeCommit(file.id, change)))).(*Result)
		if expectCode(t, result, pb.Code_CODE_OK); store.byteCount > 8<<10 || len(result.Unreferenced) > 0 {
			t.Errorf("the commit at offset %d read and wrote %d bytes and freed %v, expected at most 8 KiB and no extent", offset, store.byteCount, result.Unreferenced)
		}
	}
}

// The pages of a file span several transfers, and its destination can be lost between two of them.
func TestPagedFileIsReclaimedOnlyWhole(t *testing.T) {
	for _, test := range []struct {
		trimmedCount, expectedSliceCount int
		hasBackup                        bool
	}{{0, 100_000, false}, {1, 0, false}, {1, 100_000, true}} {
		trimmedCount, expectedSliceCount, file := test.trimmedCount, test.expectedSliceCount, newWrittenFile(true)
		change := makeStridedChange(&pb.Extent{Sequence: 1, Site: 1}, 0, 0, 100_000, 10, 10)
		file.applyOperations(makeCommit(file.id, change))
		file.releaseFragment(2, &pb.ReleaseCandidate{Fragment: file.id, Epoch: 1, StartsLoan: true})
		if !test.hasBackup {
			file.applyCommand(&pb.Command{Kind: &pb.Command_DropLoanBackups{DropLoanBackups: &pb.DropLoanBackups{Loans: []*pb.Pointer{file.GetLoan(file.id)}}}})
		}
		file.applyCommand(&pb.Command{Kind: &pb.Command_TrimOutbox{TrimOutbox: &pb.TrimOutbox{DestinationSite: 2, ThroughSequence: uint64(trimmedCount)}}})
		reclaim := &pb.Recover_Reclaim{Reclaim: &pb.ReclaimFragments{Copies: []*pb.Pointer{{Fragment: file.id, Epoch: 2}}}}
		file.applyCommand(&pb.Command{Kind: &pb.Command_Recover{Recover: &pb.Recover{RemovedSites: 1 << 2, Step: reclaim}}})
		if sliceCount := len(file.GetInode(file.id).GetSlices()); sliceCount != expectedSliceCount || file.IsOwned(file.id) != (expectedSliceCount > 0) {
			t.Errorf("after %d trimmed transfers the source has %d slices, expected %d", trimmedCount, sliceCount, expectedSliceCount)
		}
	}
}

func TestEncodedSlicesDecodeToTheSameInode(t *testing.T) {
	file := newWrittenFile(true)
	file.applyOperations(makeCommit(file.id, makeStridedChange(&pb.Extent{Sequence: 1, Site: 1}, 0, 0, 1000, 3, 5)))
	expected, sent := file.GetInode(file.id), file.AddEncodedSlices(file.GetHeader(file.id))
	if received := decodeRow[pb.Inode](Encode(sent)); len(sent.Slices) > 0 || len(received.Slices) != 1000 || string(Encode(received)) != string(Encode(expected)) {
		t.Errorf("the sender decoded %d slices and the receiver %d, expected none and the 1000 stored ones", len(sent.Slices), len(received.Slices))
	}
}
