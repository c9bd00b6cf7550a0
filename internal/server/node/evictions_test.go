package node_test

import (
	"os"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

func TestNodeThatHasMissedAnEvictionServesNoMountCertificate(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{true, false} {
		c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
		stolen := c.NewEndpoint(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "stolen"})
		c.StopNode(1)
		c.WaitUntil("the certificate is evicted", func() bool {
			_, err := c.Admin.Evict(t.Context(), "stolen", c.Admin.GetSiteName(1))
			return err == nil
		})
		c.StopNode(2)
		c.StopNode(3)
		requests := []*pb.AdminRequest{{Site: 1, Node: 1, Kind: &pb.AdminRequest_ReadAudit{ReadAudit: new(pb.ReadAudit)}}}
		if isWiped {
			requireNoError(t, os.RemoveAll(c.GetDataDirectory(1)))
			requests = append(requests, &pb.AdminRequest{Site: 2, Kind: &pb.AdminRequest_Query{Query: pb.AdminQuery_ADMIN_QUERY_SITE_STATUS}})
		}
		c.StartNode(1)
		config := c.GetConfig(1)
		conn, err := stolen.Dial(t.Context(), config.GetDialAddress(1, 1), 1)
		requireNoError(t, err)
		for _, request := range requests {
			if _, err := conn.Call(t.Context(), transport.ServiceAdmin, state.Encode(request)); err == nil || !strings.Contains(err.Error(), admin.UnknownEvictionsCause) {
				t.Errorf("{%v} (empty disk: %t) gave %v, expected that the node %s", request, isWiped, err, admin.UnknownEvictionsCause)
			}
		}
		if reply, err := conn.Call(t.Context(), transport.ServiceExtent, nil); err == nil && !strings.Contains(string(reply), "has not joined") {
			t.Errorf("an extent call (empty disk: %t) was served with %q", isWiped, reply)
		}
		c.StartNode(2)
		c.StartNode(3)
		c.WaitUntilHealthy()
		_, err = admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "other"}), config).Call(t.Context(), requests[0])
		requireNoError(t, err)
	}
}

func TestRestoreUndoesNoEviction(t *testing.T) {
	t.Parallel()
	c, numbers := testcluster.Start(t, testcluster.Options{SiteCount: 1, ShardCount: 1}), []uint32{1, 2, 3}
	stopNodes(t, c, copyToBackup, numbers...)
	startNodes(c, numbers...)
	c.WaitUntilHealthy()
	_, err := c.Admin.Evict(t.Context(), "stolen", c.Admin.GetSiteName(1))
	requireNoError(t, err)
	stopNodes(t, c, restoreBackup, numbers...)
	c.BeginGeneration(numbers...)
	startNodes(c, numbers...)
	c.WaitUntil("the restored site map has the eviction", func() bool {
		_ = c.Admin.AcceptDisks(t.Context(), 1) // It fails until the nodes have started.
		siteMap, _ := c.Admin.GetSiteMap(t.Context(), 1)
		return len(siteMap.GetEvictions()) == 1
	})
}
