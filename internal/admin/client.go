// Package admin is the client side of transport.ServiceAdmin: capacity, status and membership.
//
// With a mount certificate, every request enters at the mount's own site and crosses the gateways.
// With an admin certificate, it goes directly to the site that it is about, so it also works while
// the sites are cut off from each other.
package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/cluster"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/pki"
	"github.com/guhl-pictures/roamfs/internal/sitemap"
	"github.com/guhl-pictures/roamfs/internal/transport"
)

// QueryTimeout limits a pb.AdminQuery. It leaves room for the timeouts of the nodes that it asks.
const QueryTimeout = 4 * time.Second

// Client makes admin calls. It dials on first use and is safe for concurrent use.
type Client struct {
	identity pki.Identity
	pool     *transport.Pool
	config   atomic.Pointer[cluster.Config]
	// nodeIndex selects the entry node of a site. It advances when that node is disconnected.
	nodeIndex atomic.Uint32
}

// NewClient returns a Client whose connections end when endpoint is closed.
func NewClient(endpoint *transport.Endpoint, config *cluster.Config) *Client {
	client := &Client{identity: endpoint.GetIdentity(), pool: endpoint.NewPool(nil)}
	client.config.Store(config)
	return client
}

// GetConfig returns the cluster file, merged with the site maps that the client has fetched.
func (client *Client) GetConfig() *cluster.Config { return client.config.Load() }

// Call sends request, and repeats it at the next node of the entry site while nodes are disconnected.
func (client *Client) Call(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	config := client.GetConfig()
	entrySite := config.GetSite(client.identity.Site)
	if client.identity.Role == pki.RoleAdmin {
		entrySite = config.GetSite(request.Site)
	}
	if entrySite == nil || len(entrySite.Nodes) == 0 {
		return nil, fmt.Errorf("the cluster file has no nodes for a request of %v about site %d", client.identity, request.Site)
	}
	payload, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	for range entrySite.Nodes {
		index := client.nodeIndex.Load()
		node := entrySite.Nodes[int(index)%len(entrySite.Nodes)].Number
		peer := client.pool.GetPeer(node, config.GetDialAddress(client.identity.Site, node), transport.LaneBulk)
		var encoded []byte
		if encoded, err = peer.Call(ctx, transport.ServiceAdmin, payload); err == nil {
			return DecodeResponse(encoded)
		}
		var remoteError *transport.RemoteError
		if errors.As(err, &remoteError) {
			return nil, err
		}
		client.nodeIndex.CompareAndSwap(index, index+1)
		if ctx.Err() != nil {
			break
		}
	}
	return nil, fmt.Errorf("no node of site %q answers: %w", entrySite.Name, err)
}

// DecodeResponse decodes the result of a transport.ServiceAdmin call. The response aliases encoded.
func DecodeResponse(encoded []byte) (*pb.AdminResponse, error) {
	response := &pb.AdminResponse{}
	if err := response.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode admin response: %w", err)
	}
	return response, nil
}

func (client *Client) query(ctx context.Context, site uint32, query pb.AdminQuery) (*pb.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, QueryTimeout)
	defer cancel()
	response, err := client.Call(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_Query{Query: query}})
	if err == nil && response.Map != nil {
		client.mergeMap(response.Map)
	}
	return response, err
}

func (client *Client) mergeMap(siteMap *pb.SiteMap) {
	for {
		config := client.GetConfig()
		if client.config.CompareAndSwap(config, sitemap.MergeConfig(config, siteMap)) {
			return
		}
	}
}

// GetCapacity returns the bytes of file data that site can store in total and can still accept,
// with replication taken into account. It costs one round trip to one node.
func (client *Client) GetCapacity(ctx context.Context, site uint32) (*pb.Capacity, error) {
	response, err := client.query(ctx, site, pb.AdminQuery_ADMIN_QUERY_CAPACITY)
	return response.GetCapacity(), err
}

// GetSiteMap returns the newest map that one node of site has.
func (client *Client) GetSiteMap(ctx context.Context, site uint32) (*pb.SiteMap, error) {
	response, err := client.query(ctx, site, pb.AdminQuery_ADMIN_QUERY_SITE_MAP)
	return response.GetMap(), err
}

// ListReplicaNames returns the names of the voters of shard at site, in the order of their numbers.
func (client *Client) ListReplicaNames(ctx context.Context, site, shard uint32) ([]string, error) {
	siteMap, err := client.GetSiteMap(ctx, site)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, node := range siteMap.GetNodes() {
		if slices.Contains(sitemap.GetReplicaSet(siteMap, shard).GetVoters(), node.Number) {
			names = append(names, client.GetNodeName(node.Number))
		}
	}
	return names, nil
}

// GetNodeName returns the name of node, or its number if the cluster file lacks it.
func (client *Client) GetNodeName(number uint32) string {
	if node, _ := client.GetConfig().GetNode(number); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node %d", number)
}

// GetSiteName returns the name of site, or its number if the cluster file lacks it.
func (client *Client) GetSiteName(number uint32) string {
	if site := client.GetConfig().GetSite(number); site != nil {
		return site.Name
	}
	return fmt.Sprintf("site %d", number)
}
