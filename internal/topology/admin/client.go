// Package admin is the client side of transport.ServiceAdmin: capacity, status and membership.
//
// With a mount certificate, every request enters at the mount's own site and crosses the gateways.
// With an admin certificate, it goes directly to the site that it is about, so it also works while
// the sites are cut off from each other.
package admin

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// queryTimeout limits a pb.AdminQuery. It exceeds the time in which a gateway reports a site as unreachable.
const queryTimeout = fragment.RefusalTimeout + time.Second

// CallFunc carries one admin call.
type CallFunc func(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error)

// Client makes admin calls. It is safe for concurrent use.
type Client struct {
	call   CallFunc
	config atomic.Pointer[cluster.Config]
}

// NewClient returns a Client that dials on first use. Its connections end when endpoint is closed.
func NewClient(endpoint *transport.Endpoint, config *cluster.Config) *Client {
	client := NewForwardingClient(nil, config)
	client.call = (&dialer{identity: endpoint.GetIdentity(), pool: endpoint.NewPool(nil), getConfig: client.GetConfig}).callNode
	return client
}

// NewForwardingClient returns a Client whose calls another process makes.
func NewForwardingClient(call CallFunc, config *cluster.Config) *Client {
	client := &Client{call: call}
	client.config.Store(sitemap.MergeConfig(config, &pb.SiteMap{}))
	return client
}

// GetConfig returns the cluster file, merged with the site maps that the client has fetched.
func (client *Client) GetConfig() *cluster.Config { return client.config.Load() }

// Call sends request and returns its response.
func (client *Client) Call(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	response, err := client.call(ctx, request)
	if siteMap := response.GetMap(); len(siteMap.GetAddedNodes())+len(siteMap.GetRemovedNodes()) > 0 || siteMap.GetRemovedSites() != 0 {
		client.MergeMap(siteMap)
	}
	return response, err
}

// DecodeResponse decodes the result of a transport.ServiceAdmin call. The response aliases encoded.
func DecodeResponse(encoded []byte) (*pb.AdminResponse, error) {
	response := &pb.AdminResponse{}
	if err := response.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode admin response: %w", err)
	}
	return response, nil
}

func (client *Client) sendQuery(ctx context.Context, site uint32, query pb.AdminQuery) (*pb.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return client.Call(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_Query{Query: query}})
}

// MergeMap applies the added and removed nodes and sites of siteMap to the result of GetConfig.
func (client *Client) MergeMap(siteMap *pb.SiteMap) {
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
	response, err := client.sendQuery(ctx, site, pb.AdminQuery_ADMIN_QUERY_CAPACITY)
	return response.GetCapacity(), err
}

// GetSiteMap returns the newest map that one node of site has.
func (client *Client) GetSiteMap(ctx context.Context, site uint32) (*pb.SiteMap, error) {
	response, err := client.sendQuery(ctx, site, pb.AdminQuery_ADMIN_QUERY_SITE_MAP)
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
	return client.GetConfig().GetSiteName(number)
}
