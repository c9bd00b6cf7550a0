package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki/pkitest"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	testTimeout = time.Minute
	// serviceRead answers an (offset, length) request with that range of testData.
	serviceRead = transport.ServiceExtent
	// serviceCustom is free for a test's own handler.
	serviceCustom = transport.ServiceAdmin
)

var testData = func() []byte {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}()

type receivedMessage struct {
	source, destination uint32
	payload             []byte
}

type testNode struct {
	*Gateway
	config *cluster.Config
	// gate isolates the node silently, which is how a paused process appears to others.
	gate wan.Gate
}

func (n *testNode) killNode() {
	n.Close()
	n.endpoint.Close()
}

// testCluster numbers the nodes of site s from 10*s+1. All traffic passes through the emulator.
type testCluster struct {
	testing.TB
	nodes    map[uint32]*testNode
	links    map[[2]uint32]*wan.Link // By ascending pair of sites.
	messages chan receivedMessage
}

func (c *testCluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func startCluster(tb testing.TB, siteCount, nodesPerSite uint32, shape wan.Shape) *testCluster {
	c := &testCluster{TB: tb, nodes: map[uint32]*testNode{}, links: map[[2]uint32]*wan.Link{}, messages: make(chan receivedMessage, 1<<16)}
	emulator, authority := wan.NewEmulator("127.0.0.1"), pkitest.NewAuthority(tb)
	tb.Cleanup(emulator.Close)
	listeners := map[uint32]net.Listener{}
	for site := uint32(1); site <= siteCount; site++ {
		c.links[[2]uint32{site, site}] = wan.NewLink(wan.Shape{})
		for other := site + 1; other <= siteCount; other++ {
			c.links[[2]uint32{site, other}] = wan.NewLink(shape)
		}
		for index := range nodesPerSite {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			c.requireNoError(err)
			listeners[10*site+index+1], c.nodes[10*site+index+1] = listener, &testNode{}
		}
	}
	for number, node := range c.nodes {
		node.config = c.buildConfig(emulator, number, siteCount, listeners)
		logger := slog.New(slog.NewTextHandler(tb.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		endpoint := transport.NewEndpoint(authority.IssueNode(number/10, number), logger)
		node.Gateway = New(endpoint, node.config, logger)
		node.HandleCalls(serviceRead, serveRead)
		node.HandleMessages(transport.ServiceShard, func(source uint32, payload []byte) {
			c.messages <- receivedMessage{source, number / 10, payload}
		})
		endpoint.Serve(listeners[number])
		tb.Cleanup(node.killNode)
	}
	c.waitUntilConnected()
	return c
}

func (c *testCluster) buildConfig(emulator *wan.Emulator, from, siteCount uint32, listeners map[uint32]net.Listener) *cluster.Config {
	config := &cluster.Config{Sites: make([]cluster.Site, siteCount)}
	for to, listener := range listeners {
		route := wan.Route{Target: listener.Addr().String(), Gates: []*wan.Gate{&c.nodes[from].gate, &c.nodes[to].gate}}
		link := c.getLink(from/10, to/10)
		if route.Outbound, route.Inbound = &link.AToB, &link.BToA; from > to {
			route.Outbound, route.Inbound = route.Inbound, route.Outbound
		}
		address, err := emulator.AddRoute(route)
		c.requireNoError(err)
		site := &config.Sites[to/10-1]
		site.Number, site.Nodes = to/10, append(site.Nodes, cluster.Node{Number: to, Address: address})
	}
	return config
}

func (c *testCluster) getLink(a, b uint32) *wan.Link { return c.links[[2]uint32{min(a, b), max(a, b)}] }

// getRankedNode returns the node of site with the given rank for the link to otherSite; 0 is the egress.
func (c *testCluster) getRankedNode(site, otherSite uint32, rank int) *testNode {
	return c.nodes[rankNodes(c.nodes[11].config, site, site, otherSite)[rank].node]
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// waitUntilConnected waits until all nodes use the first-ranked egresses and those have their initial lanes.
func (c *testCluster) waitUntilConnected() {
	c.Helper()
	c.waitUntil("all links are up", func() bool {
		for _, node := range c.nodes {
			for _, status := range node.GetLinkStatuses() {
				egress := c.getRankedNode(node.site, status.Site, 0)
				s := egress.getLinks()[status.Site].getSession()
				if !status.IsUp || status.GatewayNode != egress.node || s == nil || s.remote.node != c.getRankedNode(status.Site, node.site, 0).node ||
					s.isDialler() != (node.site < status.Site) || !hasLanes(s, firstBulkLane+initialBulkLaneCount) {
					return false
				}
			}
		}
		return true
	})
}

func hasLanes(s *session, count int) bool {
	for index := range count {
		if s.lanes[index].conn.Load() == nil {
			return false
		}
	}
	return true
}

func (c *testCluster) handleCalls(handler CallHandler) {
	for _, node := range c.nodes {
		node.HandleCalls(serviceCustom, handler)
	}
}

func encodeRead(offset, length int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(offset)), uint32(length))
}

func serveRead(_ context.Context, _ uint32, request []byte) (transport.Payload, error) {
	offset, length := binary.LittleEndian.Uint32(request), binary.LittleEndian.Uint32(request[4:])
	data := testData[offset : offset+length]
	return transport.NewPayload(data[:length/3], nil, data[length/3:]), nil
}

// readRange reads and verifies a range of testData, and retries interrupted calls.
func (n *testNode) readRange(ctx context.Context, site uint32, priority *Priority, offset, length int) error {
	for {
		response, err := n.CallWithPriority(ctx, site, priority, serviceRead, encodeRead(offset, length))
		if errors.Is(err, ErrInterrupted) {
			continue
		}
		if err == nil && string(response) != string(testData[offset:offset+length]) {
			return fmt.Errorf("response of %d bytes differs from the %d bytes at offset %d", len(response), length, offset)
		}
		transport.PutBuffer(response)
		return err
	}
}

func (c *testCluster) expectRead(node *testNode, site uint32, length int) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	c.requireNoError(node.readRange(ctx, site, NewPriority(pb.Class_CLASS_DEMAND), 7, length))
}

// expectDelivery repeats a message, as the users of SendDeferred do, until it arrives.
func (c *testCluster) expectDelivery(node *testNode, site uint32, class pb.Class, payload []byte) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		node.SendDeferred(site, class, transport.ServiceShard, payload, 0)
		select {
		case message := <-c.messages:
			if message.source == node.site && message.destination == site && string(message.payload) == string(payload) {
				return
			}
		case <-time.After(20*time.Millisecond + time.Duration(len(payload))*time.Microsecond):
		}
	}
	c.Fatalf("message of %d bytes from node %d did not reach site %d", len(payload), node.node, site)
}
