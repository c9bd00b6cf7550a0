package wan

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

// Tests on real sockets assert only lower bounds on time, which hold on a loaded machine too. The
// exact schedule is tested on a fake clock, and the benchmarks report the real-time accuracy.

const (
	silenceDuration = 200 * time.Millisecond
	testTimeout     = time.Minute
)

type testRoute struct {
	testing.TB
	link     *Link
	gate     Gate
	listener *net.TCPListener
	address  string
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func startRoute(tb testing.TB, shape Shape) *testRoute {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(tb, err)
	emulator := NewEmulator("127.0.0.1")
	tb.Cleanup(func() {
		emulator.Close()
		_ = listener.Close()
	})
	route := &testRoute{TB: tb, link: NewLink(shape), listener: listener}
	route.address, err = emulator.AddRoute(Route{
		Target: listener.Addr().String(), Outbound: &route.link.AToB, Inbound: &route.link.BToA, Gates: []*Gate{&route.gate},
	})
	requireNoError(tb, err)
	return route
}

func (r *testRoute) registerConnection(connection net.Conn, err error) *net.TCPConn {
	r.Helper()
	requireNoError(r, err)
	r.Cleanup(func() { _ = connection.Close() })
	requireNoError(r, connection.SetDeadline(time.Now().Add(testTimeout)))
	return connection.(*net.TCPConn)
}

func (r *testRoute) dialRoute() *net.TCPConn { return r.registerConnection(net.Dial("tcp", r.address)) }

func (r *testRoute) acceptConnection() *net.TCPConn {
	requireNoError(r, r.listener.SetDeadline(time.Now().Add(testTimeout)))
	return r.registerConnection(r.listener.Accept())
}

func (r *testRoute) connectPair() (a, b *net.TCPConn) { return r.dialRoute(), r.acceptConnection() }

func sendText(tb testing.TB, connection net.Conn, text string) {
	tb.Helper()
	_, err := io.WriteString(connection, text)
	requireNoError(tb, err)
}

func expectText(tb testing.TB, connection net.Conn, expected string) {
	tb.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil || string(actual) != expected {
		tb.Fatalf("read %q with error %v, expected %q", actual, err, expected)
	}
}

func expectSilence(tb testing.TB, connection net.Conn) {
	tb.Helper()
	requireNoError(tb, connection.SetReadDeadline(time.Now().Add(silenceDuration)))
	if length, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		tb.Fatalf("read %d bytes with error %v, expected a timeout", length, err)
	}
	requireNoError(tb, connection.SetReadDeadline(time.Now().Add(testTimeout)))
}

func expectElapsed(tb testing.TB, startTime time.Time, minimum time.Duration) {
	tb.Helper()
	if elapsed := time.Since(startTime); elapsed < minimum {
		tb.Fatalf("took %s, expected at least %s", elapsed, minimum)
	}
}

// transferRandomBytes sends length seeded bytes and verifies that exactly those arrive.
func transferRandomBytes(group *errgroup.Group, sender, receiver *net.TCPConn, seed byte, length int) {
	expected := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(expected)
	group.Go(func() error {
		_, err := sender.Write(expected)
		return errors.Join(err, sender.CloseWrite())
	})
	group.Go(func() error {
		if actual, err := io.ReadAll(receiver); err != nil || !bytes.Equal(actual, expected) {
			return errors.Join(fmt.Errorf("seed %d: the %d bytes received differ from the %d sent", seed, len(actual), length), err)
		}
		return nil
	})
}

func TestScheduleIsFIFOAtTheLinkRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := NewLink(Shape{RTT: 150 * time.Millisecond, Mbit: 1000})
		expectArrival := func(direction *Direction, length int, expected time.Duration) {
			t.Helper()
			if _, arrivalTime := direction.scheduleSegment(length); time.Until(arrivalTime) != expected {
				t.Fatalf("%d bytes arrive after %s, expected %s", length, time.Until(arrivalTime), expected)
			}
		}
		expectArrival(&link.AToB, 1_250_000, 85*time.Millisecond)
		expectArrival(&link.AToB, 125, 85*time.Millisecond+time.Microsecond)
		expectArrival(&link.BToA, 125, 75*time.Millisecond+time.Microsecond)
		time.Sleep(time.Second) // An idle link accumulates no credit.
		link.SetShape(Shape{RTT: 40 * time.Millisecond, Mbit: 100})
		expectArrival(&link.AToB, 1_250_000, 120*time.Millisecond)
	})
}

func TestSetupAndRoundTripsTakeTheRTT(t *testing.T) {
	const rtt = 60 * time.Millisecond
	route := startRoute(t, Shape{RTT: rtt})
	startTime := time.Now()
	a, b := route.connectPair()
	expectElapsed(t, startTime, rtt)
	startTime = time.Now()
	sendText(t, a, "ping")
	expectText(t, b, "ping")
	expectElapsed(t, startTime, rtt/2)
	sendText(t, b, "reply")
	expectText(t, a, "reply")
	expectElapsed(t, startTime, rtt)
	if sent, received := route.link.AToB.GetByteCount(), route.link.BToA.GetByteCount(); sent != 4 || received != 5 {
		t.Fatalf("counted %d and %d bytes, expected 4 and 5", sent, received)
	}
}

func TestConnectionsShareTheBandwidth(t *testing.T) {
	const connectionCount, length = 4, 2 << 20
	shape := Shape{RTT: 10 * time.Millisecond, Mbit: 100}
	route := startRoute(t, shape)
	var group errgroup.Group
	startTime := time.Now()
	for index := range connectionCount {
		a, b := route.connectPair()
		transferRandomBytes(&group, a, b, byte(index), length)
	}
	requireNoError(t, group.Wait())
	expectElapsed(t, startTime, shape.GetTransmissionTime(connectionCount*length))
	if count := route.link.AToB.GetByteCount(); count != connectionCount*length {
		t.Fatalf("counted %d bytes, expected %d", count, connectionCount*length)
	}
}

func TestCutIsSilentAndLosesNothing(t *testing.T) {
	const rtt = 40 * time.Millisecond
	for name, setCut := range map[string]func(*testRoute, bool){
		"link": func(route *testRoute, isCut bool) { route.link.SetDown(isCut) },
		"gate": func(route *testRoute, isCut bool) { route.gate.SetClosed(isCut) },
	} {
		t.Run(name, func(t *testing.T) {
			route := startRoute(t, Shape{RTT: rtt})
			a, b := route.connectPair()
			setCut(route, true)
			sendText(t, a, "outbound")
			sendText(t, b, "inbound")
			requireNoError(t, a.CloseWrite())
			expectSilence(t, a)
			expectSilence(t, b)
			healTime := time.Now()
			setCut(route, false)
			expectText(t, b, "outbound")
			expectElapsed(t, healTime, rtt/2)
			expectText(t, a, "inbound")
			if _, err := b.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Fatalf("got %v, expected EOF", err)
			}
		})
	}
}

func TestCutStopsBytesInFlight(t *testing.T) {
	route := startRoute(t, Shape{})
	a, b := route.connectPair()
	route.link.SetShape(Shape{RTT: 2 * time.Second})
	sendText(t, a, "in flight")
	time.Sleep(20 * time.Millisecond)
	route.link.SetDown(true)
	time.Sleep(time.Second)
	expectSilence(t, b)
	route.link.SetShape(Shape{})
	route.link.SetDown(false)
	expectText(t, b, "in flight")
}

func TestOneWayCutLeavesTheOtherDirection(t *testing.T) {
	route := startRoute(t, Shape{})
	a, b := route.connectPair()
	route.link.AToB.SetDown(true)
	sendText(t, a, "stalled")
	sendText(t, b, "delivered")
	expectText(t, a, "delivered")
	expectSilence(t, b)
}

func TestConnectionAbandonedDuringCutNeverArrives(t *testing.T) {
	route := startRoute(t, Shape{})
	route.link.BToA.SetDown(true)
	abandoned, pending := route.dialRoute(), route.dialRoute()
	sendText(t, abandoned, "abandoned")
	sendText(t, pending, "pending")
	requireNoError(t, abandoned.CloseWrite())
	if _, err := abandoned.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v, expected the emulator to close the connection", err)
	}
	expectSilence(t, pending)
	route.link.SetDown(false)
	expectText(t, route.acceptConnection(), "pending")
}

func TestFlappingLinkPreservesContent(t *testing.T) {
	route := startRoute(t, Shape{RTT: 4 * time.Millisecond, Mbit: 400})
	a, b := route.connectPair()
	var group errgroup.Group
	transferRandomBytes(&group, a, b, 1, 16<<20)
	transferRandomBytes(&group, b, a, 2, 16<<20)
	for index := range 20 {
		route.link.SetDown(index%2 == 0)
		time.Sleep(15 * time.Millisecond)
	}
	requireNoError(t, group.Wait())
}

func TestClosedTargetFailsTheSender(t *testing.T) {
	route := startRoute(t, Shape{RTT: 10 * time.Millisecond})
	a, b := route.connectPair()
	requireNoError(t, b.Close())
	var err error
	for err == nil {
		_, err = a.Write(make([]byte, 1024))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v, expected a reset", err)
	}
}

func TestStalledReceiverBoundsMemory(t *testing.T) {
	route := startRoute(t, Shape{})
	a, _ := route.connectPair()
	requireNoError(t, a.SetWriteDeadline(time.Now().Add(time.Second)))
	if length, err := a.Write(make([]byte, 128<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("wrote %d bytes with error %v, expected a timeout", length, err)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	near, far := startRoute(b, Shape{RTT: 40 * time.Millisecond, Mbit: 1000}).connectPair()
	for b.Loop() {
		sendText(b, near, "x")
		expectText(b, far, "x")
		sendText(b, far, "x")
		expectText(b, near, "x")
	}
}

// BenchmarkFourLinks reports each link's rate, and the cores used including senders and receivers.
func BenchmarkFourLinks(b *testing.B) {
	const blockLength = 1 << 20
	shape := Shape{RTT: 150 * time.Millisecond, Mbit: 1000}
	var senders, receivers []*net.TCPConn
	for range 4 {
		sender, receiver := startRoute(b, shape).connectPair()
		senders, receivers = append(senders, sender), append(receivers, receiver)
	}
	repeatBlocks := func(transfer func([]byte) (int, error)) (err error) {
		for index, block := 0, make([]byte, blockLength); index < b.N && err == nil; index++ {
			_, err = transfer(block)
		}
		return err
	}
	b.ResetTimer()
	startCPUTime := getCPUTime(b)
	var group errgroup.Group
	for index, receiver := range receivers {
		group.Go(func() error { return repeatBlocks(senders[index].Write) })
		group.Go(func() error {
			return repeatBlocks(func(block []byte) (int, error) { return io.ReadFull(receiver, block) })
		})
	}
	requireNoError(b, group.Wait())
	b.ReportMetric(float64(b.N)*blockLength*8/1e6/(b.Elapsed()-shape.RTT/2).Seconds(), "Mbit/s")
	b.ReportMetric((getCPUTime(b)-startCPUTime).Seconds()/b.Elapsed().Seconds(), "cores")
}

func getCPUTime(tb testing.TB) time.Duration {
	var usage syscall.Rusage
	requireNoError(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A segment of the old length from each idle connection would occupy a slowed link for many seconds.
func TestWaitingReadUsesTheNewSegmentLength(t *testing.T) {
	sender, receiver := startRoute(t, Shape{}).connectPair()
	link := NewLink(Shape{Mbit: 1000})
	segments := make(chan segment)
	go func() { segments <- readSegment(receiver, &link.AToB) }()
	time.Sleep(silenceDuration)
	link.SetShape(Shape{Mbit: 2})
	sendText(t, sender, string(make([]byte, 10*minSegmentLength)))
	if next := <-segments; next.err != nil || len(next.data) > minSegmentLength {
		t.Fatalf("read %d bytes with error %v, expected at most %d", len(next.data), next.err, minSegmentLength)
	}
}
