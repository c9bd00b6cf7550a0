package volume

// ListReferenced implements session.Handler. A result may be repeated.
func (handler sessionHandler) ListReferenced(orphans []uint64) (referenced []uint64) {
	volume := handler.volume
	if list := volume.config.ListReferenced; list != nil {
		referenced = list(orphans)
	}
	for _, id := range orphans {
		if volume.states.isOpen(volume.states.findState(id)) {
			referenced = append(referenced, id)
		}
	}
	return referenced
}
