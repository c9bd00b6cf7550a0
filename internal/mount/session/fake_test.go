package session

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport/transporttest"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	testSite    = 1
	testSession = 1 << 32
	testTimeout = 30 * time.Second
	// quietPeriod is how long a test waits to conclude that nothing is sent.
	quietPeriod = 150 * time.Millisecond
)

var testFile, otherFile = fragment.NewID(testSite, 0, 1, false), fragment.NewID(testSite, 0, 2, false)

// fakeSite is three nodes whose messages the test scripts. They answer only heartbeats by themselves.
type fakeSite struct {
	recallWait atomic.Pointer[func()]
	t          *testing.T
	session    *Session
	received   chan receivedMessage
	// leader answers heartbeats. If it is 0, no node does.
	leader atomic.Uint32
	// conns has the connection on which each node got the hello.
	conns           [4]atomic.Pointer[transport.Conn]
	heartbeatCounts [4]atomic.Int64
	// invalidations has each call of the handler, which returns when the test closes its channel.
	invalidations chan handlerCall
	releases      chan uint64
}

type receivedMessage struct {
	*pb.Message
	node uint32
}

type handlerCall struct {
	// fragments is nil for a whole shard.
	fragments []uint64
	finish    chan struct{}
}

func startFakeSite(t *testing.T) *fakeSite {
	t.Parallel()
	site := &fakeSite{t: t, received: make(chan receivedMessage, 1000), invalidations: make(chan handlerCall), releases: make(chan uint64, 1)}
	site.leader.Store(1)
	authority := pkitest.NewAuthority(t)
	config := &cluster.Config{ShardCount: 1, Sites: []cluster.Site{{Number: testSite, Name: "site"}}}
	hasSession := make(chan struct{}) // A heartbeat can arrive before NewSession has returned.
	for node := uint32(1); node <= 3; node++ {
		endpoint, address := transporttest.StartServer(t, authority.IssueNode(testSite, node))
		endpoint.HandleMessages(transport.ServiceShard, pki.RoleMount, func(conn *transport.Conn, payload []byte) {
			<-hasSession
			site.receiveMessage(node, conn, payload)
		})
		config.Sites[0].Nodes = append(config.Sites[0].Nodes, cluster.Node{Number: node, Name: fmt.Sprint("node", node), Address: address})
	}
	connection, err := Connect(config, authority.IssueMount(testSite), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	site.session = connection.NewSession(site, 1<<20)
	close(hasSession)
	site.session.Start()
	t.Cleanup(connection.Close)
	t.Cleanup(site.session.Close)
	for node := 1; node <= 3; node++ {
		site.waitUntil("each node has the hello", func() bool { return site.conns[node].Load() != nil })
	}
	return site
}

func (site *fakeSite) waitUntil(description string, condition func() bool) {
	site.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			site.t.Fatal("timeout while waiting until ", description)
		}
	}
}

func (site *fakeSite) receiveMessage(node uint32, conn *transport.Conn, payload []byte) {
	message := receivedMessage{new(pb.Message), node}
	if err := message.UnmarshalVT(payload); err != nil {
		site.t.Error(err)
	}
	if message.Body == nil {
		site.conns[node].Store(conn)
	} else if isShared := site.conns[node].Load() == conn; message.IsPeriodic && isShared {
		site.t.Error("a periodic heartbeat shares the connection of the requests")
	}
	isHeartbeat := message.GetHeartbeat() != nil || message.GetNodeHeartbeat() != nil
	if isHeartbeat {
		site.heartbeatCounts[node].Add(1)
	}
	switch {
	case isHeartbeat && site.leader.Load() == node:
		conn.Send(transport.ServiceShard, encodeMessage(&pb.Message{
			From: message.To, To: message.From, RequestId: message.RequestId, IsPeriodic: message.IsPeriodic, Body: &pb.Message_Reply{Reply: new(pb.Reply)},
		}))
	case !isHeartbeat && message.Body != nil:
		site.received <- message
	}
}

func (site *fakeSite) sendMessage(node uint32, message *pb.Message) {
	message.From, message.To = &pb.Address{Site: testSite}, &pb.Address{Site: testSite, Mount: site.session.GetMountID()}
	site.conns[node].Load().Send(transport.ServiceShard, encodeMessage(message))
}

func (site *fakeSite) sendReply(request receivedMessage, reply *pb.Reply) {
	site.sendMessage(request.node, &pb.Message{RequestId: request.RequestId, Body: &pb.Message_Reply{Reply: reply}})
}

// sendGrant answers request with version of its fragment. A serial makes it a lease that outlasts the test.
func (site *fakeSite) sendGrant(request receivedMessage, version, serial uint64) {
	site.sendReply(request, &pb.Reply{
		Session: testSession, Renewal: &pb.Renewal{SentAtNs: request.SentAtNs, Expiries: []*pb.Expiry{{OwnerSite: testSite, DurationNs: int64(time.Hour)}}},
		Grants: []*pb.Grant{{Inode: &pb.Inode{Id: request.Fragment, Version: version, Mode: syscall.S_IFREG}, Serial: serial, OwnerSite: testSite}},
	})
}

func (site *fakeSite) sendRecalls(session uint64, recalls ...*pb.LeaseSerial) {
	site.sendMessage(1, &pb.Message{Body: &pb.Message_Recalls{Recalls: &pb.Recalls{Session: session, Recalls: recalls}}})
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("timeout while waiting for a value of %T", channel)
		panic("unreachable")
	}
}

// receiveMatching skips the messages, such as resent copies, for which matches is false.
func (site *fakeSite) receiveMatching(matches func(receivedMessage) bool) receivedMessage {
	site.t.Helper()
	for {
		if message := receiveValue(site.t, site.received); matches(message) {
			return message
		}
	}
}

// receiveAfter returns the next request whose ID is above that of previous, which may be zero.
func (site *fakeSite) receiveAfter(previous receivedMessage) receivedMessage {
	site.t.Helper()
	return site.receiveMatching(func(message receivedMessage) bool { return message.RequestId > previous.GetRequestId() })
}

func (site *fakeSite) receiveAck() *pb.RecallAck {
	site.t.Helper()
	return site.receiveMatching(func(message receivedMessage) bool { return message.GetRecallAck() != nil }).GetRecallAck()
}

func (site *fakeSite) requireNoAck() {
	site.t.Helper()
	for time.Sleep(quietPeriod); len(site.received) > 0; {
		if ack := (<-site.received).GetRecallAck(); ack != nil {
			site.t.Fatalf("got the acknowledgement {%v} before its invalidation finished", ack)
		}
	}
}

type readOutcome struct {
	view View
	err  error
}

func (site *fakeSite) startRead(id uint64) <-chan readOutcome {
	outcome := make(chan readOutcome, 1)
	go func() {
		view, err := site.session.Read(site.t.Context(), id, Query{})
		outcome <- readOutcome{view, err}
	}()
	return outcome
}

func (site *fakeSite) requireVersion(outcome <-chan readOutcome, expected uint64) View {
	site.t.Helper()
	result := receiveValue(site.t, outcome)
	if result.err != nil || result.view.Inode.Version != expected {
		site.t.Fatalf("got inode {%v} and error %v, expected version %d", result.view.Inode, result.err, expected)
	}
	return result.view
}

func (site *fakeSite) InvalidateFragments(fragments []uint64) {
	call := handlerCall{fragments, make(chan struct{})}
	select {
	case site.invalidations <- call:
		<-call.finish
	case <-site.t.Context().Done():
	}
}

func (site *fakeSite) InvalidateShard(uint32) { site.InvalidateFragments(nil) }
func (*fakeSite) ListOpenFiles() []uint64     { return nil }
func (*fakeSite) ListWritable() []uint64      { return nil }

func (site *fakeSite) GetRecallWait(uint64) func() {
	if wait := site.recallWait.Load(); wait != nil {
		return *wait
	}
	return nil
}

func (*fakeSite) ListReferenced([]uint64) []uint64 { return nil }
func (*fakeSite) WaitForCloses(uint64)             {}

func (site *fakeSite) RequestRelease(_, fence uint64) uint64 {
	site.releases <- fence
	return 0
}

func (site *fakeSite) RunMaintenance() {}
