package volume

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// ListReferenced implements session.Handler. A result may be repeated.
func (handler sessionHandler) ListReferenced(orphans []uint64) (referenced []uint64) {
	volume := handler.volume
	if list := volume.config.ListReferenced; list != nil {
		referenced = list(orphans)
	}
	for _, id := range orphans {
		if volume.states.isOpen(volume.states.findState(id)) || volume.isHoldingDraft(id) {
			referenced = append(referenced, id)
		}
	}
	if slices.ContainsFunc(orphans, fragment.IsSealed) {
		for _, state := range volume.states.listStates() {
			if root := fragment.GetFragmentID(state.id); root != state.id && slices.Contains(orphans, root) {
				referenced = append(referenced, root)
			}
		}
	}
	return referenced
}

// ListOpenFiles implements session.Handler.
func (handler sessionHandler) ListOpenFiles() (open []uint64) {
	for _, state := range handler.volume.states.listStates() {
		if handler.volume.states.isOpen(state) {
			open = append(open, fragment.GetFragmentID(state.id))
		}
	}
	return open
}
