package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
)

// The file phaseFileName holds one of these phases. Formats 1 and 2 have none.
const (
	phaseFileName = "phase"
	// phaseNew: the directory has never served.
	phaseNew = "new\n"
	// phaseServing: a node serves from the directory, or did until it crashed.
	phaseServing = "serving\n"
	phaseStopped = "stopped\n"
)

// diskEvidence keeps the files by which a node judges its data directory at its next start: the
// witness file, the origin file and the phase file.
type diskEvidence struct {
	node      *Node
	witness   *witnessFile
	evictions *evictionRecord
	// phase and isOriginal follow this process's writes.
	phase                 string
	hasOrigin, isOriginal bool
	// hasEarlierFormat means that the directory has not served since its upgrade.
	hasEarlierFormat bool
	// wasNew means that the directory had never served when this process started.
	wasNew bool
	// state is a pb.DiskState.
	state atomic.Int32
}

func openDiskEvidence(node *Node, witnessPath string, identity diskIdentity) (evidence *diskEvidence, err error) {
	evidence = &diskEvidence{node: node}
	if evidence.hasOrigin, evidence.isOriginal, err = checkOrigin(node.directory); err != nil {
		return nil, err
	}
	phase, err := os.ReadFile(filepath.Join(node.directory.Name(), phaseFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	evidence.phase = string(phase)
	// The phase precedes the Raft log, so a log without it is from an earlier format.
	if _, err := os.Stat(filepath.Join(node.directory.Name(), raftDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		evidence.phase = phaseNew
		if err := replaceFile(node.directory, phaseFileName, []byte(phaseNew)); err != nil {
			return nil, err
		}
	}
	evidence.hasEarlierFormat, evidence.wasNew = evidence.phase == "", evidence.phase == phaseNew
	if evidence.witness, err = openWitnessFile(witnessPath, identity); err != nil {
		return nil, err
	}
	if evidence.evictions, err = loadEvictionRecord(evidence.witness, identity.Site); err != nil {
		return nil, errors.Join(err, evidence.Close())
	}
	return evidence, nil
}

func (evidence *diskEvidence) getState() pb.DiskState { return pb.DiskState(evidence.state.Load()) }

func (evidence *diskEvidence) setState(state pb.DiskState) { evidence.state.Store(int32(state)) }

// assessDisk is multiraft.Config.AssessDisk.
func (evidence *diskEvidence) assessDisk(history multiraft.DiskHistory) multiraft.DiskAssessment {
	served := evidence.witness.previous
	isBehind := served != nil && !history.ContainsPosition(served.Position)
	state := evidence.classifyDisk(history, isBehind)
	evidence.setState(state)
	evidence.node.logger.Info("assessed the data directory", "state", state)
	return multiraft.DiskAssessment{
		IsCurrent: state == pb.DiskState_DISK_STATE_CURRENT, IsEmptied: history.IsEmpty(),
		IsSuspect: state == pb.DiskState_DISK_STATE_COPIED || state == pb.DiskState_DISK_STATE_UNPROVEN, IsBehind: isBehind,
	}
}

func (evidence *diskEvidence) classifyDisk(history multiraft.DiskHistory, isBehind bool) pb.DiskState {
	served := evidence.witness.previous
	switch {
	case history.IsEmpty() && isBehind:
		return pb.DiskState_DISK_STATE_EMPTIED
	case history.IsEmpty() || evidence.phase == phaseNew && served == nil:
		return pb.DiskState_DISK_STATE_NEW
	case evidence.isOriginal && !isBehind && served != nil && served.BootHash == evidence.witness.bootHash:
		return pb.DiskState_DISK_STATE_CURRENT
	case !isBehind && (evidence.isOriginal || evidence.phase == phaseNew):
		return pb.DiskState_DISK_STATE_ORIGINAL
	case evidence.phase == phaseServing || evidence.phase == phaseNew || isBehind:
		return pb.DiskState_DISK_STATE_UNPROVEN
	case evidence.hasEarlierFormat && !evidence.hasOrigin:
		return pb.DiskState_DISK_STATE_UPGRADED
	default:
		return pb.DiskState_DISK_STATE_COPIED
	}
}

// recordPosition is multiraft.Config.OnDurable. A disk that does not serve must not displace the record of one that did.
func (evidence *diskEvidence) recordPosition(position multiraft.DiskPosition) {
	if evidence.node.admission.isServing() {
		if err := evidence.witness.storePosition(position); err != nil {
			evidence.node.reportFailure(fmt.Errorf("store the witness file: %w", err))
		}
	}
}

// markServing is repeated while the node serves. Like markOutdated and Close, it must not be called concurrently.
func (evidence *diskEvidence) markServing() error {
	evidence.setState(pb.DiskState_DISK_STATE_CURRENT)
	if err := markOriginal(evidence.node.directory); err != nil {
		return err
	}
	evidence.isOriginal = true
	return evidence.storePhase(phaseServing)
}

// markOutdated makes the next start wait for all sites.
func (evidence *diskEvidence) markOutdated() error {
	if err := evidence.markStopped(); err != nil {
		return err
	}
	return unmarkOriginal(evidence.node.directory)
}

// markStopped leaves the phase of a directory that is not current, which a mere stop does not make a valid backup.
func (evidence *diskEvidence) markStopped() error {
	if !evidence.isOriginal || evidence.getState() < pb.DiskState_DISK_STATE_ORIGINAL {
		return nil
	}
	return evidence.storePhase(phaseStopped)
}

func (evidence *diskEvidence) storePhase(phase string) error {
	if evidence.phase == phase {
		return nil
	}
	err := replaceFile(evidence.node.directory, phaseFileName, []byte(phase))
	if err == nil {
		evidence.phase = phase
	}
	return err
}

// Close requires that the Raft host is closed.
func (evidence *diskEvidence) Close() error {
	if err := evidence.markStopped(); err != nil {
		evidence.node.logger.Warn("cannot mark the data directory as stopped, so a copy of it will need \"roamfs site accept-disks\"", "error", err)
	}
	return errors.Join(evidence.witness.file.Sync(), evidence.witness.file.Close())
}
