// Package node wires the parts of one storage process together: the Raft host, one goroutine per
// shard replica, the extent service, the gateway, the site map and the admin service.
//
// Invariants:
//   - A shard's applies, callbacks, messages and timers all run on that shard's goroutine.
//   - No transport reader and no shard goroutine blocks on another: they hand over through bounded
//     mailboxes. Overload drops requests, which their senders repeat, and never an apply.
//   - However many requests wait, a heartbeat or probe waits for only one time slice of each kind.
//   - A message crosses the site's LAN at most twice on its way to a leader.
//   - Whatever a mount certificate sends passes authorizeMessage before a shard sees it.
//   - A site map is on disk before the node acts on it.
//   - No shard serves before the site is admitted, or talks to a site that has not confirmed its disks.
//   - A node that has joined its groups takes a site map, a leader or an admission only from a node of its own history.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/extent"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/audit"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	// leadershipTransferTimeout is about the cost of the election that a transfer avoids.
	leadershipTransferTimeout = time.Second
	leadershipPollInterval    = 20 * time.Millisecond
)

// DefaultMetadataCacheBytes holds about 500,000 files of 1 KiB.
const DefaultMetadataCacheBytes = 1 << 30

// Config configures a Node.
type Config struct {
	Cluster *cluster.Config
	// Name selects the node in Cluster. Credentials must have been issued for it.
	Name string
	// DataDirectory is the first disk for file data, and MoreDataDirectories are the others. Their order does not matter once the node has run.
	DataDirectory       string
	MoreDataDirectories []string
	// MetadataDirectory has the identity, the Raft log, the state, the extent index and the site cache. "" means the data directory
	// that has them, or else the first.
	MetadataDirectory string
	// WitnessPath names a file outside those directories that stays with the machine. It is created if it is absent.
	WitnessPath string
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// ProgramVersion is shown by "roamfs status".
	ProgramVersion string
	// Listener, if not nil, is used instead of listening on the node's address. The node closes it.
	Listener net.Listener
	// CapacityBytes and CacheBytes are those of extent.ServiceConfig.
	CapacityBytes, CacheBytes int64
	// MetadataCacheBytes bounds the memory for other sites' directories, attributes and small files.
	// 0 means DefaultMetadataCacheBytes.
	MetadataCacheBytes int
	// AuditLogBytes bounds the audit log in MetadataDirectory. 0 means audit.DefaultMaxBytes.
	AuditLogBytes int64
	// Paging is that of shard.Config.
	Paging shard.PagingLimits
	// RelayPolicy says when other nodes serve the reads of a shard too. The zero value means relay.DefaultPolicy.
	RelayPolicy relay.Policy
	// Protector, unless it is nil, takes scheduled snapshots. The node closes it.
	Protector Protector
}

// Node is a running storage node.
type Node struct {
	site, number uint32
	clusterFile  *cluster.Config
	logger       *slog.Logger
	startedAt    clock.Instant
	directory    *os.File
	program      state.Program
	// diskOwner labels the node's disks.
	diskOwner        string
	cacheBudget      shard.CacheBudget
	paging           shard.PagingLimits
	prefetchThrottle *throttle
	loadBursts       loadBurstMeter
	relayPolicy      relay.Policy

	programVersion string
	formats        format.Tracker
	// directoryFormat is the format.Version in the identity of directory.
	directoryFormat atomic.Uint32

	topology atomic.Pointer[topology]
	watcher  *sitemap.Watcher
	// offeredMap is the newest committed map that the node has seen, which watcher may lack.
	offeredMap atomic.Pointer[pb.SiteMap]
	// servingMap is the newest map of the nodes that serve, while this node needs a new incarnation. hasServingMap
	// means that it has replaced the node's own.
	servingMap    atomic.Pointer[pb.SiteMap]
	hasServingMap atomic.Bool
	mapOffered    chan struct{}
	// identity is a recent result of host.GetIdentityStatus.
	identity atomic.Pointer[multiraft.IdentityStatus]
	evidence *diskEvidence

	endpoint  *transport.Endpoint
	lan       *lan
	gateway   *gateway.Gateway
	extents   *extent.Service
	host      *multiraft.Host
	router    *router
	announcer *announcer
	admission *siteAdmission
	siteBlock siteBlock
	auditor   *auditor
	learners  *learners
	metrics   *counters
	space     spaceMonitor
	health    healthMonitor
	traffic   trafficTable
	auditLog  *audit.Log

	protector Protector
	// protectionMutex keeps an older scan from replacing a newer one.
	protectionMutex sync.Mutex

	// replicas is indexed by shard. An element is set when the node first holds that replica.
	replicas   []atomic.Pointer[shardReplica]
	mapReplica atomic.Pointer[mapReplica]
	// countRequested wakes runUsageCounts.
	countRequested chan struct{}

	// services use host and stop before it. applications are used by host and stop after it.
	services, applications sync.WaitGroup
	applicationContext     context.Context
	// closers release what Start acquired, and run in reverse order.
	closers   []func() error
	isClosing atomic.Bool
	// failure holds the first fatal error.
	failure chan error
}

// Start opens the data directory and starts to serve. It does not wait for other nodes.
func Start(config Config) (_ *Node, err error) {
	node := &Node{
		countRequested: make(chan struct{}, 1),
		clusterFile:    config.Cluster, relayPolicy: cmp.Or(config.RelayPolicy, relay.DefaultPolicy), logger: config.Logger, startedAt: clock.Now(), mapOffered: make(chan struct{}, 1),
		replicas: make([]atomic.Pointer[shardReplica], config.Cluster.ShardCount), failure: make(chan error, 1),
		cacheBudget:      shard.CacheBudget{MaxBytes: cmp.Or(config.MetadataCacheBytes, DefaultMetadataCacheBytes)},
		paging:           config.Paging,
		prefetchThrottle: newPrefetchThrottle(),
		programVersion:   config.ProgramVersion,
		protector:        config.Protector,
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, node.Close())
		}
	}()
	for _, step := range []func(*Config) error{
		node.checkCredentials, node.openDirectory, node.openNetwork, node.openExtents, node.openHost, node.startServices,
	} {
		if err := step(&config); err != nil {
			return nil, err
		}
	}
	node.logger.Info("node started", "address", config.Listener.Addr().String(), "data_directory", config.DataDirectory)
	return node, nil
}

func (node *Node) checkCredentials(config *Config) error {
	member, site := config.Cluster.GetNodeByName(config.Name)
	if member == nil {
		return fmt.Errorf("cluster %q has no node %q", config.Cluster.Name, config.Name)
	}
	node.site, node.number = site.Number, member.Number
	if identity := config.Credentials.GetIdentity(); identity.Role != pki.RoleNode || identity.Node != node.number || identity.Site != node.site {
		return fmt.Errorf("the certificate belongs to %v, not to node %q (number %d) of site %q", identity, member.Name, member.Number, site.Name)
	}
	return config.Credentials.SetRevokedSerials(config.Cluster.RevokedSerials)
}

func (node *Node) openDirectory(config *Config) (err error) {
	identity := diskIdentity{
		FormatVersion: format.Baseline, Cluster: config.Cluster.Name, ShardCount: config.Cluster.ShardCount, Site: node.site, Node: node.number,
		Authority: config.Credentials.GetAuthorityID(), Generation: config.Cluster.Generation,
	}
	node.diskOwner = identity.describeOwner()
	if err := resolveDirectories(config, identity); err != nil {
		return err
	}
	if node.directory, err = openDataDirectory(config.MetadataDirectory, identity); err != nil {
		return err
	}
	node.closers = append(node.closers, node.directory.Close)
	stored, err := readIdentity(node.directory)
	if err != nil {
		return err
	}
	node.program = state.Program{Latest: format.Latest, WasBelowBaseline: stored.WasBelowBaseline}
	if node.evidence, err = openDiskEvidence(node, config.WitnessPath, identity); err != nil {
		return err
	}
	node.closers = append(node.closers, node.evidence.Close)
	if err := finishRestore(node.directory, node.evidence.witness); err != nil {
		return err
	}
	siteMap, err := loadSiteMap(node.directory)
	if err != nil {
		return err
	}
	if siteMap == nil {
		siteMap = sitemap.BuildInitial(config.Cluster, node.site)
	}
	node.topology.Store(buildTopology(config.Cluster, siteMap))
	node.admission = newSiteAdmission(node)
	node.identity.Store(&multiraft.IdentityStatus{})
	config.Credentials.AdmitRemovedSites(node.isSiteRemoved)
	config.Credentials.RefuseEvicted(node.isEvicted)
	node.openAuditLog(config)
	node.router = newRouter(node)
	node.watcher = sitemap.NewWatcher(siteMap, sitemap.Hooks{OnLeader: node.router.releaseHeld})
	return checkMembership(node.getConfig(), node.number)
}

func (node *Node) openNetwork(config *Config) (err error) {
	if config.Listener == nil {
		member, _ := config.Cluster.GetNode(node.number)
		if config.Listener, err = net.Listen("tcp", member.Address); err != nil {
			return err
		}
	}
	listener := config.Listener
	node.addCloser(func() { _ = listener.Close() }) // The endpoint has closed it, unless Start failed.
	node.metrics = newCounters(node, config.Credentials)
	node.announcer = newAnnouncer(node)
	node.auditor = newAuditor(node.site, node.number, node.router.sendMessage)
	node.learners = newLearners(node)
	node.endpoint = transport.NewEndpoint(config.Credentials, node.logger)
	node.endpoint.SetGeneration(config.Cluster.Generation)
	node.addCloser(node.endpoint.Close)
	node.formats.BeforeRaise = node.endpoint.RequireFormat
	if err := node.applyFormatStages(node.watcher.GetMap()); err != nil {
		return err
	}
	node.lan = &lan{node: node, pool: node.endpoint.NewPool(func(conn *transport.Conn, lane transport.Lane) {
		if lane == transport.LaneControl {
			node.announcer.greetNode(conn.GetPeerIdentity().Node)
		}
	})}
	node.gateway = gateway.New(node.endpoint, node.getConfig(), node.logger)
	node.gateway.SetHealthSource(node.isDegraded)
	node.gateway.SetSuspended(true)
	node.addCloser(node.gateway.Close)
	return nil
}

func (node *Node) openExtents(config *Config) (err error) {
	node.extents, err = extent.OpenService(extent.ServiceConfig{
		Directory: filepath.Join(config.MetadataDirectory, extentDirectoryName), Disks: config.listExtentDirectories(), Owner: node.diskOwner,
		Site: node.site, Node: node.number, ShardCount: config.Cluster.ShardCount,
		Sites: func() []uint32 { return node.getConfig().GetSiteNumbers() }, IsSiteRemoved: node.isSiteRemoved,
		Shards: extentclient.NewShardMap(node.watcher, node.announcer.updateAll),
		LAN:    node.lan, Gateway: node.gateway, Auditor: node.auditor.auditClaims, IsCaughtUp: node.learners.isCaughtUp,
		Trash: &siteTrash{node: node}, ReplacementTimeout: config.Cluster.GetReplacementTimeout(),
		Rebuild: extent.RebuildConfig{
			CountMissingReplicas: node.learners.countMissingReplicas, IsNodeInactive: node.learners.isNodeInactive, GetRequestCount: node.router.requestCount.Load,
			HasThreeRacks: func() bool { return sitemap.HasThreeRacks(node.watcher.GetMap()) },
		},
		Intervals:     extent.Intervals{Scrub: config.Cluster.GetScrubPause()},
		CapacityBytes: config.CapacityBytes, CacheBytes: config.CacheBytes, Logger: node.logger, OnFatalError: node.reportFailure,
		OnWriteFailure: node.health.handleWriteFailure, OnDamage: node.recordDamage, ReadMeter: &node.health.reads,
	})
	if err != nil {
		return err
	}
	node.closers = append(node.closers, node.extents.Close)
	return node.learners.loadCatchUps()
}

func (node *Node) openHost(config *Config) (err error) {
	node.applicationContext = node.addGoroutineGroup(&node.applications)
	initial := sitemap.BuildInitial(config.Cluster, node.site)
	var initialGroups []multiraft.InitialGroup
	for _, group := range sitemap.ListGroups(initial) {
		initialGroups = append(initialGroups, multiraft.InitialGroup{Number: group, Nodes: sitemap.GetReplicaSet(initial, group).Voters})
	}
	node.host, err = multiraft.Open(multiraft.Config{
		Node: node.number, Directory: filepath.Join(config.MetadataDirectory, raftDirectoryName),
		Peers: node.listSiteNodes(), InitialGroups: initialGroups, Network: node.lan, GetLogLimit: node.getLogLimit, AreInSameRack: node.areInSameRack,
		NewApplication: node.startApplication, IsReadyToVote: node.learners.isReadyToVote, MayRebalance: node.mayRebalance, Logger: node.logger,
		GetConditions: node.health.getConditions, OnHealthChange: node.announceHealth, OnWriteFailure: node.health.handleWriteFailure, CountLeaderships: node.watcher.CountLeaderships,
		AssessDisk: node.evidence.assessDisk, OnDurable: node.evidence.recordPosition, OnIdentityChange: func() { sendWakeup(node.announcer.wake) },
		IsSiteAdmitted: node.admission.isServing, HasCurrentPlacements: node.hasServingMap.Load,
		MayElect:       node.admission.election.mayElect,
		NeedsAdmission: func(group uint32) bool { return group != sitemap.MapGroup },
		HasSpace:       node.extents.HasSpaceForSnapshot, ScrubPause: config.Cluster.GetScrubPause(), OnDamage: node.recordDamage, ReadMeter: &node.health.reads,
	})
	if err == nil {
		node.closers = append(node.closers, node.host.Close)
		node.host.SetRemovedPeers(node.watcher.GetMap().RemovedNodes)
		node.applyPlacements(node.watcher.GetMap())
	}
	return err
}

func (node *Node) startApplication(group *multiraft.Group) multiraft.Application {
	number := group.GetNumber()
	if number == sitemap.MapGroup {
		replica := &mapReplica{mailbox: newMailbox(), node: node, group: group}
		node.mapReplica.Store(replica)
		node.applications.Go(replica.runLoop)
		return replica
	}
	replica := &shardReplica{mailbox: newMailbox(), node: node, number: number, group: group, logger: node.logger.With("shard", number)}
	node.replicas[number].Store(replica)
	node.applications.Go(replica.runLoop)
	return replica
}

func (node *Node) startServices(config *Config) error {
	ctx := node.addGoroutineGroup(&node.services)
	node.registerHandlers()
	node.endpoint.Serve(config.Listener)
	// No handler may run once the parts that it uses begin to close.
	node.addCloser(node.endpoint.Close)
	node.addCloser(node.gateway.Close)
	node.announcer.updateAll()
	node.services.Go(func() { node.announcer.runSender(ctx) })
	node.services.Go(func() { node.runMaintenance(ctx) })
	node.services.Go(func() { node.admission.runLoop(ctx) })
	node.services.Go(func() { node.runUsageCounts(ctx) })
	node.services.Go(func() { node.keepEvictions(ctx) })
	node.services.Go(func() { node.exitAfterDamage(ctx) })
	if node.protector != nil {
		var scans sync.WaitGroup // It ends first, while the node still serves the protector's last requests.
		scanContext := node.addGoroutineGroup(&scans)
		scans.Go(func() { node.runProtectionScans(scanContext) })
	}
	return nil
}

func (node *Node) addCloser(closer func()) {
	node.closers = append(node.closers, func() error { closer(); return nil })
}

// addGoroutineGroup makes Close cancel the returned context and wait for group.
func (node *Node) addGoroutineGroup(group *sync.WaitGroup) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	node.addCloser(func() { cancel(); group.Wait() })
	return ctx
}

func (node *Node) reportFailure(err error) {
	select {
	case node.failure <- err:
	default:
	}
}

// Run serves until ctx ends, hands the node's leaderships to other nodes and closes the node. After
// a fatal error it closes the node at once and returns that error.
func (node *Node) Run(ctx context.Context) error {
	select {
	case err := <-node.failure:
		return errors.Join(err, node.Close())
	case <-ctx.Done():
		node.router.relays.isClosing.Store(true)
		node.transferLeaderships()
		node.router.relays.waitForClose()
		node.logger.Info("node stopping")
		return node.Close()
	}
}

// transferLeaderships returns when another node has announced that it leads each group that this
// node led and that has another active voter, or after leadershipTransferTimeout.
func (node *Node) transferLeaderships() {
	groups := node.announcer.listLedGroups()
	for deadline := clock.Now().Add(leadershipTransferTimeout); len(groups) > 0 && clock.Now() < deadline; {
		groups = slices.DeleteFunc(groups, func(number uint32) bool { return !node.isTransferPending(number) })
		node.host.HandOverLeaderships(groups)
		// The last pause lets the redirections of requests that were in flight leave the node.
		time.Sleep(leadershipPollInterval)
	}
}

// isTransferPending returns false if there is nothing left to wait for.
func (node *Node) isTransferPending(number uint32) bool {
	if leader := node.watcher.GetLeader(number); leader != 0 && leader != node.number {
		return false
	}
	status := node.getGroup(number).GetStatus()
	return !status.IsLeader || slices.ContainsFunc(status.Members, func(member multiraft.Member) bool {
		return member.Node != node.number && member.IsActive && !member.IsLearner
	})
}

// getGroup requires that the node has held a replica of the group.
func (node *Node) getGroup(number uint32) *multiraft.Group {
	if number == sitemap.MapGroup {
		return node.mapReplica.Load().group
	}
	return node.replicas[number].Load().group
}

// Close stops the node without handing over its leaderships. It must not be called concurrently
// with Run.
func (node *Node) Close() (err error) {
	node.isClosing.Store(true)
	if node.host != nil { // Start reports the damage that it has met.
		node.exitIfDamaged()
	}
	for _, closer := range slices.Backward(node.closers) {
		err = errors.Join(err, closer())
	}
	node.closers = nil
	return err
}
