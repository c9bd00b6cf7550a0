package diskidentity

// Status describes the relation of a node to its site.
type Status struct {
	// VerifiedRunID is the argument with which peers call AgreesWith, or 0 unless Machine.IsVerified.
	VerifiedRunID uint64
	Incarnation   uint64
	// IsServing means that the site is admitted, and that a local replica has a leader.
	IsServing bool
	// NeedsRenewal means that the disk is empty or not part of the site's history. The node takes a new
	// incarnation once its groups have leaders without it.
	NeedsRenewal bool
	// LeadingNodes lead a group of the history that serves. It is empty unless NeedsRenewal.
	LeadingNodes []uint32
	// ObjectingNodes have seen a state that the disk lacks, and keep the node from its groups.
	ObjectingNodes []uint32
	// MissingNodes have not confirmed the disk.
	MissingNodes []uint32
}

// GetStatus returns the relation of the node to its site.
func (machine *Machine) GetStatus() (status Status) {
	status.Incarnation, status.IsServing, status.NeedsRenewal = machine.incarnation, machine.isServing(), machine.needsRenewal()
	for _, remote := range machine.peers {
		if status.NeedsRenewal && machine.isLeading(remote) {
			status.LeadingNodes = append(status.LeadingNodes, remote.node)
		}
	}
	if machine.IsVerified() {
		status.VerifiedRunID = machine.runID
		return status
	}
	status.MissingNodes = machine.listMissingVerdicts()
	for _, remote := range machine.peers {
		if machine.obeysObjection(remote) {
			status.ObjectingNodes = append(status.ObjectingNodes, remote.node)
		}
	}
	return status
}
