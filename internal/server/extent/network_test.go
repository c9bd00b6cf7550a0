package extent

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// networkCluster is two sites on TLS connections, with real gateways and an emulated link. Site s
// has the nodes 10s+1 to 10s+3.
type networkCluster struct {
	test      testing.TB
	authority *pkitest.Authority
	link      *wan.Link
	addresses map[uint32]string
	services  map[uint32]*Service
	sites     map[uint32]*testSite
}

type poolLAN struct {
	pool      *transport.Pool
	addresses map[uint32]string
}

func (lan poolLAN) CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error) {
	return lan.pool.GetPeer(node, lan.addresses[node], lane).Call(ctx, transport.ServiceExtent, request...)
}

func startNetworkCluster(test testing.TB, shape wan.Shape) *networkCluster {
	network := &networkCluster{test, pkitest.NewAuthority(test), wan.NewLink(shape), map[uint32]string{}, map[uint32]*Service{}, map[uint32]*testSite{}}
	emulator, listeners := wan.NewEmulator("127.0.0.1"), map[uint32]net.Listener{}
	test.Cleanup(emulator.Close)
	config, shared := &cluster.Config{Sites: []cluster.Site{{Number: 1}, {Number: 2}}}, &testCluster{test: test}
	for index := range config.Sites {
		number := config.Sites[index].Number
		site, voters := &testSite{cluster: shared, number: number}, []uint32{10*number + 1, 10*number + 2, 10*number + 3}
		for _, node := range voters {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			requireError(test, err, nil)
			listeners[node], network.addresses[node] = listener, listener.Addr().String()
			route := wan.Route{Target: network.addresses[node], Outbound: &network.link.AToB, Inbound: &network.link.BToA}
			if number == 1 {
				route.Outbound, route.Inbound = route.Inbound, route.Outbound
			}
			wanAddress, err := emulator.AddRoute(route)
			requireError(test, err, nil)
			config.Sites[index].Nodes = append(config.Sites[index].Nodes, cluster.Node{Number: node, Address: route.Target, WANAddress: wanAddress})
		}
		site.setReplicas(&pb.ExtentReplicaSet{Voters: voters})
		site.client = extentclient.NewClient(extentclient.ClientConfig{Site: number, ShardCount: testShardCount, Shards: &site.shards, LAN: network.newLAN(network.authority.IssueMount(number))})
		network.sites[number] = site
	}
	for node, listener := range listeners {
		network.startNode(node, listener, config)
	}
	return network
}

func (network *networkCluster) newLAN(credentials *pki.Credentials) extentclient.LAN {
	return poolLAN{transporttest.NewEndpoint(network.test, credentials).NewPool(nil), network.addresses}
}

func (network *networkCluster) startNode(node uint32, listener net.Listener, config *cluster.Config) {
	test, site, logger := network.test, node/10, slog.New(slog.DiscardHandler)
	endpoint := transport.NewEndpoint(network.authority.IssueNode(site, node), logger)
	nodeGateway := gateway.New(endpoint, config, logger)
	service, err := OpenService(ServiceConfig{
		Rebuild:   idleRebuildConfig,
		Directory: test.TempDir(), Site: site, Node: node, ShardCount: testShardCount, Sites: config.GetSiteNumbers,
		Shards: &network.sites[site].shards, LAN: poolLAN{endpoint.NewPool(nil), network.addresses}, Gateway: nodeGateway,
		Auditor: func(_ context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error) {
			return make([]pb.ExtentVerdict, len(claims)), nil
		},
		IsCaughtUp: func(uint32) bool { return true }, ReserveBytes: 1, Logger: logger,
		OnFatalError: func(err error) { test.Errorf("fatal error: %v", err) },
	})
	requireError(test, err, nil)
	endpoint.HandleCalls(transport.ServiceExtent, pki.RoleNode|pki.RoleMount, service.HandleCall)
	endpoint.Serve(listener)
	network.services[node] = service
	test.Cleanup(func() {
		requireError(test, service.Close(), nil)
		nodeGateway.Close()
		endpoint.Close()
	})
}

// visitExtents runs visit for all extents on workerCount goroutines.
func visitExtents(test testing.TB, extents []testExtent, workerCount int, visit func(testExtent) error) {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for _, extent := range extents {
		group.Go(func() error { return visit(extent) })
	}
	requireError(test, group.Wait(), nil)
}

// newExtents returns extents of site that share one buffer.
func (site *testSite) newExtents(count, length int) []testExtent {
	extents := slices.Repeat([]testExtent{site.newExtent(length)}, count)
	for index := range extents {
		extents[index] = extents[index].withSite(site.number)
		extents[index].claim.Extent.Sequence = site.cluster.lastSequence.Add(1)
	}
	return extents
}

func (site *testSite) putConcurrently(extents []testExtent, workerCount int) []testExtent {
	test := site.cluster.test
	visitExtents(test, extents, workerCount, func(extent testExtent) error { return site.putData(test.Context(), extent.claim, extent.data) })
	return extents
}

func TestHandoffOverRealConnections(t *testing.T) {
	t.Parallel()
	network := startNetworkCluster(t, wan.Shape{RTT: 20 * time.Millisecond})
	source, destination := network.sites[1], network.sites[2]
	extents := source.putConcurrently([]testExtent{source.newExtent(1), source.newExtent(100_000), source.newExtent(3 << 20)}, 3)
	requireError(t, destination.readExtents(extents[1]), nil)
	requireError(t, network.services[21].Stage(t.Context(), getClaims(extents[1:]), migration), nil)
	network.link.SetDown(true)
	requireError(t, destination.readExtents(extents[1].withSite(2), extents[2].withSite(2)), nil)
	requireError(t, destination.readExtents(extents[0]), extentrpc.ErrUnreachable)
}

func TestCertificateLimitsRequests(t *testing.T) {
	t.Parallel()
	network := startNetworkCluster(t, wan.Shape{})
	site := network.sites[1]
	requests := listRequests(site, site.newExtent(100))
	for index, request := range requests {
		expected := extentrpc.ErrInvalid
		if index < 5 {
			expected = nil
		}
		_, err := site.client.CallNode(t.Context(), 11, extentrpc.LaneRead, request, extentrpc.EncodeMessage(request, nil))
		requireError(t, err, expected)
	}
	foreign := network.newLAN(network.authority.IssueMount(2))
	if _, err := foreign.CallNode(t.Context(), 11, extentrpc.LaneRead, extentrpc.EncodeMessage(requests[2], nil)...); err == nil || !strings.Contains(err.Error(), "may not call") {
		t.Fatalf("error for a mount of another site is %v, expected a refusal", err)
	}
}

func runSizeCases(b *testing.B, run func(b *testing.B, length, workerCount int)) {
	for _, length := range []int{128 << 10, 1 << 20, 16 << 20} {
		for _, workerCount := range []int{1, 8} {
			b.Run(fmt.Sprintf("KiB=%d/workers=%d", length>>10, workerCount), func(b *testing.B) {
				b.SetBytes(int64(length))
				run(b, length, workerCount)
			})
		}
	}
}

func BenchmarkReplicatedPut(b *testing.B) {
	runSizeCases(b, func(b *testing.B, length, workerCount int) {
		site := startNetworkCluster(b, wan.Shape{}).sites[1]
		site.putConcurrently(site.newExtents(1, length), 1)
		extents := site.newExtents(b.N, length)
		b.ResetTimer()
		site.putConcurrently(extents, workerCount)
	})
}

// BenchmarkLocalRead reads from the nodes' page cache.
func BenchmarkLocalRead(b *testing.B) {
	runSizeCases(b, func(b *testing.B, length, workerCount int) {
		site := startNetworkCluster(b, wan.Shape{}).sites[1]
		extents := site.putConcurrently(site.newExtents(32, length), 8)
		b.ResetTimer()
		visitExtents(b, slices.Repeat(extents, b.N/32+1)[:b.N], workerCount, func(extent testExtent) error {
			buffer := transport.GetBuffer(length)
			defer transport.PutBuffer(buffer)
			return site.readAt(b.Context(), extent.claim, buffer, 0, demand)
		})
	})
}

// BenchmarkWANTransfer copies 512 MiB per iteration over 1 Gbit/s and 150 ms, which takes the link 4.45 s.
func BenchmarkWANTransfer(b *testing.B) {
	const totalBytes = 512 << 20
	transfers := map[string]func(*testing.B, *networkCluster, []testExtent){
		"warm": func(b *testing.B, network *networkCluster, extents []testExtent) {
			visitExtents(b, extents, 1024, func(extent testExtent) error {
				_, err := network.sites[2].warmExtent(b.Context(), extent)
				return err
			})
		},
		"stage": func(b *testing.B, network *networkCluster, extents []testExtent) {
			requireError(b, network.services[21].Stage(b.Context(), getClaims(extents), migration), nil)
		},
	}
	for _, name := range []string{"warm", "stage"} {
		for _, length := range []int{64 << 10, 1 << 20, 16 << 20} {
			b.Run(fmt.Sprintf("%s/KiB=%d", name, length>>10), func(b *testing.B) {
				network := startNetworkCluster(b, wan.Shape{RTT: 150 * time.Millisecond, Mbit: 1000})
				source := network.sites[1]
				requireError(b, network.sites[2].readExtents(source.putConcurrently(source.newExtents(1, 1), 1)...), nil)
				b.SetBytes(totalBytes)
				for b.Loop() {
					b.StopTimer()
					extents := source.putConcurrently(source.newExtents(totalBytes/length, length), 16)
					b.StartTimer()
					transfers[name](b, network, extents)
				}
				b.ReportMetric(float64(network.link.AToB.GetByteCount())/float64(b.N*totalBytes), "WAN-bytes/byte")
			})
		}
	}
}
