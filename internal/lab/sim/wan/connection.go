package wan

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// abandonCheckInterval is how often a connection attempt that waits for a cut to end checks whether
// its source has closed it. Without the check, redials during a long cut would exhaust descriptors.
const abandonCheckInterval = 250 * time.Millisecond

// forwardConnection connects source to the route's target and returns when both are closed.
func forwardConnection(ctx context.Context, source *net.TCPConn, route Route) {
	defer source.Close()
	if !emulateHandshake(ctx, source, route) {
		return
	}
	dialer := net.Dialer{KeepAlive: -1}
	connection, err := dialer.DialContext(ctx, "tcp", route.Target)
	if err != nil {
		_ = source.SetLinger(0) // The source sees a reset in place of the refusal.
		return
	}
	target := connection.(*net.TCPConn)
	defer target.Close()

	ctx, closeConnections := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		_ = source.Close()
		_ = target.Close()
	})
	var readers, writers sync.WaitGroup
	for _, s := range []*stream{
		newStream(source, target, route.Outbound, route.Gates, route.OutboundDelayNs),
		newStream(target, source, route.Inbound, route.Gates, route.InboundDelayNs),
	} {
		readers.Go(func() { s.readSegments(ctx) })
		writers.Go(func() {
			if s.deliverSegments(ctx) != nil {
				closeConnections()
			}
		})
	}
	writers.Wait()
	closeConnections()
	readers.Wait()
}

// emulateHandshake waits for a round trip that starts and ends with the route open. It returns
// false if ctx ends, or if the source closes the connection during a cut.
func emulateHandshake(ctx context.Context, source *net.TCPConn, route Route) bool {
	gates := slices.Concat(gateSet{&route.Outbound.gate, &route.Inbound.gate}, route.Gates)
	for ctx.Err() == nil {
		if gates.isOpen() {
			if sleepUntil(ctx, time.Now().Add(route.Outbound.getShape().RTT)) == nil && gates.isOpen() {
				return true
			}
			continue
		}
		checkContext, cancel := context.WithTimeout(ctx, abandonCheckInterval)
		_ = gates.waitUntilOpen(checkContext) // The loop examines both ctx and the gates again.
		cancel()
		if isClosedByPeer(source) {
			return false
		}
	}
	return false
}

// isClosedByPeer reports whether the peer has closed the connection, even if unread bytes remain.
func isClosedByPeer(connection *net.TCPConn) bool {
	raw, err := connection.SyscallConn()
	if err != nil {
		return true
	}
	readyCount := 0
	err = raw.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || readyCount > 0
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	duration := time.Until(deadline)
	if duration <= 0 {
		return nil
	}
	return clock.SleepFor(ctx, duration)
}
