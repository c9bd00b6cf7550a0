package transport

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// maxFallbackSilence is below the silence that closes a connection, so a node that has just failed on one gets no call on another.
const maxFallbackSilence = time.Second

// ConnectWithFallback is Connect, but returns the connection of fallback while peer is down and the same node answers there.
// A busy node delays its handshakes for seconds, which is no reason to refuse a call.
func (peer *Peer) ConnectWithFallback(ctx context.Context, fallback *Peer) (*Conn, error) {
	conn, err := peer.Connect(ctx)
	if err == nil || ctx.Err() != nil {
		return conn, err
	}
	if conn = fallback.GetConn(); conn != nil && clock.Now().Sub(conn.GetLastReceipt()) < maxFallbackSilence {
		return conn, nil
	}
	return nil, err
}
