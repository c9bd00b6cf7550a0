package diskidentity

import (
	"cmp"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Recovery is what the records of a log say about the disks. Its zero value is that of an empty log.
type Recovery struct {
	latest      *pb.RaftNodeRecord
	runs        []*pb.RaftRun
	siteHistory *pb.SiteHistory
	peers       map[uint32]*pb.RaftPeerRecord
}

// AddRecord replays the next result of Machine.TakeRecord.
func (recovery *Recovery) AddRecord(record *pb.RaftNodeRecord) {
	recovery.latest = record
	if len(record.Runs) > 0 {
		recovery.runs, recovery.siteHistory = record.Runs, record.SiteHistory
	}
	if recovery.peers == nil {
		recovery.peers = make(map[uint32]*pb.RaftPeerRecord)
	}
	for _, peerRecord := range record.Peers {
		recovery.peers[peerRecord.Node] = peerRecord
	}
}

// GetLatestRecord returns nil for an empty log.
func (recovery *Recovery) GetLatestRecord() *pb.RaftNodeRecord { return recovery.latest }

// NewMachine begins a run on the disk of recovery. isInconsistent states that its log and its store do not belong together.
func NewMachine(config Config, host Host, recovery *Recovery, isInconsistent bool) *Machine {
	incarnation, generation := recovery.latest.GetIncarnation(), recovery.latest.GetGeneration()
	machine := &Machine{
		config: config, host: host,
		incarnation: incarnation, nextIncarnation: incarnation, generation: generation, startGeneration: generation,
		runID: config.Random.Uint64(), siteFingerprint: cmp.Or(recovery.latest.GetSiteFingerprint(), config.SiteFingerprint),
		siteHistory: recovery.siteHistory, verificationTime: host.GetTime().Add(verificationTimeout), isInconsistent: isInconsistent,
	}
	machine.disk = config.AssessDisk(DiskHistory{incarnation, generation, recovery.runs})
	machine.runs = appendRun(recovery.runs, machine.runID, generation)
	machine.nextRuns, machine.areRunsChanged = machine.runs, true
	for _, record := range recovery.peers {
		remote := machine.getPeer(record.Node)
		remote.record, remote.isUnmetSinceCopy = DiskPosition{record.Incarnation, record.RunId, record.Generation}, record.IsUnmetSinceCopy
		remote.servedRecord = DiskPosition{record.Incarnation, record.ServedRunId, record.ServedGeneration}
	}
	return machine
}

// HasUnsavedIncarnation reports whether a batch must be written although no replica runs.
func (machine *Machine) HasUnsavedIncarnation() bool {
	return machine.nextIncarnation != machine.incarnation
}

// RequestCheckpoint makes the next record complete, so that the log may discard the earlier ones.
func (machine *Machine) RequestCheckpoint() {
	for _, remote := range machine.peers {
		remote.isRecordChanged = true
	}
	machine.areRunsChanged = true
	machine.host.RequestBatch()
}

// TakeRecord returns the record of the next batch, and the state of the disk once that is durable. It has only what has changed.
func (machine *Machine) TakeRecord() (*pb.RaftNodeRecord, DiskPosition) {
	record := &pb.RaftNodeRecord{Incarnation: machine.nextIncarnation, Generation: machine.generation + 1, SiteFingerprint: machine.siteFingerprint}
	if machine.areRunsChanged {
		record.Runs, record.SiteHistory, machine.areRunsChanged = machine.nextRuns, machine.siteHistory, false
	}
	for _, remote := range machine.peers {
		if remote.isRecordChanged {
			remote.isRecordChanged = false
			record.Peers = append(record.Peers, &pb.RaftPeerRecord{
				Node: remote.node, Incarnation: remote.record.Incarnation, RunId: remote.record.RunID, Generation: remote.record.Generation,
				IsUnmetSinceCopy: remote.isUnmetSinceCopy, ServedRunId: remote.servedRecord.RunID, ServedGeneration: remote.servedRecord.Generation,
			})
		}
	}
	return record, DiskPosition{record.Incarnation, machine.getNextRunID(), record.Generation}
}

// FinishRecord publishes the record of a batch that has become durable.
func (machine *Machine) FinishRecord(record *pb.RaftNodeRecord) {
	machine.generation = record.Generation
	if record.Incarnation == machine.incarnation {
		return
	}
	machine.incarnation, machine.disk, machine.isRejected, machine.isInconsistent = record.Incarnation, DiskAssessment{}, false, false
	if record.Incarnation != FounderIncarnation {
		machine.runID, machine.runs, machine.startGeneration = machine.getNextRunID(), machine.nextRuns, record.Generation
		for _, remote := range machine.peers {
			remote.agreement = agreement{}
		}
	}
	machine.startReplicas()
}
