package session

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// environment is the holder.Environment of one Session.
type environment struct {
	connection *Connection
	session    *Session
}

func (*environment) Now() clock.Instant        { return clock.Now() }
func (*environment) Go(function func())        { go function() }
func (*environment) Notify(event holder.Event) { close(event) }

func (*environment) Wait(ctx context.Context, event holder.Event) error {
	return WaitForChannel(ctx, event)
}

// WaitForChannel waits until done is closed or ctx ends.
func WaitForChannel(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return holder.NewInterruptError(ctx)
	}
}

func (env *environment) ResetTimer() {
	select {
	case env.session.timerReset <- struct{}{}:
	default:
	}
}

func (env *environment) Send(node uint32, message *pb.Message) {
	env.connection.sendMessage(node, message)
}

func (env *environment) HasNode(number uint32) bool {
	node, _ := env.connection.GetConfig().GetNode(number)
	return node != nil
}

func (env *environment) GetLeader(shard uint32) uint32 {
	return env.connection.watcher.GetLeader(shard)
}

func (env *environment) ListVoters(shard uint32) []uint32 {
	return env.connection.watcher.GetMap().Shards[shard].Voters
}

func (env *environment) IsConnected(node uint32) bool {
	return env.connection.getPeer(node, laneHeartbeat).GetConn() != nil
}

func (env *environment) HasRequestConnection(node uint32) bool {
	return env.connection.getPeer(node, transport.LaneControl).GetConn() != nil
}

func (env *environment) HasUnreadBytes(node uint32) bool {
	conn := env.connection.getPeer(node, laneHeartbeat).GetConn()
	return conn != nil && conn.HasUnreadBytes()
}

func (env *environment) GetLastReceipt(node uint32) (lastReceipt clock.Instant) {
	if report, _ := env.connection.getNodeReport(node); !report.isUsable() {
		return 0
	}
	for _, lane := range []transport.Lane{transport.LaneControl, laneHeartbeat} {
		if conn := env.connection.getPeer(node, lane).GetConn(); conn != nil && conn.HasReceivedFrame() {
			lastReceipt = max(lastReceipt, conn.GetLastReceipt())
		}
	}
	return lastReceipt
}

func (env *environment) DescribeSilentShard(shard uint32) string {
	return env.connection.describeSilentShard(shard)
}

func (env *environment) LogRefusal(id uint64, ownerSite uint32, cause string) {
	env.session.LogRefusal(id, ownerSite, cause)
}

// sender is the holder.Sender of the messages of one connection.
type sender struct {
	connection *Connection
	conn       *transport.Conn
}

func (from sender) GetNode() uint32 { return from.conn.GetPeerIdentity().Node }

func (from sender) SendAnswer(message *pb.Message) {
	from.conn.Send(transport.ServiceShard, from.connection.encodeWithFormat(message))
}
