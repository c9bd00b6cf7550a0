package node_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// The tests send what the ordinary client never does, with a certificate that has root squash.

func newSquashedMount(c *testcluster.Cluster, site uint32) *testMount {
	return newTestMountWithIdentity(c, pki.Identity{Role: pki.RoleMount, Site: site, Name: "squashed", RootSquash: true})
}

func (mount *testMount) createWithMode(t *testing.T, directory uint64, name string, mode uint32) uint64 {
	t.Helper()
	reply, err := mount.sendMutation(&pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: directory, Name: []byte(name), Mode: mode}}})
	requireNoError(t, err)
	return reply.Created
}

func (mount *testMount) sendUpdate(file uint64, operation *pb.Operation) (*pb.Reply, error) {
	operation.Fragment = file
	return mount.sendMutation(&pb.Mutation{Kind: &pb.Mutation_Update{Update: operation}})
}

// commitChange takes a new write lease on file, and commits change under it.
func (mount *testMount) commitChange(file uint64, change *pb.ContentChange) error {
	reply, err := mount.sendUpdate(file, &pb.Operation{Kind: &pb.Operation_AcquireWrite{AcquireWrite: new(pb.AcquireWrite)}})
	if err == nil {
		commit := &pb.CommitWrite{Fence: reply.Grants[0].Inode.Fence, Change: change, Release: true}
		_, err = mount.sendUpdate(file, &pb.Operation{Kind: &pb.Operation_CommitWrite{CommitWrite: commit}})
	}
	return err
}

func TestSquashedMountStoresNoFalseBytes(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1})
	trusted, squashed := newTestMount(c, 1), newSquashedMount(c, 2)
	file := trusted.saveFiles(t, 1)[0]
	inode, err := trusted.getInode(file)
	requireNoError(t, err)
	claim, falseBytes := &pb.ExtentClaim{Extent: inode.Slices[0].Extent, File: file, Fence: 1}, make([]byte, testFileLength)
	if _, err := squashed.extents.Put(t.Context(), claim, falseBytes); !errors.Is(err, extentrpc.ErrInvalid) {
		t.Errorf("a put under the ID of another file's extent returned %v, expected %v", err, extentrpc.ErrInvalid)
	}
	requireNoError(t, newTestMount(c, 2).verifyFile(file))

	id := block.ComputeBoundID(claim, falseBytes)
	claim.Extent.Mount, claim.Extent.Sequence = id.Mount, id.Sequence
	_, err = squashed.extents.Put(t.Context(), claim, falseBytes)
	requireNoError(t, err)
}

func TestSquashedMountCommitsNoForeignOrMissingExtent(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1})
	trusted, squashed := newTestMount(c, 1), newSquashedMount(c, 1)
	file := trusted.saveFiles(t, 1)[0]
	inode, err := trusted.getInode(file)
	requireNoError(t, err)
	for name, edit := range map[string]func(*pb.Extent){
		"foreign": func(*pb.Extent) {},
		"missing": func(extent *pb.Extent) { extent.Sequence += 1 << 32 },
		// Staging it under a higher fence would give the replica to the other file, and free it with that.
		"foreign with a false site": func(extent *pb.Extent) { extent.Site = 2 },
	} {
		own, slice := squashed.createWithMode(t, fragment.RootID, name, syscall.S_IFREG|0o644), inode.Slices[0].CloneVT()
		edit(slice.Extent)
		requireNoError(t, squashed.commitChange(own, nil))
		if err := squashed.commitChange(own, &pb.ContentChange{Size: inode.Size, Slices: []*pb.Slice{slice}}); err == nil {
			t.Errorf("the commit of an extent that is %s succeeded", name)
		}
	}
	requireNoError(t, trusted.verifyFile(file))
}

func TestSquashedWriteClearsPrivileges(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1})
	trusted, squashed := newTestMount(c, 1), newSquashedMount(c, 1)
	for name, operation := range map[string]*pb.Operation{
		"commit":        nil,
		"write-through": {Kind: &pb.Operation_WriteThrough{WriteThrough: &pb.WriteThrough{Data: []byte("code")}}},
		"open":          {Kind: &pb.Operation_AcquireWrite{AcquireWrite: &pb.AcquireWrite{Truncate: true}}},
		"truncation":    {Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Size: new(uint64(1)), Mode: new(uint32(0o4777))}}},
	} {
		file := trusted.createWithMode(t, fragment.RootID, name, syscall.S_IFREG|0o6777)
		_, err := trusted.sendUpdate(file, &pb.Operation{Kind: &pb.Operation_SetXattr{SetXattr: &pb.SetXattr{Name: []byte(state.CapabilityXattr)}}})
		requireNoError(t, err)
		if operation == nil {
			err = squashed.commitChange(file, &pb.ContentChange{Size: 4, InlineContent: []byte("code")})
		} else {
			_, err = squashed.sendUpdate(file, operation)
		}
		requireNoError(t, err)
		inode, err := squashed.getInode(file)
		requireNoError(t, err)
		if inode.Mode != syscall.S_IFREG|0o777 || state.HasCapabilities(inode) {
			t.Errorf("%s: the mode is %o and the attributes are %v, expected no privileges", name, inode.Mode, inode.Xattrs)
		}
	}
}

func (mount *testMount) callTree(t *testing.T, id uint64, request *pb.TreeRequest) *pb.Reply {
	t.Helper()
	reply, err := mount.callShard(&pb.Message{Fragment: id, Body: &pb.Message_TreeRequest{TreeRequest: request}})
	requireNoError(t, err)
	return reply
}

func TestSquashedMountDetachesNoDirectoryOfRoot(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1})
	trusted, squashed := newTestMount(c, 1), newSquashedMount(c, 1)
	shot := squashed.createWithMode(t, fragment.RootID, "shot", syscall.S_IFDIR|0o755)
	work := squashed.createWithMode(t, shot, "work", syscall.S_IFDIR|0o755)
	published := trusted.createWithMode(t, work, "published", syscall.S_IFDIR|0o755)
	trusted.createWithMode(t, published, "frame", syscall.S_IFREG|0o644)
	shotEntry := &pb.Entry{Name: []byte("shot"), Child: shot, FileType: syscall.S_IFDIR}
	owner := &pb.Credentials{Owned: []uint64{shot}} // The root directory is sticky.

	plainDraft := squashed.callTree(t, shot, &pb.TreeRequest{Kind: &pb.TreeRequest_CreateDraft{CreateDraft: &pb.Inode{Mode: 0o777, Uid: 65534, Gid: 65534}}}).Created
	for _, target := range []uint64{work, plainDraft} {
		for _, ancestors := range [][2][]uint64{{}, {{fragment.RootID}, {target, fragment.RootID}}, {{fragment.RootID, target}, {target}}} {
			reply, err := squashed.sendMutation(&pb.Mutation{Credentials: owner, Kind: &pb.Mutation_Rename{Rename: &pb.Rename{
				SourceDirectory: fragment.RootID, Source: shotEntry, TargetDirectory: target, Target: &pb.Entry{Name: []byte("detached")},
				SourceAncestors: ancestors[0], TargetAncestors: ancestors[1],
			}}})
			if err == nil || reply == nil {
				t.Errorf("the rename into %s with the ancestors %x returned {%v}, expected an error", fragment.Format(target), ancestors, reply)
			}
		}
	}

	draft := squashed.callTree(t, shot, &pb.TreeRequest{Kind: &pb.TreeRequest_CreateDraft{CreateDraft: &pb.Inode{Seal: new(pb.Seal)}}}).Created
	squashed.callTree(t, shot, &pb.TreeRequest{Kind: &pb.TreeRequest_Freeze{Freeze: &pb.FreezeTree{
		Draft: draft, Targets: []*pb.FreezeTarget{{Fragment: shot, ReplacedDirectories: []uint64{fragment.RootID}}},
	}}})
	publish := &pb.Publish{Directory: fragment.RootID, Name: shotEntry.Name, Replaced: shot, Draft: draft, Seal: new(pb.Seal)}
	if reply, err := squashed.sendMutation(&pb.Mutation{Credentials: owner, Kind: &pb.Mutation_Publish{Publish: publish}}); syscall.Errno(reply.GetErrno()) != syscall.EACCES {
		t.Errorf("replacing a tree of which only the top is frozen returned {%v} and %v, expected EACCES", reply, err)
	}
}

func TestSquashedMountCannotUseTheIDOfATrustedOne(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1})
	squashed := newSquashedMount(c, 1)
	_, err := squashed.getInode(fragment.RootID)
	requireNoError(t, err)
	impostor := &testMount{address: &pb.Address{Site: 1, Mount: lease.NewMountID(7, false)}, clusterFile: squashed.clusterFile, pool: squashed.pool, watcher: squashed.watcher}
	// The reply would arrive at the handler of squashed.
	replies := make(chan *pb.Reply, 1)
	squashed.replies.Store(uint64(1<<32), replies)
	for range 10 {
		impostor.sendOnce(1, &pb.Message{RequestId: 1 << 32, Fragment: fragment.RootID, Body: &pb.Message_Read{Read: new(pb.Read)}})
	}
	if len(replies) > 0 {
		t.Errorf("a read under the ID of a mount without root squash was answered with {%v}", <-replies)
	}
}
