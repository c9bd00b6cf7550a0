package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

var testShape = wan.Shape{RTT: 10 * time.Millisecond, Mbit: 1000}

func TestEveryNodeReachesEverySite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 3, testShape)
	random := rand.New(rand.NewPCG(1, 1))
	for _, node := range c.nodes {
		for _, length := range []int{0, 1, maxSmallLength, maxSmallLength + 1, 1<<20 + 5} {
			c.expectDelivery(node, 3-node.site, pb.Class(random.IntN(classCount)), testData[node.node:][:length])
			c.expectRead(node, 3-node.site, length)
		}
	}
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 3, testShape)
	random := rand.New(rand.NewPCG(2, 2))
	var group errgroup.Group
	for range 2 * maxHandlerCount {
		for _, node := range []*testNode{c.getRankedNode(1, 2, 0), c.getRankedNode(2, 1, 2)} {
			class, offset, length := pb.Class(random.IntN(classCount)), random.IntN(1<<20), random.IntN(1<<random.IntN(19))
			group.Go(func() error { return node.readRange(t.Context(), 3-node.site, NewPriority(class), offset, length) })
		}
	}
	c.requireNoError(group.Wait())
}

func TestShardMessagesAreCompressed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, testShape)
	payload := bytes.Repeat([]byte("shots/010/render.0001.exr "), 40_000)
	c.expectDelivery(c.nodes[11], 2, pb.Class_CLASS_PREFETCH, payload)
	status := c.nodes[11].GetLinkStatuses()[0]
	messageCount, byteCount := status.SentMessages[pb.Class_CLASS_PREFETCH], status.SentBytes[pb.Class_CLASS_PREFETCH]
	if messageCount == 0 || byteCount/messageCount > int64(len(payload)/10) {
		t.Fatalf("sent %d bytes in %d copies of a repetitive message of %d bytes", byteCount, messageCount, len(payload))
	}
}

func TestHandlerErrorAndCancellationCrossTheLink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 2, testShape)
	node := c.getRankedNode(1, 2, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isHandlerCancelled atomic.Bool
	c.handleCalls(func(ctx context.Context, source uint32, request []byte) (transport.Payload, error) {
		if len(request) == 0 {
			cancel()
			<-ctx.Done()
			isHandlerCancelled.Store(true)
		}
		// A handler's own unreachable site must not look like an unreachable handler.
		return transport.Payload{}, fmt.Errorf("%s from site %d: %w", request, source, ErrUnreachable)
	})
	_, err := node.Call(ctx, 2, pb.Class_CLASS_DEMAND, serviceCustom, []byte("request"))
	if remote, found := errors.AsType[*transport.RemoteError](err); !found || remote.Message != "request from site 1: site is unreachable" || errors.Is(err, ErrUnreachable) {
		t.Fatalf("got error %#v, expected the handler's text", err)
	}
	if _, err := node.Call(ctx, 2, pb.Class_CLASS_DEMAND, serviceCustom, nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("got error %v, expected cancellation", err)
	}
	c.waitUntil("the handler is cancelled", isHandlerCancelled.Load)
	if _, err := node.Call(t.Context(), 9, pb.Class_CLASS_DEMAND, serviceCustom, nil); err == nil || node.SendDeferred(9, 0, serviceCustom, nil, 0) {
		t.Fatal("unknown site 9 was accepted")
	}
}

func TestDemandAndPromotedCallsOvertakeQueuedResponses(t *testing.T) {
	t.Parallel()
	// The backlog needs several minutes on this link, so it cannot drain before the test's timeout.
	c := startCluster(t, 2, 2, wan.Shape{RTT: 10 * time.Millisecond, Mbit: 50})
	c.getRankedNode(2, 1, 0).setRate(1, 50e6/8)
	node := c.getRankedNode(1, 2, 1)
	var startedCount, releasedCount atomic.Int32
	c.handleCalls(func(context.Context, uint32, []byte) (transport.Payload, error) {
		startedCount.Add(1)
		return transport.Payload{Parts: [][]byte{testData[:4<<20]}, Release: func() { releasedCount.Add(1) }}, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var backlog errgroup.Group
	startCall := func(group *errgroup.Group, priority *Priority) {
		group.Go(func() error {
			_, err := node.CallWithPriority(ctx, 2, priority, serviceCustom, nil)
			return err
		})
	}
	for range maxHandlerCount - 1 {
		startCall(&backlog, NewPriority(pb.Class_CLASS_PREFETCH))
	}
	c.waitUntil("the backlog is queued", func() bool { return startedCount.Load() == maxHandlerCount-1 })
	var promoted errgroup.Group
	priority := NewPriority(pb.Class_CLASS_PREFETCH)
	startCall(&promoted, priority)
	c.waitUntil("the last response is queued", func() bool { return startedCount.Load() == maxHandlerCount })
	startCall(&promoted, priority) // This one waits for a handler slot.
	c.expectRead(node, 2, 1<<20)
	c.expectDelivery(c.nodes[21], 1, pb.Class_CLASS_CONTROL, []byte("heartbeat"))
	priority.Promote(pb.Class_CLASS_DEMAND)
	c.requireNoError(promoted.Wait())

	cancel()
	_ = backlog.Wait() // The calls fail with the cancellation.
	c.waitUntil("every response is released once", func() bool { return releasedCount.Load() == startedCount.Load() })
	if byteCount := c.getLink(1, 2).BToA.GetByteCount(); byteCount > maxHandlerCount/4*4<<20 {
		t.Fatalf("%d bytes crossed the link, expected most of the backlog to be dropped", byteCount)
	}
}

func (n *testNode) setRate(site uint32, rate float64) {
	s := n.getLinks()[site].getSession()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pacer.rate, s.pacer.rateBeforeOverload = rate, rate
}

func TestSessionAddsLanesOnlyOnceTheLinkHasProvedFast(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, wan.Shape{RTT: 10 * time.Millisecond, Mbit: 50})
	c.expectRead(c.nodes[11], 2, 2<<20)
	if c.nodes[11].getLinks()[2].getSession().lanes[laneCount-1].conn.Load() != nil {
		t.Fatal("a session on a link of 50 Mbit/s has opened its last lane")
	}
	c.waitUntil("all lanes are open", func() bool {
		s := c.nodes[11].getLinks()[2].getSession()
		if s != nil {
			s.receivedBytes.Add(1 << 20) // A real transfer at this rate would depend on the machine's load.
		}
		return s != nil && hasLanes(s, laneCount)
	})
	c.expectDelivery(c.nodes[11], 2, pb.Class_CLASS_PREFETCH, testData[:4<<20])
}

// listGatewayFaults returns faults of the nodes that carry the link between sites 1 and 2.
func listGatewayFaults() map[string]func(*testCluster) {
	return map[string]func(*testCluster){
		"kill-local":   func(c *testCluster) { c.getRankedNode(1, 2, 0).killNode() },
		"kill-remote":  func(c *testCluster) { c.getRankedNode(2, 1, 0).killNode() },
		"pause-local":  func(c *testCluster) { c.getRankedNode(1, 2, 0).gate.SetClosed(true) },
		"pause-remote": func(c *testCluster) { c.getRankedNode(2, 1, 0).gate.SetClosed(true) },
	}
}

func TestGatewayFaultInterruptsCallsAndStandbyTakesOver(t *testing.T) {
	t.Parallel()
	for name, injectFault := range listGatewayFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2, 3, testShape)
			node, started, result := c.getRankedNode(1, 2, 2), make(chan struct{}), make(chan error)
			c.handleCalls(func(ctx context.Context, _ uint32, _ []byte) (transport.Payload, error) {
				close(started)
				<-ctx.Done()
				return transport.Payload{}, ctx.Err()
			})
			go func() {
				_, err := node.Call(t.Context(), 2, pb.Class_CLASS_DEMAND, serviceCustom, nil)
				result <- err
			}()
			<-started
			injectFault(c)
			if err := <-result; !errors.Is(err, ErrInterrupted) {
				t.Fatalf("got error %v, expected ErrInterrupted", err)
			}
			c.expectRead(node, 2, 1<<20)
			c.expectDelivery(c.getRankedNode(2, 1, 2), 1, pb.Class_CLASS_CONTROL, []byte(name))
		})
	}
}

func TestLastSurvivorsOfBothSitesFindEachOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 4, testShape)
	for rank := range 3 {
		c.getRankedNode(1, 2, rank).killNode()
		c.getRankedNode(2, 1, rank).killNode()
	}
	c.expectDelivery(c.getRankedNode(1, 2, 3), 2, pb.Class_CLASS_CONTROL, []byte("message"))
	c.expectRead(c.getRankedNode(1, 2, 3), 2, 1<<20)
}

func TestThirdSiteRelaysAroundACutLink(t *testing.T) {
	t.Parallel()
	for name, cutLink := range map[string]func(*wan.Link){
		"both-directions": func(link *wan.Link) { link.SetDown(true) },
		"one-direction":   func(link *wan.Link) { link.BToA.SetDown(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 2, testShape)
			cutLink(c.getLink(1, 2))
			// Reads must keep working after the direct link has been silent for the refusal timeout.
			for startTime := time.Now(); time.Since(startTime) < fragment.RefusalTimeout+time.Second; {
				c.expectRead(c.getRankedNode(1, 2, 1), 2, 100_000)
			}
			for _, node := range []*testNode{c.nodes[11], c.nodes[12], c.nodes[21], c.nodes[22]} {
				c.expectDelivery(node, 3-node.site, pb.Class_CLASS_DEMAND, testData[node.node:][:100_000])
				if status := node.GetLinkStatuses()[0]; status.IsUp || status.RelaySite != 3 {
					t.Fatalf("node %d reports %+v, expected relay site 3", node.node, status)
				}
			}
			c.getLink(1, 2).SetDown(false)
			c.waitUntilConnected()
		})
	}
}

func (c *testCluster) setSiteIsolated(site uint32, isIsolated bool) {
	for sites, link := range c.links {
		if sites[0] != sites[1] && slices.Contains(sites[:], site) {
			link.SetDown(isIsolated)
		}
	}
}

func TestIsolatedSiteBecomesUnreachableAndRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2, testShape)
	c.setSiteIsolated(2, true)
	cutTime := time.Now()
	var group errgroup.Group
	for number, site := range map[uint32]uint32{11: 2, 12: 2, 21: 1, 22: 3} {
		group.Go(func() error {
			err := c.nodes[number].readRange(t.Context(), site, NewPriority(pb.Class_CLASS_DEMAND), 0, 1)
			if elapsed := time.Since(cutTime); !errors.Is(err, ErrUnreachable) || elapsed < fragment.RefusalTimeout/2 {
				return fmt.Errorf("node %d: expected ErrUnreachable after the refusal timeout, got after %s: %w", number, elapsed, err)
			}
			return nil
		})
	}
	c.requireNoError(group.Wait())
	c.expectRead(c.nodes[11], 3, 100)
	c.setSiteIsolated(2, false)
	c.waitUntilConnected()
	c.expectRead(c.nodes[11], 2, 1<<20)
}

func TestOnlyTheFirstCutInAMinuteDiscardsALowRateEstimate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, testShape)
	l := c.nodes[11].getLinks()[2]
	for _, expectedRate := range []float64{initialRate, minRate} {
		c.setSiteIsolated(2, true)
		// A starved process keeps its sessions, and their rates, after the site has become unreachable.
		c.waitUntil("the site is unreachable and has no session", func() bool {
			isUnreachable := l.checkReachability() != nil
			l.mutex.Lock()
			defer l.mutex.Unlock()
			return isUnreachable && len(l.sessions) == 0
		})
		l.rate.Store(minRate)
		c.setSiteIsolated(2, false)
		c.waitUntilConnected()
		s := l.getSession()
		s.mutex.Lock()
		rate := s.pacer.rate
		s.mutex.Unlock()
		if rate < expectedRate/2 || rate > 2*expectedRate {
			t.Errorf("the session after the cut has the rate %g, expected about %g", rate, expectedRate)
		}
	}
}

func TestSetClusterMovesTheGatewayOffARemovedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 3, testShape)
	removed, node, remote := c.getRankedNode(1, 2, 0), c.getRankedNode(1, 2, 2), c.getRankedNode(2, 1, 0)
	for _, each := range c.nodes {
		index := slices.IndexFunc(each.config.Sites[0].Nodes, func(n cluster.Node) bool { return n.Number == removed.node })
		changed := &cluster.Config{Sites: slices.Clone(each.config.Sites)} // The gateway still reads the old one.
		changed.Sites[0].Nodes = slices.Clone(changed.Sites[0].Nodes)
		changed.Sites[0].Nodes[index].IsRemoved = true
		each.SetCluster(changed)
	}
	c.waitUntil("both sites avoid the removed node", func() bool {
		s := remote.getLinks()[1].getSession()
		return node.GetLinkStatuses()[0].GatewayNode != removed.node && s != nil && s.remote.node != removed.node
	})
	c.expectRead(node, 2, 1<<20)
}
