package session

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	refusalLogsPerSecond = 10
	// A periodic heartbeat waits for the next multiple of heartbeatAlignment on the wall clock. Those of all mounts then reach a node
	// in bursts, which share its wake-ups and find their code and data in its caches. A wrong clock costs only CPU time.
	heartbeatAlignment = 50 * time.Millisecond
	// unusedHeartbeatAlignment applies while no call waits for a renewal.
	unusedHeartbeatAlignment = 250 * time.Millisecond
	// resetAckDelay lets the answers to all new leaders of a node share a packet.
	resetAckDelay = 2 * time.Millisecond
	// laneHeartbeat carries the periodic heartbeats and copies of probes. Behind the replies to a busy
	// client, they would wait long enough to get it refused and fenced. It is above the lanes of package extent.
	laneHeartbeat transport.Lane = 255
	// From minUnstripedNodeCount nodes, the large reads from one node share a connection. The nodes then give a reader enough
	// goroutines to decrypt, and each further connection would cost every node a handshake per machine of a farm.
	minUnstripedNodeCount = 12
)

// Connection holds the connections to all nodes of one site. It is safe for concurrent use.
type Connection struct {
	identity     pki.Identity
	shardCount   uint32
	logger       *slog.Logger
	refusalLogs  *rate.Limiter
	refusalCount atomic.Uint64
	endpoint     *transport.Endpoint
	pool         *transport.Pool
	watcher      *sitemap.Watcher
	extents      *extentclient.Client
	admin        *admin.Client

	// configMutex serialises the updates of config, which is the cluster file merged with the site map.
	configMutex sync.Mutex
	config      atomic.Pointer[cluster.Config]

	// nodeReports maps a node number to its nodeReport. reportMutex serialises its updates.
	nodeReports sync.Map
	reportMutex sync.Mutex
	// history is the latest state of the site that a node has announced, or nil.
	history atomic.Pointer[pb.SiteHistory]

	// info is sent in each greeting. sampler is nil without DescribeMount.
	info    *pb.ClientInfo
	sampler atomic.Pointer[ActivitySampler]

	sessionMutex sync.RWMutex
	sessions     map[uint64]*Session
}

// Connect starts to dial the nodes of the site that credentials name, and returns at once.
func Connect(config *cluster.Config, credentials *pki.Credentials, logger *slog.Logger) (*Connection, error) {
	identity := credentials.GetIdentity()
	if identity.Role != pki.RoleMount {
		return nil, fmt.Errorf("certificate %q has role %v, expected %v", identity.Name, identity.Role, pki.RoleMount)
	}
	return ConnectAsNode(config, credentials, logger)
}

// ConnectAsNode is Connect that also accepts a node's certificate, with the role of a mount.
func ConnectAsNode(config *cluster.Config, credentials *pki.Credentials, logger *slog.Logger) (*Connection, error) {
	if identity := credentials.GetIdentity(); config.GetSite(identity.Site) == nil {
		return nil, fmt.Errorf("certificate %q is for site %d, which the cluster file lacks", identity.Name, identity.Site)
	}
	endpoint := transport.NewEndpoint(credentials, logger)
	endpoint.UseMountRole()
	identity := endpoint.GetIdentity()
	connection := &Connection{
		identity: identity, shardCount: config.ShardCount, logger: logger, refusalLogs: rate.NewLimiter(refusalLogsPerSecond, refusalLogsPerSecond),
		endpoint: endpoint, sessions: map[uint64]*Session{}, info: newClientInfo(),
	}
	connection.endpoint.SetGeneration(config.Generation)
	connection.config.Store(config)
	connection.pool = connection.endpoint.NewPool(connection.handleConnect)
	connection.admin = admin.NewClient(connection.endpoint, config)
	connection.watcher = sitemap.NewWatcher(sitemap.BuildInitial(config, identity.Site), sitemap.Hooks{
		OnMap: connection.dialNodes, OnLeader: connection.handleLeaderChange,
	})
	connection.extents = extentclient.NewClient(extentclient.ClientConfig{
		Site: identity.Site, ShardCount: config.ShardCount, LAN: connection,
		FollowsRedirects: true, IsFormatActive: connection.watcher.IsFormatActive,
		Shards: extentclient.NewShardMap(connection.watcher, func() { connection.broadcastFrame(transport.ServiceSiteMap, nil) }),
	})
	connection.endpoint.HandleMessages(transport.ServiceShard, pki.RoleNode, connection.receiveMessage)
	connection.endpoint.HandleMessages(transport.ServiceSiteMap, pki.RoleNode, connection.receiveSiteUpdate)
	connection.endpoint.HandleCalls(transport.ServiceClient, pki.RoleNode, connection.serveClientQuery)
	connection.dialNodes()
	return connection, nil
}

// Close disconnects. Close the sessions first, or their leases are held until they expire.
func (connection *Connection) Close() { connection.endpoint.Close() }

// GetIdentity returns the identity of the mount's certificate.
func (connection *Connection) GetIdentity() pki.Identity { return connection.identity }

// GetConfig returns the cluster file, with the nodes and sites that were added or removed since.
func (connection *Connection) GetConfig() *cluster.Config { return connection.config.Load() }

// GetRefusalCount returns the number of requests that have failed with EHOSTUNREACH.
func (connection *Connection) GetRefusalCount() uint64 { return connection.refusalCount.Load() }

// GetLogger returns the logger that was passed to Connect.
func (connection *Connection) GetLogger() *slog.Logger { return connection.logger }

// GetExtentClient returns the client for the extents of the site.
func (connection *Connection) GetExtentClient() *extentclient.Client { return connection.extents }

// GetAdminClient returns the client for capacity and status queries.
func (connection *Connection) GetAdminClient() *admin.Client { return connection.admin }

// CallNode implements extentclient.LAN.
func (connection *Connection) CallNode(ctx context.Context, node uint32, lane transport.Lane, request ...[]byte) ([]byte, error) {
	if lane > extentrpc.LaneFirstStripe && len(connection.GetConfig().GetSite(connection.identity.Site).Nodes) >= minUnstripedNodeCount {
		lane = extentrpc.LaneFirstStripe
	}
	peer := connection.getPeer(node, lane)
	// A put could exhaust the node's request budget, which stops all messages of its connection.
	if lane == extentrpc.LaneWrite {
		return peer.Call(ctx, transport.ServiceExtent, request...)
	}
	conn, err := peer.ConnectWithFallback(ctx, connection.getPeer(node, transport.LaneControl))
	if err != nil {
		return nil, err
	}
	return conn.Call(ctx, transport.ServiceExtent, request...)
}

func (connection *Connection) getPeer(node uint32, lane transport.Lane) *transport.Peer {
	return connection.pool.GetPeer(node, connection.GetConfig().GetDialAddress(connection.identity.Site, node), lane)
}

// dialNodes connects to every node of the site, because any of them may relay a reply or a probe.
func (connection *Connection) dialNodes() {
	connection.configMutex.Lock()
	defer connection.configMutex.Unlock()
	config := sitemap.MergeConfig(connection.GetConfig(), connection.watcher.GetMap())
	connection.config.Store(config)
	connection.admin.MergeMap(connection.watcher.GetMap())
	connection.pool.RetainNodes(func(number uint32) bool {
		node, _ := config.GetNode(number)
		return node != nil
	})
	for _, node := range config.GetSite(connection.identity.Site).Nodes {
		connection.getPeer(node.Number, transport.LaneControl)
	}
}

func (connection *Connection) broadcastFrame(service transport.Service, payload []byte) {
	for _, node := range connection.GetConfig().GetSite(connection.identity.Site).Nodes {
		connection.getPeer(node.Number, transport.LaneControl).Send(service, payload)
	}
}

// sendMessage may drop message, like the network.
func (connection *Connection) sendMessage(node uint32, message *pb.Message) {
	if !connection.maySend(node, message) {
		return
	}
	lane, maxDelay := transport.LaneControl, time.Duration(0)
	if message.IsPeriodic {
		alignment := heartbeatAlignment
		if message.GetNodeHeartbeat().GetIsUnused() {
			alignment = unusedHeartbeatAlignment
		}
		lane, maxDelay = laneHeartbeat, alignment-time.Duration(clock.GetWallTime().UnixNano())%alignment
	} else if ack := message.GetRecallAck(); ack != nil && len(ack.Recalls) == 0 {
		maxDelay = resetAckDelay
	}
	connection.getPeer(node, lane).SendDeferred(transport.ServiceShard, transport.NewPayload(connection.encodeWithFormat(message)), maxDelay)
}

func encodeMessage(message *pb.Message) []byte {
	payload, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode message: %w", err)) // No field of a Message can fail to encode.
	}
	return payload
}

func (connection *Connection) listSessions() []*Session {
	connection.sessionMutex.RLock()
	defer connection.sessionMutex.RUnlock()
	return slices.Collect(maps.Values(connection.sessions))
}

func (connection *Connection) addSession(session *Session) {
	connection.sessionMutex.Lock()
	connection.sessions[session.GetMountID()] = session
	connection.sessionMutex.Unlock()
	connection.broadcastFrame(transport.ServiceShard, session.encodeHello())
}

func (connection *Connection) removeSession(session *Session) {
	connection.sessionMutex.Lock()
	defer connection.sessionMutex.Unlock()
	delete(connection.sessions, session.GetMountID())
}

func (connection *Connection) handleConnect(conn *transport.Conn, lane transport.Lane) {
	if lane != transport.LaneControl {
		return
	}
	conn.Send(transport.ServiceSiteMap, nil)
	for _, session := range connection.listSessions() {
		conn.Send(transport.ServiceShard, session.encodeHello())
	}
	connection.scheduleResends(conn.GetPeerIdentity().Node)
	connection.dialMountLanes(conn.GetPeerIdentity().Node)
}

// dialMountLanes opens the lanes that every load needs, once a mount has reached node. A farm's handshakes then end while its
// programs start, and do not compete with their first requests.
func (connection *Connection) dialMountLanes(node uint32) {
	if known, _ := connection.GetConfig().GetNode(node); known != nil && connection.sampler.Load() != nil {
		connection.getPeer(node, laneHeartbeat)
		connection.getPeer(node, extentrpc.LaneBackground)
	}
}

func (connection *Connection) scheduleResends(node uint32) {
	for _, session := range connection.listSessions() {
		session.ScheduleResends(node)
	}
}

func (connection *Connection) handleLeaderChange(group, node uint32) {
	if group >= connection.shardCount {
		return
	}
	for _, session := range connection.listSessions() {
		session.SetLeader(group, node)
	}
}

func (connection *Connection) receiveSiteUpdate(conn *transport.Conn, payload []byte) {
	isUsable, err := connection.checkSiteUpdate(conn, payload)
	if isUsable {
		err = connection.watcher.Receive(payload)
	}
	if err != nil {
		connection.logger.Warn("ignored a site update", "node", conn.GetPeerIdentity().Name, "error", err)
	}
}

func (connection *Connection) receiveMessage(conn *transport.Conn, payload []byte) {
	// The copying decoder keeps one cached grant from retaining the whole payload.
	message := new(pb.Message)
	err := message.UnmarshalVT(payload)
	transport.PutBuffer(payload)
	if err == nil {
		err = errors.Join(format.Check(format.Decode(message.Format), format.Latest), holder.ValidateMessage(message, connection.shardCount))
	}
	if err != nil {
		connection.logger.Warn("ignored a shard message", "node", conn.GetPeerIdentity().Name, "error", err)
		return
	}
	connection.sessionMutex.RLock()
	session := connection.sessions[message.To.GetMount()]
	connection.sessionMutex.RUnlock()
	if session != nil {
		session.Receive(sender{connection, conn}, message)
	}
}
