package extent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	testShardCount = 4
	// disabled is an interval that no test reaches.
	disabled = time.Hour
	frequent = 10 * time.Millisecond

	demand    = pb.Class_CLASS_DEMAND
	prefetch  = pb.Class_CLASS_PREFETCH
	migration = pb.Class_CLASS_MIGRATION

	verdictKeep  = pb.ExtentVerdict_EXTENT_VERDICT_KEEP
	verdictCache = pb.ExtentVerdict_EXTENT_VERDICT_CACHE
	verdictFree  = pb.ExtentVerdict_EXTENT_VERDICT_FREE
)

// testCluster is real services and disks on an in-memory network. Each site has nodes 1 to 4, of
// which 1 to 3 are the first voters of every shard.
type testCluster struct {
	test      testing.TB
	configure func(*ServiceConfig)
	sites     map[uint32]*testSite

	lastSequence           atomic.Uint64
	wanBytes, wanCallCount atomic.Int64
	// onWANCall, if set, runs before each call between sites, and may block or fail it.
	onWANCall atomic.Pointer[func(ctx context.Context, site uint32, priority *gateway.Priority) error]
}

type testSite struct {
	cluster *testCluster
	number  uint32
	nodes   map[uint32]*testNode
	// shards is the view of client.
	shards  testShardMap
	client  *extentclient.Client
	auditor atomic.Pointer[Auditor]
}

type testNode struct {
	site      *testSite
	number    uint32
	directory string
	shards    testShardMap
	// service is nil while the node is stopped.
	service atomic.Pointer[Service]
	// A paused node accepts calls and does not answer them.
	isPaused, hasLostDisk atomic.Bool
}

type testShardMap struct {
	set          atomic.Pointer[pb.ExtentReplicaSet]
	degradedNode atomic.Uint32
}

func (shards *testShardMap) GetReplicas(uint32) *pb.ExtentReplicaSet { return shards.set.Load() }
func (shards *testShardMap) RequestRefresh()                         {}
func (shards *testShardMap) IsDegraded(node uint32) bool             { return shards.degradedNode.Load() == node }

// startCluster disables anti-entropy, sweep and scrub, unless configure enables them.
func startCluster(test testing.TB, siteCount uint32, configure func(*ServiceConfig)) *testCluster {
	cluster, directory := &testCluster{test: test, configure: configure, sites: map[uint32]*testSite{}}, test.TempDir()
	for number := uint32(1); number <= siteCount; number++ {
		site := &testSite{cluster: cluster, number: number, nodes: map[uint32]*testNode{}}
		site.client = extentclient.NewClient(extentclient.ClientConfig{Site: number, ShardCount: testShardCount, Shards: &site.shards, LAN: testLAN{site, false}})
		for node := uint32(1); node <= 4; node++ {
			site.nodes[node] = &testNode{site: site, number: node, directory: filepath.Join(directory, strconv.Itoa(int(10*number+node)))}
		}
		site.setReplicas(&pb.ExtentReplicaSet{Voters: []uint32{1, 2, 3}})
		site.setVerdict(verdictKeep)
		cluster.sites[number] = site
	}
	var starts sync.WaitGroup
	for _, site := range cluster.sites {
		for _, node := range site.nodes {
			starts.Go(node.startService)
			test.Cleanup(node.stopService)
		}
	}
	starts.Wait()
	return cluster
}

func (node *testNode) startService() {
	site, cluster := node.site, node.site.cluster
	config := ServiceConfig{
		Directory: node.directory, Site: site.number, Node: node.number, ShardCount: testShardCount,
		Sites:  func() []uint32 { return []uint32{1, 2, 3}[:len(cluster.sites)] },
		Shards: &node.shards, LAN: testLAN{site, true}, Gateway: testGateway{cluster},
		Auditor: func(ctx context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error) {
			return (*site.auditor.Load())(ctx, claims)
		},
		IsCaughtUp:   func(uint32) bool { return !node.hasLostDisk.Load() },
		Rebuild:      idleRebuildConfig,
		ReserveBytes: 1,
		Intervals:    Intervals{Maintenance: frequent, AuditDelay: frequent, AntiEntropy: disabled, Sweep: disabled, Scrub: disabled},
		Logger:       slog.New(slog.NewTextHandler(cluster.test.Output(), nil)),
		OnFatalError: func(err error) { cluster.test.Errorf("fatal error: %v", err) },
	}
	if cluster.configure != nil {
		cluster.configure(&config)
	}
	service, err := OpenService(config)
	if err != nil {
		cluster.test.Errorf("OpenService: %v", err)
	}
	node.service.Store(service)
}

func (node *testNode) stopService() {
	if service := node.service.Swap(nil); service != nil {
		if err := service.Close(); err != nil {
			node.site.cluster.test.Errorf("Close: %v", err)
		}
	}
}

func (node *testNode) wipeDisk() {
	node.stopService()
	requireError(node.site.cluster.test, os.RemoveAll(node.directory), nil)
	node.hasLostDisk.Store(true)
	node.startService()
}

func (node *testNode) getStatus() Status { return node.service.Load().GetStatus() }

// hasReplicas reports whether each of extents has a verified durable replica on the node.
func (node *testNode) hasReplicas(extents ...testExtent) bool {
	states, err := node.service.Load().InspectReplicas(context.Background(), getClaims(extents), true)
	return err == nil && !slices.ContainsFunc(states, func(state ReplicaState) bool { return state != ReplicaDurable })
}

// corruptBlock changes one byte of each copy of a block in the node's files.
func (node *testNode) corruptBlock(extent testExtent, index int) {
	test, changedCount := node.site.cluster.test, 0
	segments, _ := filepath.Glob(filepath.Join(node.directory, "segments", "*"))
	cached, _ := filepath.Glob(filepath.Join(node.directory, "cache", "*", "segments", "*"))
	for _, path := range append(segments, cached...) {
		content, err := os.ReadFile(path)
		requireError(test, err, nil)
		if offset := bytes.Index(content, extent.data[index*block.Size:][:64]); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			requireError(test, err, nil)
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			requireError(test, errors.Join(err, file.Close()), nil)
			changedCount++
		}
	}
	if changedCount == 0 {
		test.Fatalf("node %d has no copy of block %d", node.number, index)
	}
}

func (site *testSite) setReplicas(set *pb.ExtentReplicaSet) {
	site.shards.set.Store(set)
	for _, node := range site.nodes {
		node.shards.set.Store(set)
	}
}

func (site *testSite) setAuditor(auditor Auditor) { site.auditor.Store(&auditor) }

func (site *testSite) setVerdict(verdict pb.ExtentVerdict) {
	site.setAuditor(func(_ context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error) {
		return slices.Repeat([]pb.ExtentVerdict{verdict}, len(claims)), nil
	})
}

func (site *testSite) getService(node uint32) *Service { return site.nodes[node].service.Load() }

// getCacheNode returns the voter that is asked first for extent.
func (site *testSite) getCacheNode(extent testExtent) *testNode {
	return site.nodes[extentrpc.OrderVoters(site.shards.set.Load(), block.GetID(extent.claim.Extent))[0]]
}

func (site *testSite) countReplicas(extents ...testExtent) (count int) {
	for _, node := range site.nodes {
		if node.service.Load() != nil && node.hasReplicas(extents...) {
			count++
		}
	}
	return count
}

type testExtent struct {
	claim *pb.ExtentClaim
	data  []byte
}

func (site *testSite) newExtent(length int) testExtent {
	return newTestExtent(site.number, site.cluster.lastSequence.Add(1), length)
}

func newTestExtent(site uint32, sequence uint64, length int) testExtent {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(sequence), byte(sequence >> 8), byte(sequence >> 16)}).Read(data)
	return testExtent{&pb.ExtentClaim{Extent: &pb.Extent{Mount: 7, Sequence: sequence, Length: uint32(length), Site: site}, File: 2, Fence: 1}, data}
}

// withSite returns extent as an inode describes it whose slices name site.
func (extent testExtent) withSite(site uint32) testExtent {
	extent.claim = extent.claim.CloneVT()
	extent.claim.Extent.Site = site
	return extent
}

func getClaims(extents []testExtent) (claims []*pb.ExtentClaim) {
	for _, extent := range extents {
		claims = append(claims, extent.claim)
	}
	return claims
}

// putExtents stores count new extents, and waits until each running voter has them.
func (site *testSite) putExtents(count, length int) []testExtent {
	test, extents := site.cluster.test, make([]testExtent, count)
	var group errgroup.Group
	for index := range extents {
		extents[index] = site.newExtent(length)
		group.Go(func() error { return site.putData(test.Context(), extents[index].claim, extents[index].data) })
	}
	requireError(test, group.Wait(), nil)
	for _, number := range site.shards.set.Load().Voters {
		if node := site.nodes[number]; node.service.Load() != nil && !node.isPaused.Load() {
			waitUntil(test, "the put reaches every voter", func() bool { return node.hasReplicas(extents...) })
		}
	}
	return extents
}

func (site *testSite) putExtent(length int) testExtent { return site.putExtents(1, length)[0] }

// readRange returns an error unless the range is read and has the bytes that were put.
func (site *testSite) readRange(extent testExtent, offset, length int) error {
	buffer := make([]byte, length)
	if err := site.readAt(site.cluster.test.Context(), extent.claim, buffer, uint32(offset), demand); err != nil {
		return err
	}
	if !bytes.Equal(buffer, extent.data[offset:offset+length]) {
		return fmt.Errorf("%d bytes at offset %d of extent %d differ", length, offset, extent.claim.Extent.Sequence)
	}
	return nil
}

func (site *testSite) readExtents(extents ...testExtent) (err error) {
	for _, extent := range extents {
		err = errors.Join(err, site.readRange(extent, 0, len(extent.data)))
	}
	return err
}

type testLAN struct {
	site   *testSite
	isNode bool
}

func (lan testLAN) CallNode(ctx context.Context, number uint32, _ transport.Lane, request ...[]byte) ([]byte, error) {
	node := lan.site.nodes[number]
	for node.isPaused.Load() {
		if clock.SleepFor(ctx, time.Millisecond) != nil {
			return nil, ctx.Err()
		}
	}
	service := node.service.Load()
	if service == nil {
		return nil, transport.ErrDisconnected
	}
	handle := service.handleMountRequest
	if lan.isNode {
		handle = service.handleNodeRequest
	}
	return joinPayload(service.serveRequest(ctx, bytes.Join(request, nil), handle)), nil
}

// testGateway delivers calls to node 4 of the other site.
type testGateway struct{ cluster *testCluster }

func (testGateway) HandleCalls(transport.Service, gateway.CallHandler) {}

func (testGateway) GetRoundTripTime(uint32) time.Duration { return 0 }

func (wan testGateway) CallWithPriority(ctx context.Context, site uint32, priority *gateway.Priority, _ transport.Service, request []byte) ([]byte, error) {
	wan.cluster.wanCallCount.Add(1)
	if hook := wan.cluster.onWANCall.Load(); hook != nil {
		if err := (*hook)(ctx, site, priority); err != nil {
			return nil, err
		}
	}
	if wan.cluster.sites[site] == nil {
		return nil, fmt.Errorf("unknown site %d", site)
	}
	service := wan.cluster.sites[site].getService(4)
	if service == nil {
		return nil, gateway.ErrUnreachable
	}
	payload, err := service.handleWANCall(ctx, 0, request)
	if len(payload.Parts) == 2 {
		wan.cluster.wanBytes.Add(int64(len(payload.Parts[1])))
	}
	return joinPayload(payload), err
}

func (cluster *testCluster) setWANHook(hook func(ctx context.Context, site uint32, priority *gateway.Priority) error) {
	cluster.onWANCall.Store(&hook)
}

func requireError(test testing.TB, actual, expected error) {
	test.Helper()
	if !errors.Is(actual, expected) {
		test.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func requireEqual[Value comparable](test testing.TB, name string, actual, expected Value) {
	test.Helper()
	if actual != expected {
		test.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func waitUntil(test testing.TB, description string, condition func() bool) {
	test.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			test.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (site *testSite) readAt(ctx context.Context, claim *pb.ExtentClaim, buffer []byte, offset uint32, class pb.Class) error {
	return site.client.ReadRange(ctx, claim.Extent, offset, len(buffer), class, func(position int, data []byte) { copy(buffer[position:][:len(data)], data) })
}

// putExtent is Client.Put for data that the test never modifies.
func (site *testSite) putData(ctx context.Context, claim *pb.ExtentClaim, data []byte) error {
	_, err := site.client.Put(ctx, claim, data)
	return err
}
