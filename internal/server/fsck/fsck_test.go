package fsck

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// fakeCluster is two sites with one shard each, whose rows come from the real state machine.
type fakeCluster struct {
	t     *testing.T
	mutex sync.Mutex
	// stores is indexed by site number.
	stores        [3]kv.Store
	index         uint64
	files         []uint64
	downSite      uint32
	replicaCounts *pb.FsckReplicaCounts
	isDiverged    bool
	// beforeRead, if not nil, runs before each read of a site's rows.
	beforeRead func(site uint32)
}

// newFakeCluster creates fileCount files with one extent each in the root directory at site 1.
func newFakeCluster(t *testing.T, fileCount int) *fakeCluster {
	fake := &fakeCluster{t: t, stores: [3]kv.Store{nil, kv.NewMemory(), kv.NewMemory()}, replicaCounts: &pb.FsckReplicaCounts{Durable: 3}}
	fake.applyCommand(1, &pb.Command{Kind: &pb.Command_CreateRoot{CreateRoot: &pb.CreateRoot{}}})
	for index := range fileCount {
		file := fake.createFragment(fragment.RootID, fmt.Appendf(nil, "%0200d", index), syscall.S_IFREG)
		fake.editInode(file, func(inode *pb.Inode) {
			inode.Slices = []*pb.Slice{{Length: 1, Extent: &pb.Extent{Mount: 1, Sequence: file, Length: 1, Site: 1}}}
		})
		fake.files = append(fake.files, file)
	}
	return fake
}

func (fake *fakeCluster) createFragment(directory uint64, name []byte, fileType uint32) uint64 {
	inode := &pb.Inode{Mode: fileType, Links: []*pb.ParentLink{{Directory: directory, Name: name}}}
	return fake.executeOperations(
		&pb.Operation{Fragment: directory, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{
			Entry: &pb.Entry{Name: name, FileType: fileType}, NamesCreated: true,
		}}},
		&pb.Operation{Kind: &pb.Operation_CreateInode{CreateInode: &pb.CreateInode{Inode: inode}}},
	).Created
}

// createPath creates depth nested directories in the root directory, and returns them from the top.
func (fake *fakeCluster) createPath(depth int) []uint64 {
	path := []uint64{fragment.RootID}
	for index := range depth {
		path = append(path, fake.createFragment(path[index], fmt.Appendf(nil, "level-%d", index), syscall.S_IFDIR))
	}
	return path[1:]
}

// moveDirectory renames directory into parent without checking ancestors. A parent of 0 removes it.
func (fake *fakeCluster) moveDirectory(directory, parent uint64) {
	link := state.NewView(fake.stores[1]).GetInode(directory).Links[0]
	fake.executeOperations(&pb.Operation{Fragment: link.Directory, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{
		Entry: &pb.Entry{Name: link.Name}, ExpectedChild: directory,
	}}})
	if parent == 0 {
		fake.editInode(directory, func(inode *pb.Inode) { inode.Links = nil })
		return
	}
	fake.executeOperations(
		&pb.Operation{Fragment: parent, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{
			Entry: &pb.Entry{Name: link.Name, Child: directory, FileType: syscall.S_IFDIR},
		}}},
		&pb.Operation{Fragment: directory, Kind: &pb.Operation_ChangeLink{ChangeLink: &pb.ChangeLink{
			Removed: link, Added: &pb.ParentLink{Directory: parent, Name: link.Name},
		}}},
	)
}

// createCycle creates a cycle of three directories with a fourth below it, and returns the four.
func (fake *fakeCluster) createCycle() []uint64 {
	path := fake.createPath(4)
	fake.moveDirectory(path[0], path[2])
	return path
}

func (fake *fakeCluster) applyCommand(site uint32, command *pb.Command) *state.Result {
	fake.index++
	result := state.Apply(site, 0, fake.stores[site], fake.index, state.Encode(command)).(*state.Result)
	if result.Code != pb.Code_CODE_OK {
		fake.t.Errorf("command {%v} has result %+v", command, result)
	}
	return result
}

func (fake *fakeCluster) executeOperations(operations ...*pb.Operation) *state.Result {
	return fake.applyCommand(1, &pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{Operations: operations}}})
}

// editInode changes the stored inode at site 1 behind the state machine. A nil edit deletes it.
func (fake *fakeCluster) editInode(id uint64, edit func(*pb.Inode)) {
	key := append(binary.BigEndian.AppendUint64([]byte{'f'}, id), 'i')
	if edit == nil {
		fake.stores[1].Delete(key)
		return
	}
	inode := state.NewView(fake.stores[1]).GetInode(id)
	edit(inode)
	fake.stores[1].Set(key, state.Encode(inode))
}

func (fake *fakeCluster) releaseFile(file uint64, source uint32) {
	inode := state.NewView(fake.stores[source]).GetInode(file)
	candidate := &pb.ReleaseCandidate{Fragment: file, Epoch: inode.Epoch}
	for _, slice := range inode.Slices {
		candidate.Staged = append(candidate.Staged, slice.Extent)
	}
	fake.applyCommand(source, &pb.Command{Kind: &pb.Command_Release{Release: &pb.Release{
		DestinationSite: 3 - source, Candidates: []*pb.ReleaseCandidate{candidate},
	}}})
}

func (fake *fakeCluster) installTransfers(source uint32) {
	view := state.NewView(fake.stores[source])
	_, end := view.GetOutboxRange(3 - source)
	fake.applyCommand(3-source, &pb.Command{Kind: &pb.Command_Install{Install: &pb.Install{
		SourceSite: source, Deliver: &pb.Deliver{FirstSequence: end, Transfers: [][]byte{view.GetTransfer(3-source, end)}},
	}}})
}

func (fake *fakeCluster) trimOutbox(source uint32) {
	fake.applyCommand(source, &pb.Command{Kind: &pb.Command_TrimOutbox{TrimOutbox: &pb.TrimOutbox{DestinationSite: 3 - source, ThroughSequence: fake.index}}})
}

func (fake *fakeCluster) handleCall(_ context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	switch {
	case request.Site == fake.downSite:
		return nil, errors.New("site is unreachable")
	case request.GetReadShard() != nil:
		if fake.beforeRead != nil {
			fake.beforeRead(request.Site)
		}
		return &pb.AdminResponse{Page: ReadPage(fake.stores[request.Site], request.GetReadShard())}, nil
	case request.GetInspectExtents() != nil:
		return &pb.AdminResponse{ReplicaCounts: slices.Repeat([]*pb.FsckReplicaCounts{fake.replicaCounts}, len(request.GetInspectExtents().Claims))}, nil
	case request.Node != 0:
		rows := fake.stores[request.Site]
		if fake.isDiverged && request.Node == 2 {
			rows = fake.stores[2]
		}
		return &pb.AdminResponse{Digest: &pb.FsckDigest{AppliedIndex: 1, Hash: HashRows(rows)}}, nil
	}
	voters := []uint32{1, 2}
	replicas := []*pb.ReplicaStatus{{Voters: voters}}
	return &pb.AdminResponse{
		Map: &pb.SiteMap{Shards: []*pb.ReplicaSet{{Voters: voters}}, MapGroup: &pb.ReplicaSet{}},
		Nodes: []*pb.NodeStatus{
			{Node: 1, IsVerified: true, CompleteExtentSets: []uint32{0}, Replicas: replicas, Leaders: []*pb.LeaderStatus{{Term: 1, HealthyVoters: voters}}},
			{Node: 2, IsVerified: true, CompleteExtentSets: []uint32{0}, Replicas: replicas},
		},
	}, nil
}

// moveBeforeEachRead keeps a file at the site that is being read, or at the other one.
func (fake *fakeCluster) moveBeforeEachRead(isToReader bool) {
	fake.beforeRead = func(site uint32) {
		source := site
		if isToReader {
			source = 3 - site
		}
		if state.NewView(fake.stores[source]).IsOwned(fake.files[0]) {
			fake.releaseFile(fake.files[0], source)
			fake.installTransfers(source)
			fake.trimOutbox(source)
		}
	}
}

// runAfterScan calls change before the first point read, if each site's scan is one page.
func (fake *fakeCluster) runAfterScan(change func()) {
	readCount := 0
	fake.beforeRead = func(uint32) {
		if readCount++; readCount == len(fake.stores) {
			change()
		}
	}
}

type findingTest struct {
	fileCount int
	prepare   func(*fakeCluster)
	expected  Report
}

func TestFindings(t *testing.T) {
	runFindingTests(t, map[string]findingTest{
		"several pages at both sites": {6000, func(fake *fakeCluster) {
			for index := 0; index < len(fake.files); index += 7 {
				fake.releaseFile(fake.files[index], 1)
				fake.installTransfers(1)
			}
		}, Report{Fragments: 6001, Extents: 6000}},
		"released": {2, func(fake *fakeCluster) { fake.releaseFile(fake.files[0], 1) }, Report{Fragments: 3, InTransfer: 1, Extents: 1}},
		"transfer lost": {2, func(fake *fakeCluster) {
			fake.releaseFile(fake.files[0], 1)
			fake.trimOutbox(1)
		}, Report{Fragments: 2, NoOwner: 1, Extents: 1}},
		"source kept the fragment": {1, func(fake *fakeCluster) {
			rows := map[string][]byte{}
			fake.stores[1].Scan(nil, nil, func(key, value []byte) bool { rows[string(key)] = slices.Clone(value); return true })
			fake.releaseFile(fake.files[0], 1)
			fake.installTransfers(1)
			for key, value := range rows {
				fake.stores[1].Set([]byte(key), value)
			}
		}, Report{Fragments: 2, MultipleOwners: 1, Extents: 1}},
		"root lost":           {0, func(fake *fakeCluster) { fake.editInode(fragment.RootID, nil) }, Report{NoOwner: 1}},
		"entry without child": {1, func(fake *fakeCluster) { fake.editInode(fake.files[0], nil) }, Report{Fragments: 1, DanglingEntries: 1}},
		"link without entry": {1, func(fake *fakeCluster) {
			fake.editInode(fake.files[0], func(inode *pb.Inode) {
				inode.Links = append(inode.Links, &pb.ParentLink{Directory: fragment.RootID, Name: []byte("other")})
			})
		}, Report{Fragments: 2, DanglingEntries: 1, Extents: 1}},
		"wrong entry count": {0, func(fake *fakeCluster) {
			fake.editInode(fragment.RootID, func(inode *pb.Inode) { inode.EntryCount++ })
		}, Report{Fragments: 1, Corrupt: 1}},
		"nested directories": {0, func(fake *fakeCluster) { fake.createPath(4) }, Report{Fragments: 5}},
		"cycle across sites": {0, func(fake *fakeCluster) {
			fake.releaseFile(fake.createCycle()[1], 1)
			fake.installTransfers(1)
		}, Report{Fragments: 5, Corrupt: 1}},
		"cycle whose member the scan misses": {0, func(fake *fakeCluster) {
			fake.releaseFile(fake.createCycle()[1], 1)
			fake.runAfterScan(func() { fake.installTransfers(1) })
		}, Report{Fragments: 5, InTransfer: 1, Corrupt: 1}},
		"cycle only in the scan": {0, func(fake *fakeCluster) {
			path := fake.createCycle()
			fake.runAfterScan(func() { fake.moveDirectory(path[0], fragment.RootID) })
		}, Report{Fragments: 5}},
		"directory is its own parent": {0, func(fake *fakeCluster) {
			directory := fake.createPath(1)[0]
			fake.moveDirectory(directory, directory)
		}, Report{Fragments: 2, Corrupt: 1}},
		"removed directory with an entry": {0, func(fake *fakeCluster) { fake.moveDirectory(fake.createPath(2)[0], 0) }, Report{Fragments: 3, Corrupt: 1}},
		"removed empty directory":         {0, func(fake *fakeCluster) { fake.moveDirectory(fake.createPath(1)[0], 0) }, Report{Fragments: 2}},
		"diverged replicas":               {0, func(fake *fakeCluster) { fake.isDiverged = true }, Report{Fragments: 1, Corrupt: 1}},
		"missing extent replica": {1, func(fake *fakeCluster) {
			fake.replicaCounts = &pb.FsckReplicaCounts{Durable: 2, Missing: 1}
		}, Report{Fragments: 2, UnderReplicated: 1, Extents: 1}},
		"only replica may be on a silent node": {1, func(fake *fakeCluster) {
			fake.replicaCounts = &pb.FsckReplicaCounts{Missing: 2, Unknown: 1}
		}, Report{Fragments: 2, UnderReplicated: 1, Extents: 1}},
		"lost extent": {1, func(fake *fakeCluster) {
			fake.replicaCounts = &pb.FsckReplicaCounts{Missing: 3}
		}, Report{Fragments: 2, Corrupt: 1, Extents: 1}},
		"damaged extent replica": {1, func(fake *fakeCluster) {
			fake.replicaCounts = &pb.FsckReplicaCounts{Durable: 2, Corrupt: 1}
		}, Report{Fragments: 2, Corrupt: 1, Extents: 1}},
		"owner unreachable": {1, func(fake *fakeCluster) {
			fake.releaseFile(fake.files[0], 1)
			fake.installTransfers(1)
			fake.trimOutbox(1)
			fake.downSite = 2
		}, Report{Fragments: 1, Unreachable: []string{"site two: site is unreachable"}}},
		"moving fragment seen at every site": {1, func(fake *fakeCluster) { fake.moveBeforeEachRead(true) }, Report{Fragments: 2, Extents: 1}},
		"moving fragment seen at no site":    {1, func(fake *fakeCluster) { fake.moveBeforeEachRead(false) }, Report{Fragments: 1}},
	})
}

func runFindingTests(t *testing.T, tests map[string]findingTest) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fake := newFakeCluster(t, test.fileCount)
				test.prepare(fake)
				config := &cluster.Config{ShardCount: 1, Sites: []cluster.Site{{Number: 1, Name: "one"}, {Number: 2, Name: "two"}}}
				report, err := Run(t.Context(), admin.NewForwardingClient(fake.handleCall, config), Options{})
				if err != nil {
					t.Fatal(err)
				}
				if difference := cmp.Diff(test.expected, *report, cmpopts.IgnoreFields(Report{}, "Details")); difference != "" {
					t.Errorf("report with details %q differs:\n%s", report.Details, difference)
				}
			})
		})
	}
}
