package sealedtree

import (
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const scheduledTime = "2026-12-01T093000Z"

// unreachableCluster answers no read. It records the mutations.
type unreachableCluster struct {
	ScheduleCluster
	mutations    []*pb.Mutation
	removedSites uint32
}

func (*unreachableCluster) Call(*pb.Message) (*pb.Reply, error) { return nil, syscall.EHOSTUNREACH }
func (*unreachableCluster) IsFormatActive(format.Version) bool  { return true }
func (*unreachableCluster) ListSites() []uint32                 { return []uint32{1} }
func (cluster *unreachableCluster) GetRemovedSites() uint32     { return cluster.removedSites }

func (*unreachableCluster) RunAll(count, limit int, function func(index int) error) error {
	return new(busyShard).RunAll(count, limit, function)
}

func (*unreachableCluster) LoadTree(uint64) (*Tree, error) { return nil, syscall.EHOSTUNREACH }

func (cluster *unreachableCluster) Mutate(mutation *pb.Mutation) (*pb.Reply, error) {
	cluster.mutations = append(cluster.mutations, mutation)
	return new(pb.Reply), nil
}

func newNamedDirectory(id uint64, name string) *pb.Inode {
	return &pb.Inode{Id: id, Links: []*pb.ParentLink{{Name: []byte(name)}}}
}

func TestDisplacedSnapshotsOfEquallyNamedTreesHaveDifferentNames(t *testing.T) {
	for _, name := range []string{"work", strings.Repeat("w", 230)} {
		first, second := formatNameSuffix(newNamedDirectory(topID, name), true), formatNameSuffix(newNamedDirectory(topID+2, name), true)
		if first == second || len(scheduledTime+first) > fragment.MaxNameLength {
			t.Errorf("the suffixes are %q and %q, expected two that differ and fit into a name", first, second)
		}
	}
}

func TestOnlyScheduledSnapshotsAreLeftOutWithoutAnOmission(t *testing.T) {
	step := &scheduleStep{Schedule: &Schedule{source: topID}, policyPaths: policyPaths{sourcePath: []*pb.Inode{newNamedDirectory(topID, "show")}}}
	top := &pb.SealedNode{Inode: new(pb.Inode), Entries: []*pb.Entry{
		{Name: []byte(scheduledTime + "-delivery"), Child: fragment.NewSealedRootID(2, 0, 1)},
		{Name: []byte(scheduledTime + "-show"), Child: fragment.NewSealedRootID(2, 0, 2)},
	}}
	build := &builder{
		cluster: new(unreachableCluster), captured: map[uint64]*capturedFragment{topID: {node: top}},
		options: SealOptions{omissions: &omissionPolicy{isPresumedScheduled: step.isPresumedScheduled}},
	}
	if err := build.omitScheduledSnapshots(); err != nil || len(top.Entries) != 1 || string(top.Entries[0].Name) != scheduledTime+"-delivery" {
		t.Errorf("the walk gets %v after the error %v, expected only the delivery", top.Entries, err)
	}
}

func TestPolicyOfRootRestrictsTheSnapshotsOfAnEarlierPolicy(t *testing.T) {
	entry := &pb.Entry{Name: []byte(scheduledTime), Child: fragment.NewSealedRootID(1, 0, 1)}
	snapshot := &scheduledSnapshot{
		root: entry.Child, top: &pb.Inode{Mode: 0o755}, seal: &pb.Seal{Uid: 1000, Scheduled: &pb.ScheduledSnapshot{Source: topID, Name: entry.Name}},
	}
	step := &scheduleStep{
		Schedule: &Schedule{source: topID, snapshots: map[uint64]*scheduledSnapshot{entry.Child: snapshot}}, cluster: new(unreachableCluster),
		policy: new(pb.Protection), caller: new(pb.Credentials), policyPaths: policyPaths{sourcePath: []*pb.Inode{{Mode: 0o750}}},
	}
	step.findOwnSnapshots([]*pb.Entry{entry}, nil)
	if err := step.restrictSnapshots(); len(step.own) > 0 || err == nil || !strings.Contains(err.Error(), "restrict the permissions") {
		t.Errorf("the policy owns %d snapshots and has the error %v, expected none and an attempt to restrict it", len(step.own), err)
	}
}

func TestRetainedBytesIgnoreAManualBase(t *testing.T) {
	manual := &baseSnapshot{tree: &Tree{Root: &pb.Inode{Id: 1}}, nodes: map[uint64]baseNode{quietFileID: {size: 100}}}
	for previous, expected := range []uint64{0, 100, 0} {
		build := &builder{cluster: new(unreachableCluster), packer: &packer{base: manual}, options: SealOptions{previousSnapshot: uint64(previous)}}
		mark := new(pb.ScheduledSnapshot)
		if build.loadPreviousSnapshot().recordRetained(mark, nil); mark.RetainedBytes != expected {
			t.Errorf("after snapshot %d, with the base 1, %d bytes are retained, expected %d", previous, mark.RetainedBytes, expected)
		}
	}
}

func TestOldestSnapshotRetainsNothing(t *testing.T) {
	cluster := new(unreachableCluster)
	step := &scheduleStep{cluster: cluster, caller: &pb.Credentials{Uid: 1000}, policyPaths: policyPaths{targetPath: []*pb.Inode{{}}}}
	for root := range uint64(2) {
		step.own = append(step.own, &scheduledSnapshot{root: root + 1, seal: &pb.Seal{Scheduled: &pb.ScheduledSnapshot{RetainedBytes: 7}}})
	}
	for range 2 {
		if err := step.clearOldestRetained(); err != nil || len(cluster.mutations) != 1 || cluster.mutations[0].GetUpdate().Fragment != 1 {
			t.Fatalf("the mutations are %v after the error %v, expected one of the oldest snapshot", cluster.mutations, err)
		}
	}
}

func TestSnapshotThatTheRepairNamesKeepsItsPath(t *testing.T) {
	cluster := &unreachableCluster{removedSites: 1 << 2}
	step := &scheduleStep{
		Schedule: &Schedule{source: topID}, cluster: cluster, caller: new(pb.Credentials),
		policy: &pb.Protection{SnapshotDirectory: fragment.RootID}, policyPaths: policyPaths{targetPath: []*pb.Inode{{}}},
	}
	for _, removedSites := range []uint32{0, 0, 1 << 2} {
		step.own = append(step.own, &scheduledSnapshot{directory: topID, seal: &pb.Seal{Scheduled: &pb.ScheduledSnapshot{RemovedSites: &removedSites}}})
	}
	if err := step.returnDisplacedSnapshots(); err != nil || len(cluster.mutations) != 2 || step.own[1].directory != topID {
		t.Errorf("the mutations are %v after the error %v, expected that only the last snapshot before the removal stays", cluster.mutations, err)
	}
}

func TestFileWithAnotherIDAndTheSameExtentsRetainsNothing(t *testing.T) {
	makeFile := func(sequence uint64) *pb.Inode {
		return &pb.Inode{Size: 100, Slices: []*pb.Slice{{Length: 100, Extent: &pb.Extent{Mount: 1, Sequence: sequence}}}}
	}
	earlier := baseNode{size: 100, extentsHash: hashExtents(makeFile(0))}
	for sequence, expected := range []uint64{100, 200} {
		mark := new(pb.ScheduledSnapshot)
		base := &baseSnapshot{nodes: map[uint64]baseNode{1: earlier, 2: earlier}}
		if base.recordRetained(mark, map[uint64]*builtNode{3: {SealedNode: &pb.SealedNode{Inode: makeFile(uint64(sequence))}}}); mark.RetainedBytes != expected {
			t.Errorf("beside a new file with extent %d, %d bytes are retained, expected %d", sequence, mark.RetainedBytes, expected)
		}
	}
}
