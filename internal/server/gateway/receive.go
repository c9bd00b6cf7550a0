package gateway

import (
	"errors"
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// receiveFrame handles every one-way frame of transport.ServiceGateway.
func (g *Gateway) receiveFrame(conn *transport.Conn, frame []byte) {
	err := g.dispatchFrame(conn, frame)
	if err == nil {
		return
	}
	if !errors.Is(err, errSessionClosed) {
		g.logger.Warn("closing gateway connection", "peer", conn.GetPeerIdentity().Name, "error", err)
	}
	conn.Close()
}

func (g *Gateway) dispatchFrame(conn *transport.Conn, frame []byte) error {
	isLocal := conn.GetPeerIdentity().Site == g.site
	if len(frame) > 0 && frameKind(frame[len(frame)-1]) == kindSignal {
		var signal pb.GatewaySignal
		if err := signal.UnmarshalVT(frame[:len(frame)-1]); err != nil {
			return fmt.Errorf("decode signal: %w", err)
		}
		if promotion := signal.GetPromotion(); promotion != nil {
			g.promoteCall(promotion.Call, promotion.Class)
			return nil
		}
		if isLocal {
			return g.receiveLocalSignal(conn, &signal)
		}
		return g.receiveRemoteSignal(conn, &signal)
	}
	head, data, err := parseEnvelope(frame)
	switch {
	case err != nil:
		return err
	case !isLocal:
		if s, found := g.sessionsByConn.Load(conn); found {
			return s.(*session).receiveData(head, data)
		}
		return errSessionClosed
	case head.kind != kindMessage || len(data) != int(head.totalLength):
		return errors.New("forwarded frame is not a complete message")
	default:
		if l := g.getLinks()[head.getNextSite()]; l != nil {
			g.transmitMessage(l, head, data)
		}
	}
	return nil
}

// receiveLocalSignal ignores unknown sites, because the nodes learn of a new site at different times.
func (g *Gateway) receiveLocalSignal(conn *transport.Conn, signal *pb.GatewaySignal) error {
	switch body := signal.Body.(type) {
	case *pb.GatewaySignal_PollSite:
		if l := g.getLinks()[body.PollSite]; l != nil && g.ctx.Err() == nil {
			g.pollConns.Store(conn.GetPeerIdentity().Node, conn)
			sendSignal(conn, &pb.GatewaySignal{Body: &pb.GatewaySignal_Report{Report: l.answerPoll()}})
		}
	case *pb.GatewaySignal_Report:
		if l := g.getLinks()[body.Report.GetDirect().GetSite()]; l != nil {
			l.receiveReport(conn.GetPeerIdentity().Node, body.Report)
		}
	default:
		return fmt.Errorf("unexpected signal %T from the same site", body)
	}
	return nil
}

func (g *Gateway) receiveRemoteSignal(conn *transport.Conn, signal *pb.GatewaySignal) error {
	if hello := signal.GetHello(); hello != nil {
		l := g.getLinks()[conn.GetPeerIdentity().Site]
		if l == nil {
			return fmt.Errorf("site %d is not in the cluster file", conn.GetPeerIdentity().Site)
		}
		return l.acceptLane(conn, hello)
	}
	if s, found := g.sessionsByConn.Load(conn); found {
		return s.(*session).receiveSignal(conn, signal)
	}
	return errSessionClosed
}
