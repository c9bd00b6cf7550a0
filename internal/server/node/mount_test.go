package node_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	testResendInterval = 100 * time.Millisecond
	testCallTimeout    = 30 * time.Second
	testFileLength     = 100 << 10
)

// testMount speaks the mount protocol without a cache, so that the tests depend only on the nodes.
type testMount struct {
	address     *pb.Address
	clusterFile *cluster.Config
	pool        *transport.Pool
	watcher     *sitemap.Watcher
	extents     *extentclient.Client
	lastID      atomic.Uint64
	// replies maps a request ID to its chan *pb.Reply.
	replies sync.Map
}

func newTestMount(c *testcluster.Cluster, site uint32) *testMount {
	return newTestMountWithIdentity(c, pki.Identity{Role: pki.RoleMount, Site: site, Name: "mount"})
}

func newTestMountWithIdentity(c *testcluster.Cluster, identity pki.Identity) *testMount {
	mount := &testMount{address: &pb.Address{Site: identity.Site, Mount: lease.NewMountID(rand.Uint64(), identity.RootSquash)}, clusterFile: c.GetConfig(identity.Site)}
	if identity.IsReadOnly {
		mount.address.Mount = lease.MarkReadOnly(mount.address.Mount)
	}
	mount.watcher = sitemap.NewWatcher(sitemap.BuildInitial(mount.clusterFile, identity.Site), sitemap.Hooks{OnMap: mount.connectToNodes})
	endpoint := c.NewEndpoint(identity)
	endpoint.HandleMessages(transport.ServiceShard, pki.RoleNode, mount.receiveMessage)
	endpoint.HandleMessages(transport.ServiceSiteMap, pki.RoleNode, func(_ *transport.Conn, payload []byte) { _ = mount.watcher.Receive(payload) })
	mount.pool = endpoint.NewPool(func(conn *transport.Conn, lane transport.Lane) {
		if lane == transport.LaneControl {
			conn.Send(transport.ServiceShard, state.Encode(&pb.Message{From: mount.address}))
			conn.Send(transport.ServiceSiteMap, nil)
		}
	})
	mount.extents = extentclient.NewClient(extentclient.ClientConfig{
		Site: identity.Site, ShardCount: mount.clusterFile.ShardCount, Shards: extentclient.NewShardMap(mount.watcher, func() {}), LAN: mount,
	})
	mount.connectToNodes()
	return mount
}

func (mount *testMount) connectToNodes() {
	for _, member := range mount.watcher.GetMap().Nodes {
		mount.getPeer(member.Number, transport.LaneControl)
	}
}

func (mount *testMount) getPeer(node uint32, lane transport.Lane) *transport.Peer {
	return mount.pool.GetPeer(node, sitemap.MergeConfig(mount.clusterFile, mount.watcher.GetMap()).GetDialAddress(mount.address.Site, node), lane)
}

func (mount *testMount) CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error) {
	return mount.getPeer(node, lane).Call(ctx, transport.ServiceExtent, request...)
}

func (mount *testMount) receiveMessage(conn *transport.Conn, payload []byte) {
	message := &pb.Message{}
	if err := message.UnmarshalVT(payload); err != nil {
		panic(err)
	}
	answer := &pb.Message{From: mount.address, To: message.From, RequestId: message.RequestId}
	switch body := message.Body.(type) {
	case *pb.Message_Reply:
		if replies, isPending := mount.replies.LoadAndDelete(message.RequestId); isPending {
			replies.(chan *pb.Reply) <- body.Reply
		}
		return
	case *pb.Message_Recalls:
		answer.Body = &pb.Message_RecallAck{RecallAck: &pb.RecallAck{Session: body.Recalls.Session, Recalls: body.Recalls.Recalls}}
	case *pb.Message_Probe:
		answer.Body = &pb.Message_Reply{Reply: &pb.Reply{}}
	}
	conn.Send(transport.ServiceShard, state.Encode(answer))
}

// sendOnce returns nil if node does not answer within testResendInterval.
func (mount *testMount) sendOnce(node uint32, message *pb.Message) *pb.Reply {
	message.From, message.To = mount.address, &pb.Address{Site: mount.address.Site, Shard: fragment.GetShard(message.Fragment)}
	if message.RequestId == 0 {
		message.RequestId = mount.lastID.Add(1)
	}
	replies, _ := mount.replies.LoadOrStore(message.RequestId, make(chan *pb.Reply, 1))
	mount.getPeer(node, transport.LaneControl).Send(transport.ServiceShard, state.Encode(message))
	select {
	case reply := <-replies.(chan *pb.Reply):
		return reply
	case <-time.After(testResendInterval):
		return nil
	}
}

// callShard finds the leader only through the nodes' announcements.
func (mount *testMount) callShard(message *pb.Message) (*pb.Reply, error) {
	for deadline := time.Now().Add(testCallTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if leader := mount.watcher.GetLeader(fragment.GetShard(message.Fragment)); leader != 0 {
			if reply := mount.sendOnce(leader, message); reply.GetCode() == pb.Code_CODE_OK && reply != nil {
				return reply, nil
			} else if reply != nil && reply.Code != pb.Code_CODE_NOT_LEADER {
				return reply, fmt.Errorf("request {%v} failed with {%v}", message, reply)
			}
		}
	}
	return nil, fmt.Errorf("request {%v} has no reply after %v", message, testCallTimeout)
}

func (mount *testMount) sendMutation(mutation *pb.Mutation) (*pb.Reply, error) {
	mutation.Mount, mutation.Site, mutation.Sequence = mount.address.Mount, mount.address.Site, mount.lastID.Add(1)
	mutation.Floor, mutation.Credentials = mutation.Sequence, cmp.Or(mutation.Credentials, &pb.Credentials{})
	return mount.callShard(&pb.Message{Fragment: fragment.ListAffected(mutation)[0], Body: &pb.Message_Mutation{Mutation: mutation}})
}

func (mount *testMount) createNode(directory uint64, name string, mode uint32) (uint64, error) {
	create := &pb.Create{Directory: directory, Name: []byte(name), Mode: mode | 0o777, AcquireWrite: mode == syscall.S_IFREG}
	reply, err := mount.sendMutation(&pb.Mutation{Kind: &pb.Mutation_Create{Create: create}})
	return reply.GetCreated(), err
}

func (mount *testMount) getInode(id uint64) (*pb.Inode, error) {
	reply, err := mount.callShard(&pb.Message{Fragment: id, Body: &pb.Message_Read{Read: &pb.Read{}}})
	if err != nil {
		return nil, err
	}
	return reply.Grants[0].Inode, nil
}

func buildContent(file uint64, length int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%016x", file), length/16)
}

// saveFile creates a file with one extent in a new directory, which may be in any shard.
func (mount *testMount) saveFile() (uint64, error) { return mount.saveFileOfLength(testFileLength) }

func (mount *testMount) saveFileOfLength(length uint32) (uint64, error) {
	directory, err := mount.createNode(fragment.RootID, fmt.Sprintf("%x-%d", mount.address.Mount, mount.lastID.Add(1)), syscall.S_IFDIR)
	if err != nil {
		return 0, err
	}
	file, err := mount.createNode(directory, "file", syscall.S_IFREG)
	if err != nil {
		return 0, err
	}
	stored := &pb.Extent{Mount: mount.address.Mount, Sequence: mount.lastID.Add(1), Length: length, Site: mount.address.Site}
	if _, err := mount.extents.Put(context.Background(), &pb.ExtentClaim{Extent: stored, File: file, Fence: 1}, buildContent(file, int(length))); err != nil {
		return 0, err
	}
	change := &pb.ContentChange{Size: uint64(length), Slices: []*pb.Slice{{Length: length, Extent: stored}}}
	_, err = mount.sendMutation(&pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{
		Fragment: file, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: 1, Change: change, Release: true}},
	}}})
	return file, err
}

func (mount *testMount) verifyFile(file uint64) error {
	inode, err := mount.getInode(file)
	if err != nil {
		return err
	}
	if len(inode.Slices) != 1 {
		return fmt.Errorf("%s has %d slices", fragment.Format(file), len(inode.Slices))
	}
	content := make([]byte, inode.Size)
	claim := &pb.ExtentClaim{Extent: inode.Slices[0].Extent, File: file}
	if err := mount.extents.ReadRange(context.Background(), claim.Extent, 0, len(content), pb.Class_CLASS_DEMAND, func(position int, part []byte) { copy(content[position:], part) }); err != nil {
		return fmt.Errorf("read %s: %w", fragment.Format(file), err)
	}
	if !bytes.Equal(content, buildContent(file, testFileLength)) {
		return fmt.Errorf("%s has wrong content", fragment.Format(file))
	}
	return nil
}

func (mount *testMount) saveFiles(t *testing.T, count int) (files []uint64) {
	t.Helper()
	for range count {
		file, err := mount.saveFile()
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	return files
}

func (mount *testMount) verifyFiles(t *testing.T, files []uint64) {
	t.Helper()
	for _, file := range files {
		if err := mount.verifyFile(file); err != nil {
			t.Fatal(err)
		}
	}
}

// startLoad saves files and reads earlier ones until the returned function is called, which returns
// the saved files. Any error fails the test.
func (mount *testMount) startLoad(t *testing.T) (stop func() []uint64) {
	ctx, cancel := context.WithCancel(t.Context())
	var files []uint64
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			file, err := mount.saveFile()
			if err == nil {
				files = append(files, file)
				err = mount.verifyFile(files[rand.IntN(len(files))])
			}
			if err != nil {
				t.Error(err)
				return
			}
		}
	})
	t.Cleanup(group.Wait)
	return func() []uint64 {
		cancel()
		group.Wait()
		return files
	}
}
