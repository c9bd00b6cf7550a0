package state

import (
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Result is the outcome of a command.
type Result struct {
	// Code is CODE_BUSY or CODE_NOT_OWNER if the command had no effect and may be repeated.
	Code  pb.Code
	Errno syscall.Errno
	// IsDuplicate means that Code, Errno, Created and WriteOffset are those of an earlier copy of the mutation.
	IsDuplicate bool
	Created     uint64
	// EarlierSnapshots is the result of a CreateDraft with a snapshot_source.
	EarlierSnapshots []uint64
	// WriteOffset is that of the bytes of a WriteThrough.
	WriteOffset uint64
	// Serial identifies the intent that a Prepare stored.
	Serial uint64
	// Fragments lists the fragments that were changed, released or installed.
	Fragments []uint64
	// ChangedEntries has one element for each increment of a directory's data_version. A removed entry has no child.
	ChangedEntries []*pb.ChildLink
	// AppliedChanges has the indices of the changes that an ApplyChanges has not skipped.
	AppliedChanges []uint32
	// Parents has the directory of each link of the installed fragments.
	Parents []uint64
	// Unreferenced lists extents that their site may no longer need.
	Unreferenced []*pb.ExtentClaim
	// SlicePatches has the change of each file whose slices were in pages, if one patch describes it.
	SlicePatches map[uint64]*pb.SlicePatch
	// RegistryChanges has the command if it was a ChangeHolderRegistry, or the changes of a RegistryBatch.
	RegistryChanges []*pb.ChangeHolderRegistry
	// LeaseSummaries is the command, if it was one.
	LeaseSummaries *pb.SummarizeLeases
	// DiscardedTrash has the entries and tombstones that a DiscardTrash has deleted or emptied.
	DiscardedTrash []*pb.TrashEntry
	// StartsTrash states that the command has added an entry to an empty trash.
	StartsTrash bool
}

// machine applies one command.
type machine struct {
	View
	store       kv.Store
	site, shard uint32
	index       uint64
	// startsTrash becomes Result.StartsTrash.
	startsTrash bool
	// mayPrecedeBaseline is the result of Program.mayPrecedeBaseline.
	mayPrecedeBaseline bool
}

// Apply applies the encoded pb.Command at log position index to the rows of shard at site.
// It returns a *Result.
func Apply(site, shard uint32, store kv.Store, index uint64, encoded []byte) any {
	return ApplyInProgram(format.Latest, site, shard, store, index, encoded)
}

// ApplyInProgram is Apply in a program that knows the formats up to latest.
func ApplyInProgram(latest format.Version, site, shard uint32, store kv.Store, index uint64, encoded []byte) any {
	return Program{Latest: latest}.Apply(site, shard, store, index, encoded)
}

// Apply is the function Apply in program.
func (program Program) Apply(site, shard uint32, store kv.Store, index uint64, encoded []byte) any {
	command := new(pb.Command)
	if err := command.UnmarshalVTUnsafe(encoded); err != nil {
		panic(fmt.Errorf("decode command %d of shard %d: %w", index, shard, err))
	}
	state := &machine{View: NewView(store), store: store, site: site, shard: shard, index: index, mayPrecedeBaseline: program.mayPrecedeBaseline(command)}
	if err := state.adoptFormat(command, encoded, program.Latest); err != nil {
		panic(fmt.Errorf("apply command %d of shard %d: %w", index, shard, err))
	}
	result := new(Result)
	switch kind := command.Kind.(type) {
	case *pb.Command_CreateRoot:
		state.createRoot(kind.CreateRoot)
	case *pb.Command_Execute:
		result = state.applyExecute(kind.Execute)
	case *pb.Command_Prepare:
		result = state.applyPrepare(kind.Prepare)
	case *pb.Command_Resolve:
		result = state.applyResolve(kind.Resolve)
	case *pb.Command_ForgetDecision:
		store.Delete(makeDecisionKey(kind.ForgetDecision))
	case *pb.Command_Release:
		result = state.applyRelease(kind.Release)
	case *pb.Command_Install:
		result = state.applyInstall(kind.Install)
	case *pb.Command_ApplyChanges:
		result = state.applyChanges(kind.ApplyChanges)
	case *pb.Command_DiscardTrash:
		result = state.discardTrash(kind.DiscardTrash)
	case *pb.Command_RecordPeerTrash:
		state.recordPeerTrash(kind.RecordPeerTrash)
	case *pb.Command_SetMoveOrders:
		result = state.setMoveOrders(kind.SetMoveOrders)
	case *pb.Command_StoreEntries:
		result = state.storeEntries(kind.StoreEntries)
	case *pb.Command_DiscardEntryCopy:
		state.discardEntryCopy(kind.DiscardEntryCopy)
	case *pb.Command_TrimOutbox:
		state.trimOutbox(kind.TrimOutbox)
	case *pb.Command_UpdatePointers:
		state.updatePointers(kind.UpdatePointers)
	case *pb.Command_ChangeHolderRegistry:
		result = state.changeRegistry(kind.ChangeHolderRegistry)
	case *pb.Command_RegistryBatch:
		result = state.applyRegistryBatch(kind.RegistryBatch)
	case *pb.Command_ChangeOrphanHolds:
		state.changeOrphanHolds(kind.ChangeOrphanHolds)
	case *pb.Command_SummarizeLeases:
		result.LeaseSummaries = kind.SummarizeLeases
	case *pb.Command_StoreWorkingSet:
		state.storeWorkingSet(kind.StoreWorkingSet)
	case *pb.Command_StorePin:
		state.storePin(kind.StorePin)
	case *pb.Command_RevokePin:
		state.revokePin(kind.RevokePin)
	case *pb.Command_DropPins:
		for _, directory := range kind.DropPins.Fragments {
			state.dropUnusedPin(directory)
		}
	case *pb.Command_ClearPinRequests:
		for _, directory := range kind.ClearPinRequests.Directories {
			state.clearPinRequest(directory, kind.ClearPinRequests.ThroughIndex)
		}
	case *pb.Command_CreateDraft:
		result = state.createDraft(kind.CreateDraft)
	case *pb.Command_FreezeFragments:
		result = state.freezeFragments(kind.FreezeFragments)
	case *pb.Command_ThawFragments:
		result = state.thawFragments(kind.ThawFragments)
	case *pb.Command_ChangeReferences:
		result = state.changeReferences(kind.ChangeReferences)
	case *pb.Command_DropLoanBackups:
		state.dropLoanBackups(kind.DropLoanBackups)
	case *pb.Command_Recover:
		result = state.applyRecover(kind.Recover)
	default:
		panic(fmt.Errorf("command %d of shard %d has an unknown kind: a newer version wrote it", index, shard))
	}
	result.StartsTrash = state.startsTrash
	return result
}

// setFlag creates or deletes a row without a value.
func (state *machine) setFlag(key []byte, isSet bool) {
	if isSet {
		state.store.Set(key, nil)
	} else {
		state.store.Delete(key)
	}
}

func (state *machine) setCounter(counter uint64, site uint32, value uint64) {
	state.store.Set(makeKey(tableCounter, counter, uint64(site)), encodeNumber(value))
}

// advanceCounter adds count to a counter and returns the first new value.
func (state *machine) advanceCounter(counter uint64, site uint32, count uint64) uint64 {
	previous := state.getCounter(counter, site)
	state.setCounter(counter, site, previous+count)
	return previous + 1
}

// createRoot makes the root writable by everyone and sticky, like /tmp, so that a new cluster is
// usable before an administrator sets its permissions.
func (state *machine) createRoot(command *pb.CreateRoot) {
	if state.IsOwned(fragment.RootID) || state.GetPointer(fragment.RootID) != nil {
		return
	}
	root := NewInode(fragment.RootID, &pb.Inode{Mode: syscall.S_IFDIR | syscall.S_ISVTX | 0o777}, command.TimeNs)
	state.store.Set(makeRowKey(root.Id, rowInode), Encode(root))
}

// IsOrphan reports whether inode was unlinked.
func IsOrphan(inode *pb.Inode) bool { return len(inode.Links) == 0 && inode.Id != fragment.RootID }

// indexLinks adds or removes the rows of tableChildLink for links of inode.
func (state *machine) indexLinks(inode *pb.Inode, links []*pb.ParentLink, isPresent bool) {
	for _, link := range links {
		if key := makeLinkKey(link, inode.Id); isPresent {
			state.store.Set(key, []byte{byte(inode.Mode >> fileTypeShift)})
		} else {
			state.store.Delete(key)
		}
	}
}

// removeRows deletes the rows of id in tableFragment and returns them.
func (state *machine) removeRows(id uint64) []*pb.Row {
	state.unshareContent(id)
	return state.removePrefix(makeKey(tableFragment, id))
}

// removePrefix deletes the rows whose keys start with prefix and returns them.
func (state *machine) removePrefix(prefix []byte) []*pb.Row { return state.removeRange(prefix, nil) }

// removeRange is removePrefix for the keys from start on.
func (state *machine) removeRange(prefix, start []byte) []*pb.Row {
	var rows []*pb.Row
	state.store.Scan(prefix, start, func(key, value []byte) bool {
		rows = append(rows, &pb.Row{Key: append([]byte(nil), key...), Value: append([]byte(nil), value...)})
		return true
	})
	for _, row := range rows {
		state.store.Delete(row.Key)
	}
	return rows
}

// listClaims returns the claims of the extents in slices of file.
func listClaims(file uint64, slices []*pb.Slice) []*pb.ExtentClaim {
	var claims []*pb.ExtentClaim
	for _, extent := range fragment.ListExtents(slices) {
		claims = append(claims, &pb.ExtentClaim{Extent: extent.CloneVT(), File: file})
	}
	return claims
}
