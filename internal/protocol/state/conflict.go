package state

import (
	"bytes"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Conflict is a transient reason why an operation cannot be applied.
type Conflict int

// The leader removes a conflict and proposes the operation again.
const (
	NoConflict Conflict = iota
	// IntentConflict is a conflicting prepared operation.
	IntentConflict
	// WriterConflict is the write lease of another mount.
	WriterConflict
	// PinConflict is a path pin that has not been revoked.
	PinConflict
	// FreezeConflict is a freeze whose draft is not known to be decided.
	FreezeConflict
)

// FindConflict returns what keeps operation of origin from being applied to inode.
func FindConflict(inode *pb.Inode, intents []*pb.Intent, operation *pb.Operation, origin *pb.Origin) Conflict {
	switch {
	case FindConflictingIntent(intents, operation) != nil:
		return IntentConflict
	case isHeldBack(inode, operation):
		return FreezeConflict
	case inode.Writer != nil && inode.Writer.Mount != origin.GetMount() && needsCommittedState(operation):
		return WriterConflict
	case inode.PinSites != 0 && inode.PinClock > operation.RevokedPinClock && RevokesPins(operation):
		return PinConflict
	}
	return NoConflict
}

// needsCommittedState reports whether operation depends on what a write lease holder may have buffered.
func needsCommittedState(operation *pb.Operation) bool {
	switch operation.Kind.(type) {
	case *pb.Operation_SetAttributes, *pb.Operation_AcquireWrite, *pb.Operation_WriteThrough, *pb.Operation_SetEntry:
		return true
	}
	return isDirectoryRemoval(operation) || isACLChange(operation)
}

func isDirectoryRemoval(operation *pb.Operation) bool {
	change := operation.GetChangeLink()
	return change != nil && change.Added == nil && fragment.IsDirectory(operation.Fragment)
}

// IsLeased reports whether operation changes state that read leases cover.
func IsLeased(operation *pb.Operation) bool {
	switch kind := operation.Kind.(type) {
	case *pb.Operation_SetLock, *pb.Operation_CommitLocks, *pb.Operation_SetPin, *pb.Operation_CheckParent, *pb.Operation_SetCopies, *pb.Operation_Settle,
		*pb.Operation_CheckCreation:
		return false
	case *pb.Operation_RevokeLockDelegation:
		return !kind.RevokeLockDelegation.IsUnderWriteLease
	}
	return true
}

// RevokesPins reports whether operation changes state that path pins cover.
func RevokesPins(operation *pb.Operation) bool {
	changesPermissions := setsPermissions(operation) || operation.GetDetachSites() != 0 // A restored directory may differ from its pins.
	return operation.GetSetQuota() != nil || fragment.IsDirectory(operation.Fragment) && (changesPermissions || operation.GetChangeLink() != nil)
}

func setsPermissions(operation *pb.Operation) bool {
	attributes := operation.GetSetAttributes()
	return isACLChange(operation) || operation.GetSetGuard() != nil || attributes != nil && (attributes.Mode != nil || attributes.Uid != nil || attributes.Gid != nil)
}

// FindConflictingIntent returns an intent that must be resolved before operation, or nil.
func FindConflictingIntent(intents []*pb.Intent, operation *pb.Operation) *pb.Intent {
	for _, intent := range intents {
		// The permissions that a change of an entry was checked against must last until its decision.
		if setsPermissions(operation) && intent.Prepare.Origin.GetCredentials().GetIsChecked() &&
			slices.ContainsFunc(intent.Prepare.Operations, func(prepared *pb.Operation) bool { return prepared.GetSetEntry() != nil }) {
			return intent
		}
	}
	return findIntent(intents, func(prepared *pb.Operation) bool { return areConflicting(prepared, operation) })
}

// FindReadConflict returns an intent that must be resolved before read is answered, or nil. A change
// of other entries of a directory affects only its times and counts, and is not reported.
func FindReadConflict(intents []*pb.Intent, read *pb.Read) *pb.Intent {
	return findIntent(intents, func(prepared *pb.Operation) bool {
		if entry := prepared.GetSetEntry(); entry != nil {
			return read.List || bytes.Equal(entry.Entry.Name, read.Name)
		}
		return IsLeased(prepared)
	})
}

// FindLeaseConflict returns an intent on state that read leases cover, or nil.
func FindLeaseConflict(intents []*pb.Intent) *pb.Intent { return findIntent(intents, IsLeased) }

func findIntent(intents []*pb.Intent, matches func(*pb.Operation) bool) *pb.Intent {
	for _, intent := range intents {
		for _, prepared := range intent.Prepare.Operations {
			if matches(prepared) {
				return intent
			}
		}
	}
	return nil
}

// areConflicting is as narrow as correctness allows, because an intent whose coordinator is cut off
// stays until the link heals.
func areConflicting(prepared, operation *pb.Operation) bool {
	switch {
	case IsLockOperation(operation) || operation.GetFenceMount() != nil || operation.GetSettle() != nil || operation.GetCheckCreation() != nil:
		return false
	case !fragment.IsDirectory(operation.Fragment) || isDirectoryRemoval(prepared) || isDirectoryRemoval(operation) || prepared.GetPublishDraft() != nil:
		return true
	case prepared.GetCheckParent() != nil:
		return operation.GetChangeLink() != nil
	case prepared.GetSetEntry() != nil:
		return operation.GetAcquireWrite() != nil ||
			bytes.Equal(prepared.GetSetEntry().Entry.Name, operation.GetSetEntry().GetEntry().GetName())
	}
	// prepared moves or creates the directory.
	return operation.GetSetEntry() == nil
}
