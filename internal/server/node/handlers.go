package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// registerHandlers is the table of which certificate may use which service. Nodes of other sites
// reach this node only through transport.ServiceGateway.
func (node *Node) registerHandlers() {
	node.handleMessages(transport.ServiceShard, pki.RoleNode|pki.RoleMount, func(conn *transport.Conn, payload []byte) error {
		if conn.GetPeerIdentity().Role == pki.RoleMount {
			return node.router.receiveFromMount(conn, payload)
		}
		return node.router.receiveFromNode(payload, 1)
	})
	node.handleMessages(transport.ServiceLastHop, pki.RoleNode, func(_ *transport.Conn, payload []byte) error {
		return node.router.receiveFromNode(payload, maxHopCount)
	})
	node.handleMessages(transport.ServiceRaft, pki.RoleNode, func(conn *transport.Conn, payload []byte) error {
		return node.host.Receive(conn.GetPeerIdentity().Node, payload)
	})
	node.handleMessages(transport.ServiceSiteMap, pki.RoleNode|pki.RoleMount, func(conn *transport.Conn, payload []byte) error {
		if conn.GetPeerIdentity().Role == pki.RoleMount {
			node.announcer.addSubscriber(conn)
			return nil
		}
		return node.announcer.receiveUpdate(conn, payload)
	})
	node.endpoint.HandleCalls(transport.ServiceSnapshot, pki.RoleNode, node.serveSnapshot)
	node.endpoint.HandleCalls(transport.ServiceExtent, pki.RoleNode|pki.RoleMount, node.serveExtentCall)
	node.endpoint.HandleCalls(transport.ServiceAdmin, pki.AllRoles, func(ctx context.Context, conn *transport.Conn, request []byte) (transport.Payload, error) {
		if conn.GetPeerIdentity().Role != pki.RoleAdmin {
			if site := conn.GetPeerIdentity().Site; node.isSiteRemoved(site) {
				return node.answerRemovedSite(ctx, site)
			}
			if err := node.checkSameSite(conn); err != nil {
				return transport.Payload{}, err
			}
		}
		return node.handleAdminCall(ctx, conn, request)
	})

	node.gateway.HandleCalls(transport.ServiceAdmin, func(ctx context.Context, _ uint32, request []byte) (transport.Payload, error) {
		return node.handleAdminCall(ctx, nil, request)
	})
	node.gateway.HandleMessages(transport.ServiceShard, func(sourceSite uint32, payload []byte) {
		payload, err := decompressPayload(payload)
		if err == nil {
			err = node.router.receiveFromNode(payload, 0)
		}
		if err != nil {
			node.logger.Error("dropped an invalid message", "source_site", sourceSite, "error", err)
		}
	})
}

// handleMessages closes the connection of a peer that is at another site or that handler rejects.
func (node *Node) handleMessages(service transport.Service, roles pki.Role, handler func(*transport.Conn, []byte) error) {
	node.endpoint.HandleMessages(service, roles, func(conn *transport.Conn, payload []byte) {
		err := node.checkSameSite(conn)
		if err == nil {
			err = handler(conn, payload)
		}
		if err != nil {
			node.metrics.rejectedMessages.Inc()
			node.logger.Warn("rejected a message and closed its connection", "peer", conn.GetPeerIdentity().String(), "service", service, "error", err)
			conn.Close()
		}
	})
}

// serveExtentCall keeps a directory that the current disk may yet replace from counting as a replica.
func (node *Node) serveExtentCall(ctx context.Context, conn *transport.Conn, request []byte) (transport.Payload, error) {
	if identity := node.identity.Load(); identity.NeedsRenewal || identity.VerifiedRunID == 0 && node.evidence.getState() < pb.DiskState_DISK_STATE_ORIGINAL || !node.mayServeExtents(conn) {
		return transport.NewPayload(extentrpc.EncodeMessage(extentrpc.EncodeError(errors.New("the node has not joined its site yet")), nil)...), nil
	}
	return node.extents.HandleCall(ctx, conn, request)
}

func (node *Node) serveSnapshot(ctx context.Context, conn *transport.Conn, request []byte) (transport.Payload, error) {
	if err := node.checkSameSite(conn); err != nil {
		return transport.Payload{}, err
	}
	response, err := node.host.ServeSnapshot(ctx, conn.GetPeerIdentity().Node, request)
	return transport.NewPayload(response), err
}

func (node *Node) checkSameSite(conn *transport.Conn) error {
	if site := conn.GetPeerIdentity().Site; site != node.site {
		return fmt.Errorf("the certificate is for site %d, and this node is at site %d", site, node.site)
	}
	return nil
}
