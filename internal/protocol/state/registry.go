package state

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// ListCandidates returns the mounts of the latest pb.CandidateList.
func (view View) ListCandidates() []uint64 {
	return getMessage[pb.CandidateList](view, makeKey(tableCandidates)).GetMounts()
}

func (state *machine) applyRegistryBatch(batch *pb.RegistryBatch) *Result {
	if len(batch.Candidates.GetMounts()) > 0 {
		state.store.Set(makeKey(tableCandidates), Encode(batch.Candidates))
	} else if batch.Candidates != nil {
		state.store.Delete(makeKey(tableCandidates))
	}
	return state.changeRegistry(batch.Changes...)
}

func (state *machine) changeRegistry(changes ...*pb.ChangeHolderRegistry) *Result {
	for _, change := range changes {
		state.setFlag(makeKey(tableHolderRegistry, uint64(change.Site), change.Mount), !change.Remove)
		if change.ChangesRegistration {
			state.setFlag(makeKey(tableMount, change.Mount), !change.Remove)
		}
		if change.HasExited {
			state.recordExit(change.Mount)
		}
		state.updateSilentMount(change)
	}
	return &Result{RegistryChanges: changes}
}
