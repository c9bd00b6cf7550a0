package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// leaderTimeout is how long an admin call waits for a group to have a leader.
const leaderTimeout = 5 * time.Second

// handleAdminCall trusts a node to have checked the role of the caller that it forwards for. conn is nil for a call from the gateway.
func (node *Node) handleAdminCall(ctx context.Context, conn *transport.Conn, payload []byte) (_ transport.Payload, err error) {
	request, caller := &pb.AdminRequest{}, pki.Identity{Role: pki.RoleNode}
	if err := schema.Decode(request, payload); err != nil {
		return transport.Payload{}, fmt.Errorf("decode admin request: %w", err)
	}
	if conn != nil && conn.GetPeerIdentity().Role != pki.RoleNode {
		caller = conn.GetPeerIdentity()
		defer func() { node.recordAdminRequest(conn, request, err) }()
	}
	if request.GetRecordCommand() != nil { // Each client may report its commands.
		return transport.NewPayload(nil), nil
	}
	_, isBlock := request.Kind.(*pb.AdminRequest_BlockSites)
	if caller.Role == pki.RoleMount && (isBlock || request.GetChangeMembership() != nil) {
		return transport.Payload{}, errors.New("a membership change needs an admin certificate")
	}
	if _, isAcceptance := request.Kind.(*pb.AdminRequest_AcceptDisks); isAcceptance && caller.Role == pki.RoleMount {
		return transport.Payload{}, errors.New("the acceptance of disks needs an admin certificate")
	}
	if caller.Role != pki.RoleNode && request.GetReportHistory() != nil {
		return transport.Payload{}, errors.New("a history report needs a node certificate")
	}
	if _, isQuery := request.Kind.(*pb.AdminRequest_Query); caller.RootSquash && !isQuery && request.GetReportTraffic() == nil {
		return transport.Payload{}, errors.New("a certificate with root squash may not read stored state")
	}
	if _, isQuery := request.Kind.(*pb.AdminRequest_Query); caller.IsReadOnly && !isQuery && request.GetReportTraffic() == nil {
		return transport.Payload{}, errors.New("a read-only certificate may only ask for the status")
	}
	isEvictable := caller.Role == pki.RoleMount && !conn.HasNodeCertificate()
	if isEvictable {
		if err := node.waitForEvictions(ctx, conn, request); err != nil {
			return transport.Payload{}, err
		}
	}
	response, err := node.routeAdminRequest(ctx, request)
	if err == nil && isEvictable && conn.IsEvicted() { // The peers that have answered may have brought a newer map.
		err = pki.ErrRevoked
	}
	if err != nil {
		return transport.Payload{}, err
	}
	if caller.RootSquash {
		admin.HideProtectedNames(response)
	}
	return transport.NewPayload(state.Encode(response)), nil
}

func (node *Node) routeAdminRequest(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	var encoded []byte
	var err error
	switch {
	case node.getConfig().GetSite(request.Site) == nil:
		return nil, fmt.Errorf("site number %d is not in the cluster", request.Site)
	case request.Site != node.site:
		encoded, err = node.callRemoteSite(ctx, request)
	case request.Node != 0 && request.Node != node.number:
		encoded, err = node.lan.callService(ctx, request.Node, transport.LaneBulk, transport.ServiceAdmin, state.Encode(request))
	default:
		return node.serveAdminRequest(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return admin.DecodeResponse(encoded)
}

// callRemoteSite repeats interrupted calls, which is safe because every admin request is idempotent.
func (node *Node) callRemoteSite(ctx context.Context, request *pb.AdminRequest) ([]byte, error) {
	class := pb.Class_CLASS_PREFETCH
	if _, isQuery := request.Kind.(*pb.AdminRequest_Query); isQuery || request.GetListClients() != nil || request.GetSummarizeTraffic() || request.GetReportHistory() != nil || request.GetRecoverShard() != nil {
		class = pb.Class_CLASS_DEMAND
	}
	for {
		response, err := node.gateway.Call(ctx, request.Site, class, transport.ServiceAdmin, state.Encode(request))
		if !errors.Is(err, gateway.ErrInterrupted) || clock.SleepFor(ctx, leadershipPollInterval) != nil {
			return response, err
		}
	}
}

func (node *Node) serveAdminRequest(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	switch kind := request.Kind.(type) {
	case *pb.AdminRequest_Query:
		return node.serveQuery(ctx, kind.Query)
	case *pb.AdminRequest_ChangeMembership:
		if request.Node == 0 {
			return node.callLeader(ctx, sitemap.MapGroup, request)
		}
		return node.changeMembership(ctx, kind.ChangeMembership)
	case *pb.AdminRequest_ReportHistory:
		if kind.ReportHistory.GetIsLookup() {
			return node.servePositionLookup(ctx, request)
		}
		if request.Node == 0 {
			return node.callLeader(ctx, sitemap.MapGroup, request)
		}
		return node.serveHistoryReport(ctx, kind.ReportHistory)
	case *pb.AdminRequest_ReportTraffic, *pb.AdminRequest_SummarizeTraffic:
		if request.Node == 0 {
			return node.callLeader(ctx, sitemap.MapGroup, request)
		}
		return node.traffic.serveRequest(request)
	case *pb.AdminRequest_ReadShard:
		if err := node.router.checkShard(kind.ReadShard.GetShard()); err != nil {
			return nil, err
		}
		if manifestExtent := kind.ReadShard.GetManifestExtent(); manifestExtent != nil {
			return node.readManifestExtent(ctx, manifestExtent)
		}
		if kind.ReadShard.GetListsOpenFiles() {
			return node.listOpenFiles(ctx, kind.ReadShard.Shard)
		}
		if request.Node == 0 {
			return node.callLeader(ctx, kind.ReadShard.GetShard(), request)
		}
		return node.readShard(kind.ReadShard), nil
	case *pb.AdminRequest_InspectExtents:
		if request.Node == 0 {
			return node.inspectAtVoters(ctx, kind.InspectExtents), nil
		}
		return node.inspectLocally(ctx, kind.InspectExtents)
	case *pb.AdminRequest_RecoverShard:
		return node.recoverShard(ctx, kind.RecoverShard)
	case *pb.AdminRequest_ConfirmRemoval:
		return node.confirmRemoval(ctx, kind.ConfirmRemoval)
	case *pb.AdminRequest_AcceptDisks:
		node.admission.acceptDisk()
		return &pb.AdminResponse{}, nil
	case *pb.AdminRequest_BlockSites:
		return &pb.AdminResponse{BlockId: node.siteBlock.setSites(kind.BlockSites)}, nil
	case *pb.AdminRequest_ListClients:
		return node.listClients(ctx, kind.ListClients)
	case *pb.AdminRequest_ReadAudit:
		page, err := node.auditLog.ReadPage(kind.ReadAudit)
		return &pb.AdminResponse{AuditPage: page}, err
	case *pb.AdminRequest_ReplaceReplica:
		return node.serveReplacement(ctx, request)
	case *pb.AdminRequest_DigestShard:
		return node.digestShard(kind.DigestShard)
	default:
		return nil, fmt.Errorf("this node does not know the admin request %T", kind)
	}
}

// callLeader sends request to the leader of group, and repeats it while the group changes its leader.
func (node *Node) callLeader(ctx context.Context, group uint32, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	var deadline clock.Instant
	for {
		if request.Node = node.watcher.GetLeader(group); request.Node != 0 {
			response, err := node.routeAdminRequest(ctx, request)
			if !response.GetIsNotLeader() && !errors.Is(err, transport.ErrDisconnected) {
				return response, err
			}
		}
		if deadline == 0 {
			deadline = clock.Now().Add(leaderTimeout)
		} else if clock.Now() > deadline {
			return nil, fmt.Errorf("%s has had no leader for %v", sitemap.FormatGroup(group), leaderTimeout)
		}
		if err := clock.SleepFor(ctx, leadershipPollInterval); err != nil {
			return nil, err
		}
	}
}

func (node *Node) changeMembership(ctx context.Context, change *pb.MembershipChange) (*pb.AdminResponse, error) {
	replica := node.mapReplica.Load()
	if replica == nil {
		return &pb.AdminResponse{IsNotLeader: true}, nil
	}
	siteMap, err := replica.changeMembership(ctx, change)
	if errors.Is(err, errMapChanged) {
		return &pb.AdminResponse{IsNotLeader: true}, nil
	}
	return &pb.AdminResponse{Map: siteMap}, err
}
