package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// dialDelay is how long a call waits for one connection before it also dials the other nodes of the site.
const dialDelay = 250 * time.Millisecond

// UnknownEvictionsCause is part of the error of a node that cannot tell yet whether the caller's certificate is evicted. Another node may answer.
const UnknownEvictionsCause = "does not know the evictions of its site yet"

// dialer carries calls over the process's own connections.
type dialer struct {
	identity  pki.Identity
	pool      *transport.Pool
	getConfig func() *cluster.Config
	// nodeIndex selects the entry node of a site. It advances when that node does not answer.
	nodeIndex atomic.Uint32
}

// callNode sends request, and repeats it at the next node of the entry site while nodes are disconnected.
func (dialer *dialer) callNode(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	config := dialer.getConfig()
	entrySite := config.GetSite(dialer.identity.Site)
	if dialer.identity.Role == pki.RoleAdmin {
		entrySite = config.GetSite(request.Site)
	}
	if entrySite == nil || len(entrySite.Nodes) == 0 {
		return nil, fmt.Errorf("the cluster file has no nodes for a request of %v about site %d", dialer.identity, request.Site)
	}
	payload, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	getPeer := func(node cluster.Node) *transport.Peer {
		return dialer.pool.GetPeer(node.Number, config.GetDialAddress(dialer.identity.Site, node.Number), transport.LaneBulk)
	}
	firstIndex := dialer.nodeIndex.Load() // Concurrent calls advance nodeIndex too, also those to other sites.
	for offset := range uint32(len(entrySite.Nodes)) {
		index := firstIndex + offset
		peer := getPeer(entrySite.Nodes[int(index)%len(entrySite.Nodes)])
		// The nodes of a silent rack then time out together. One after another, they would outlast the call.
		timer := time.AfterFunc(dialDelay, func() {
			if peer.GetConn() == nil {
				for _, node := range entrySite.Nodes {
					getPeer(node)
				}
			}
		})
		var encoded []byte
		encoded, err = peer.Call(ctx, transport.ServiceAdmin, payload)
		if timer.Stop(); err == nil {
			return DecodeResponse(encoded)
		}
		var remoteError *transport.RemoteError
		if errors.As(err, &remoteError) && !strings.Contains(err.Error(), UnknownEvictionsCause) {
			return nil, err
		}
		dialer.nodeIndex.CompareAndSwap(index, index+1)
		if ctx.Err() != nil {
			break
		}
	}
	return nil, fmt.Errorf("no node of site %q answers: %w", entrySite.Name, err)
}
