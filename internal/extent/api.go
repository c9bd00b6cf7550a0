// Package extent stores the immutable bytes of files.
package extent

import (
	"context"
	"errors"
	"log/slog"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrNotFound means that no site has the extent. The caller's inode is outdated.
	ErrNotFound = errors.New("extent not found")
	// ErrUnreachable means that a needed node or site completed no round trip for fragment.RefusalTimeout.
	ErrUnreachable = errors.New("extent replicas are unreachable")
	// ErrNoSpace means that too few replicas have space for the extent.
	ErrNoSpace = errors.New("no space for extent")
	// ErrCorrupt means that every copy of a block failed its checksum.
	ErrCorrupt = errors.New("extent is corrupt")
)

// ReplicaSet names the nodes that store the extents of one shard. Its slices are never modified.
type ReplicaSet struct {
	// Version is the version of the site map.
	Version  uint64
	Voters   []uint32
	Learners []uint32
}

// ShardMap is the caller's view of the site map of its own site.
type ShardMap interface {
	// GetReplicas returns the newest known replica set of shard. It must be cheap.
	GetReplicas(shard uint32) ReplicaSet
	// RequestRefresh reports that a newer site map may exist. It must not block.
	RequestRefresh()
}

// LAN reaches the nodes of the caller's site.
type LAN interface {
	// CallNode delivers the concatenation of request to Service.HandleRequest of node and returns
	// its response. It fails once the connection to node is known to be silent or closed.
	CallNode(ctx context.Context, node uint32, request ...[]byte) ([]byte, error)
}

// ClientConfig configures a Client.
type ClientConfig struct {
	Site       uint32
	ShardCount uint32
	Shards     ShardMap
	LAN        LAN
}

// Client reads and writes extents through the nodes of its own site. It is safe for concurrent use.
type Client struct{}

// NewClient returns a Client. It holds no resources.
func NewClient(config ClientConfig) *Client { return &Client{} }

// Put makes data durable on a majority of the extent's replicas at the client's site.
// claim.Extent.Length must equal len(data). The caller must never modify data again, because the
// transfer to the slowest replica continues after Put returns.
func (client *Client) Put(ctx context.Context, claim *pb.ExtentClaim, data []byte) error {
	return errors.ErrUnsupported
}

// ReadAt fills buffer with the extent's bytes from offset. Only claim.Extent is used.
func (client *Client) ReadAt(ctx context.Context, claim *pb.ExtentClaim, buffer []byte, offset uint32, class pb.Class) error {
	return errors.ErrUnsupported
}

// Warm copies a range into the site cache and returns the number of bytes that crossed the WAN for it.
func (client *Client) Warm(ctx context.Context, claim *pb.ExtentClaim, offset, length uint32, class pb.Class) (wanBytes int64, err error) {
	return 0, errors.ErrUnsupported
}

// Auditor returns one linearizable verdict per claim, from the current owner of the claim's file.
// The claims may belong to different files and shards.
type Auditor func(ctx context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error)

// ServiceConfig configures a Service.
type ServiceConfig struct {
	Directory  string
	Site       uint32
	Node       uint32
	Sites      []uint32
	ShardCount uint32
	Shards     ShardMap
	LAN        LAN
	Auditor    Auditor
	// CapacityBytes limits replicas plus cache. 0 means the size of the file system.
	CapacityBytes int64
	// CacheBytes limits the site cache on this node. 0 means a default.
	CacheBytes int64
	Logger     *slog.Logger
	// OnFatalError is called when an fsync fails. The node must stop.
	OnFatalError func(error)
}

// Service is the extent server of one node.
type Service struct{}

// OpenService opens or creates the store in config.Directory and starts repair, scrub and collection.
func OpenService(config ServiceConfig) (*Service, error) { return &Service{}, nil }

// Close stops the service.
func (service *Service) Close() error { return nil }

// HandleRequest serves a LAN request. isNode is false for a mount, which may only put, read and warm.
func (service *Service) HandleRequest(ctx context.Context, isNode bool, request []byte) []byte { return nil }

// Stage makes extents durable on a majority of their replicas at this site.
func (service *Service) Stage(ctx context.Context, claims []*pb.ExtentClaim, class pb.Class) error {
	return errors.ErrUnsupported
}

// SuggestAudit hints that site probably no longer needs claims. It never blocks.
func (service *Service) SuggestAudit(site uint32, claims []*pb.ExtentClaim) {}

// CatchUp returns nil once this node, a learner of shard, holds every extent of the shard.
func (service *Service) CatchUp(ctx context.Context, shard uint32) error { return errors.ErrUnsupported }

// HasFreeSpace reports whether the node is above its free-space reserve. It is cheap.
func (service *Service) HasFreeSpace() bool { return true }

// Status is a snapshot of a node's extent storage.
type Status struct {
	CapacityBytes, AvailableBytes, ReplicaBytes, ReplicaCount, CacheBytes int64
}

// GetStatus returns usage and counters.
func (service *Service) GetStatus() Status { return Status{} }

// ReplicaState is the result of InspectReplicas for one claim.
type ReplicaState int

// The states of a replica.
const (
	ReplicaMissing ReplicaState = iota
	ReplicaDurable
	ReplicaCorrupt
)

// InspectReplicas reports for each claim whether this node holds a durable replica. With verify, it
// also reads every block.
func (service *Service) InspectReplicas(ctx context.Context, claims []*pb.ExtentClaim, verify bool) ([]ReplicaState, error) {
	return nil, errors.ErrUnsupported
}

// GetShard returns the shard whose replicas store extent.
func GetShard(extent *pb.Extent, shardCount uint32) uint32 { return 0 }
