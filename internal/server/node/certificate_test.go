package node_test

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

func TestForbiddenMessagesCloseTheConnection(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1})
	other := newTestMountWithIdentity(c, pki.Identity{Role: pki.RoleMount, Site: 1, Name: "other"})
	other.saveFiles(t, 1)

	mount, shard := pki.Identity{Role: pki.RoleMount, Site: 1, Name: "mount"}, &pb.Address{Site: 1}
	from, read := &pb.Address{Site: 1, Mount: 7}, &pb.Message_Read{Read: &pb.Read{}}
	for name, test := range map[string]struct {
		identity pki.Identity
		service  transport.Service
		message  *pb.Message
	}{
		"handoff":           {mount, transport.ServiceShard, &pb.Message{From: from, To: shard, Body: &pb.Message_Deliver{Deliver: &pb.Deliver{}}}},
		"no sender":         {mount, transport.ServiceShard, &pb.Message{To: shard, Body: read}},
		"shard as sender":   {mount, transport.ServiceShard, &pb.Message{From: shard, To: shard, Body: read}},
		"other mount's ID":  {mount, transport.ServiceShard, &pb.Message{From: other.address}},
		"other's heartbeat": {mount, transport.ServiceShard, &pb.Message{From: other.address, IsPeriodic: true}},
		"no destination":    {mount, transport.ServiceShard, &pb.Message{From: from, Body: read}},
		"to other site":     {mount, transport.ServiceShard, &pb.Message{From: from, To: &pb.Address{Site: 2}, Body: read}},
		"to a mount":        {mount, transport.ServiceShard, &pb.Message{From: from, To: other.address, Body: read}},
		"unknown shard":     {mount, transport.ServiceShard, &pb.Message{From: from, To: &pb.Address{Site: 1, Shard: 4}, Body: read}},
		"unknown renewal":   {mount, transport.ServiceShard, &pb.Message{From: from, To: shard, Body: &pb.Message_NodeHeartbeat{NodeHeartbeat: &pb.NodeHeartbeat{Shards: []uint32{4}}}}},
		"repeated renewals": {mount, transport.ServiceShard, &pb.Message{From: from, To: shard, Body: &pb.Message_NodeHeartbeat{NodeHeartbeat: &pb.NodeHeartbeat{Shards: make([]uint32, 5)}}}},
		"other's mutation":  {mount, transport.ServiceShard, &pb.Message{From: from, To: shard, Body: &pb.Message_Mutation{Mutation: &pb.Mutation{Site: 1, Mount: 8}}}},
		"oversized":         {mount, transport.ServiceShard, &pb.Message{From: from, To: shard, Body: &pb.Message_Read{Read: &pb.Read{Name: make([]byte, 33<<20)}}}},
		"relay as sender":   {mount, transport.ServiceShard, &pb.Message{From: &pb.Address{Site: 1, Mount: 1<<63 + 1}, To: shard, Body: read}},
		"move to a relay":   {mount, transport.ServiceShard, &pb.Message{From: from, To: &pb.Address{Site: 1, Node: 1}, Body: &pb.Message_Move{Move: &pb.Move{}}}},
		"Raft":              {mount, transport.ServiceRaft, &pb.Message{}},
		"last hop":          {mount, transport.ServiceLastHop, &pb.Message{From: from, To: shard, Body: read}},
		"gateway":           {mount, transport.ServiceGateway, &pb.Message{}},
		"admin role":        {pki.Identity{Role: pki.RoleAdmin, Site: 1, Name: "admin"}, transport.ServiceShard, &pb.Message{From: from}},
		"other site's mount": {
			pki.Identity{Role: pki.RoleMount, Site: 2, Name: "mount"}, transport.ServiceShard, &pb.Message{From: &pb.Address{Site: 2, Mount: 7}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			conn, err := c.NewEndpoint(test.identity).Dial(ctx, c.GetConfig(1).GetDialAddress(1, 1), 1)
			if err != nil {
				t.Fatal(err)
			}
			conn.Send(test.service, state.Encode(test.message))
			select {
			case <-conn.Done():
			case <-ctx.Done():
				t.Error("the connection stays open")
			}
		})
	}
	other.saveFiles(t, 1)
}

func TestMountCertificateCannotChangeMembership(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1})
	client := admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "mount"}), c.GetConfig(1))
	for site := uint32(1); site <= 2; site++ {
		if err := client.CancelDrain(t.Context(), site, site); err == nil || !strings.Contains(err.Error(), "needs an admin certificate") {
			t.Errorf("change of site %d: %v", site, err)
		}
	}
	if names, err := client.ListReplicaNames(t.Context(), 2, 0); err != nil || len(names) != 1 || names[0] != "site2-1" {
		t.Errorf("replicas of the other site: %v, %v", names, err)
	}
}

func TestRootSquash(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1})
	for isSquashed, expectedID := range map[bool]uint32{false: 0, true: 65534} {
		mount := newTestMountWithIdentity(c, pki.Identity{Role: pki.RoleMount, Site: 1, Name: "mount", RootSquash: isSquashed})
		directory, err := mount.createNode(fragment.RootID, mount.address.String(), syscall.S_IFDIR)
		if err != nil {
			t.Fatal(err)
		}
		if inode, err := mount.getInode(directory); err != nil || inode.Uid != expectedID || inode.Gid != expectedID {
			t.Errorf("with root squash %v, root created {%v}, %v", isSquashed, inode, err)
		}
	}
}

// FuzzAdminCall checks that no admin request of a mount makes a node panic.
func FuzzAdminCall(f *testing.F) {
	c := testcluster.Start(f, testcluster.Options{SiteCount: 2, NodesPerSite: 1})
	pool := c.NewEndpoint(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "mount"}).NewPool(nil)
	peer := pool.GetPeer(1, c.GetConfig(1).GetDialAddress(1, 1), transport.LaneBulk)
	for _, request := range []*pb.AdminRequest{
		{Site: 2, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_STATUS}},
		{Site: 1, Kind: &pb.AdminRequest_ReadShard{ReadShard: &pb.FsckRead{Shard: 1}}},
		{Site: 1, Kind: &pb.AdminRequest_InspectExtents{InspectExtents: &pb.FsckInspect{Claims: []*pb.ExtentClaim{{}, {Extent: &pb.Extent{Length: 1}}}}}},
		{Site: 1, Node: 1, Kind: &pb.AdminRequest_DigestShard{DigestShard: 4}},
		{Site: 1, Node: 9, Kind: &pb.AdminRequest_Query{}},
	} {
		f.Add(state.Encode(request))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = peer.Call(ctx, transport.ServiceAdmin, payload)
		_, _ = admin.DecodeResponse(payload)
	})
}

// The mutations bypass every check of a client.
func TestOwnersCheckPermissionsUnderRootSquash(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodesPerSite: 1})
	trusted := newTestMount(c, 1)
	created, err := trusted.sendMutation(&pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: fragment.RootID, Name: []byte("directory"), Mode: syscall.S_IFDIR | 0o755}}})
	if err != nil {
		t.Fatal(err)
	}
	directory := created.Created
	squashed := newTestMountWithIdentity(c, pki.Identity{Role: pki.RoleMount, Site: 1, Name: "squashed", RootSquash: true})
	remove := &pb.Mutation_Remove{Remove: &pb.Remove{Directory: fragment.RootID, Entry: &pb.Entry{Name: []byte("directory"), Child: directory, FileType: syscall.S_IFDIR}}}
	for name, test := range map[string]struct {
		mutation *pb.Mutation
		expected syscall.Errno
	}{
		"create":      {&pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: directory, Name: []byte("file"), Mode: syscall.S_IFREG}}}, syscall.EACCES},
		"sticky bit":  {&pb.Mutation{Kind: remove}, syscall.EPERM},
		"false claim": {&pb.Mutation{Kind: remove, Credentials: &pb.Credentials{Uid: 7, Owned: []uint64{directory}}}, syscall.EPERM},
		"write lease": {&pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{
			Fragment: directory, Kind: &pb.Operation_AcquireWrite{AcquireWrite: &pb.AcquireWrite{}},
		}}}, syscall.EACCES},
	} {
		if reply, err := squashed.sendMutation(test.mutation); syscall.Errno(reply.GetErrno()) != test.expected {
			t.Errorf("%s: reply {%v} and error %v, expected %v", name, reply, err, test.expected)
		}
	}
}
