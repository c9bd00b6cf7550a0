package raftsim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

// batchesPerSegment is small, so that short runs trim the log and need snapshots.
const batchesPerSegment = 4

// Disk is the durable state of a machine. The values in it are immutable.
type Disk struct {
	// Generation is the cluster generation. An empty disk takes that of the site at its first start.
	Generation int

	batches    []core.Batch
	firstBatch uint64 // the position of batches[0] among all batches ever written
	groups     map[uint32]groupContents
}

type groupContents struct {
	state   *pb.RaftReplicaState
	rows    *kv.Memory
	version uint64 // the number of commits
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{groups: make(map[uint32]groupContents)} }

// Clone returns a copy, to which the machine can later be rolled back.
func (disk *Disk) Clone() *Disk {
	return &Disk{disk.Generation, slices.Clone(disk.batches), disk.firstBatch, maps.Clone(disk.groups)}
}

// GetSegmentCount returns the number of full log segments.
func (disk *Disk) GetSegmentCount() int { return len(disk.batches) / batchesPerSegment }

// getPlacement uses a location's Offset for the batch in its segment, and Length for the record.
func (disk *Disk) getPlacement(index int) core.Placement {
	position := disk.firstBatch + uint64(index)
	placement := core.Placement{Segment: position / batchesPerSegment}
	for record := range disk.batches[index].Records {
		placement.Records = append(placement.Records,
			core.Location{Segment: placement.Segment, Offset: uint32(position % batchesPerSegment), Length: uint32(record)})
	}
	return placement
}

func (disk *Disk) buildRecovery() *core.Recovery {
	var states []*pb.RaftReplicaState
	for _, contents := range disk.groups {
		states = append(states, contents.state)
	}
	recovery := core.NewRecovery(states)
	for index, batch := range disk.batches {
		recovery.AddBatch(batch, disk.getPlacement(index))
	}
	return recovery
}

// diskLog implements core.Log.
type diskLog struct{ process *Process }

func (log diskLog) Append(batch core.Batch, done func(core.Placement)) {
	machine := log.process.Machine
	log.process.scheduleAfter(machine.DiskLatency, func() {
		machine.Disk.batches = append(machine.Disk.batches, batch)
		placement := machine.Disk.getPlacement(len(machine.Disk.batches) - 1)
		log.process.scheduleAfter(machine.ExecutorLatency, func() { done(placement) })
	})
}

func (log diskLog) Read(locations []core.Location, done func([]*pb.RaftLogRecord, error)) {
	disk := log.process.Machine.Disk
	log.process.scheduleAfter(log.process.Machine.DiskLatency, func() {
		var records []*pb.RaftLogRecord
		for _, location := range locations {
			position := location.Segment*batchesPerSegment + uint64(location.Offset)
			if position < disk.firstBatch {
				done(nil, fmt.Errorf("segment %d has been released", location.Segment))
				return
			}
			records = append(records, disk.batches[position-disk.firstBatch].Records[location.Length])
		}
		done(records, nil)
	})
}

func (log diskLog) Release(segment uint64) {
	disk := log.process.Machine.Disk
	log.process.scheduleAfter(log.process.Machine.DiskLatency, func() {
		if disk.firstBatch < segment*batchesPerSegment {
			disk.batches, disk.firstBatch = disk.batches[batchesPerSegment:], disk.firstBatch+batchesPerSegment
			log.Release(segment)
		}
	})
}

// store implements core.Store. Its groups are lost in a crash.
type store struct {
	process *Process
	groups  map[uint32]*groupStore
}

func newStore(process *Process) *store {
	return &store{process: process, groups: make(map[uint32]*groupStore)}
}

func (store *store) getGroup(number uint32) *groupStore {
	if store.groups[number] == nil {
		group := &groupStore{Memory: kv.NewMemory(), disk: store.process.Machine.Disk}
		if contents, found := group.disk.groups[number]; found {
			group.state, group.Memory, group.version = contents.state, contents.rows.Clone(), contents.version
		}
		store.groups[number] = group
	}
	return store.groups[number]
}

func (store *store) OpenGroup(number uint32) core.GroupStore { return store.getGroup(number) }

func (store *store) Create(states []*pb.RaftReplicaState, done func()) {
	for _, state := range states {
		store.getGroup(state.Group).Commit(state)
	}
	store.Flush(done)
}

// Flush persists no more than it must: the commits before the call.
func (store *store) Flush(done func()) {
	copies := make(map[*groupStore]groupContents)
	for _, group := range store.groups {
		copies[group] = group.copyContents()
	}
	store.process.scheduleAfter(store.process.Machine.DiskLatency, func() {
		for group, contents := range copies {
			group.persistContents(contents)
		}
		store.process.scheduleAfter(store.process.Machine.DiskLatency, done)
	})
}

// groupStore implements core.GroupStore. Writes need no batch, as each event is atomic.
type groupStore struct {
	*kv.Memory
	state   *pb.RaftReplicaState
	version uint64
	disk    *Disk
}

func (group *groupStore) copyContents() groupContents {
	return groupContents{group.state, group.Clone(), group.version}
}

func (group *groupStore) persistContents(contents groupContents) {
	if contents.state != nil && contents.version > group.disk.groups[contents.state.Group].version {
		group.disk.groups[contents.state.Group] = contents
	}
}

func (group *groupStore) ingestRows(state *pb.RaftReplicaState, rows *kv.Memory) {
	group.Memory = rows
	group.Commit(state)
	group.persistContents(group.copyContents())
}

func (group *groupStore) Commit(state *pb.RaftReplicaState) {
	group.state, group.version = state, group.version+1
}

func (group *groupStore) Destroy(tombstone *pb.RaftReplicaState) {
	group.ingestRows(tombstone, kv.NewMemory())
}
