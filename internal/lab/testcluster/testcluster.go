// Package testcluster runs a multi-site cluster inside a test process: real nodes with TLS, Raft and
// files, on loopback, with an emulated WAN between the sites.
//
// Sites and nodes are numbered from 1, and site 1 has the first nodes. Every method fails the test on
// an error. Logs are printed only if the test fails. The cluster stops when the test ends.
package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	// maxLogBytes limits the printed end of the log.
	maxLogBytes = 256 << 10
)

// Options describes a cluster. A zero count selects 1 site, 3 nodes per site and 4 shards.
type Options struct {
	SiteCount, NodesPerSite, ShardCount uint32
	// Shape is that of every link. The zero value has no delay and no bandwidth limit.
	Shape wan.Shape
	// Configure, if not nil, may change the cluster file before the nodes start.
	Configure func(*cluster.Config)
	// ConfigureNode, if not nil, may change the limits of a node of site before each start.
	ConfigureNode func(site uint32, config *node.Config)
}

// Cluster is a running cluster. Its methods must be called from one goroutine at a time.
type Cluster struct {
	// Logger writes to the cluster's log.
	Logger *slog.Logger
	// Admin has an admin certificate and reaches every site directly.
	Admin *admin.Client

	configureNode func(site uint32, config *node.Config)

	test      testing.TB
	config    *cluster.Config
	directory string
	// host is a loopback address of this cluster alone, so nobody takes the port of a stopped node.
	host      string
	authority *pki.Authority
	emulator  *wan.Emulator
	links     map[[2]uint32]*wan.Link
	shape     wan.Shape
	// routes maps a source site and a target node to the emulator's address.
	routes map[[2]uint32]string
	// listeners has the sockets of the nodes that have not started yet.
	listeners map[uint32]net.Listener
	nodes     map[uint32]*node.Node
	// serials has the serial number of each node's latest certificate.
	serials map[uint32]string
}

// Start returns once every shard has a leader and all its replicas.
func Start(test testing.TB, options Options) *Cluster {
	test.Helper()
	log := &logBuffer{}
	c := &Cluster{
		Logger: slog.New(slog.NewTextHandler(log, nil)), test: test, directory: test.TempDir(), host: chooseHost(), shape: options.Shape,
		config: &cluster.Config{Name: "test", ShardCount: cmp.Or(options.ShardCount, 4)},
		links:  map[[2]uint32]*wan.Link{}, routes: map[[2]uint32]string{}, listeners: map[uint32]net.Listener{}, nodes: map[uint32]*node.Node{},
		serials: map[uint32]string{}, configureNode: options.ConfigureNode,
	}
	var err error
	c.authority, err = pki.NewAuthority(c.config.Name)
	c.checkError(err)
	c.emulator = wan.NewEmulator(c.host)
	test.Cleanup(func() { c.stopAll(log) })
	for site := range cmp.Or(options.SiteCount, 1) {
		for range cmp.Or(options.NodesPerSite, 3) {
			c.DeclareNode(site+1, false)
		}
	}
	if options.Configure != nil {
		options.Configure(c.config)
	}
	c.checkError(c.config.Validate())
	for _, number := range slices.Sorted(maps.Keys(c.listeners)) {
		c.StartNode(number)
	}
	c.Admin = admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}), c.GetConfig(0))
	c.FoundSites(c.config.GetSiteNumbers()...)
	c.WaitUntilHealthy()
	return c
}

// FoundSites runs "site accept-disks" for new sites whose nodes have been started.
func (c *Cluster) FoundSites(sites ...uint32) {
	c.test.Helper()
	var group errgroup.Group
	for _, site := range sites {
		group.Go(func() error { return c.Admin.AcceptDisks(c.test.Context(), site) })
	}
	c.checkError(group.Wait())
}

func chooseHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// DeclareNode adds a node, and its site if that is the next one, to the cluster file. It neither
// starts the node nor tells the running nodes.
func (c *Cluster) DeclareNode(siteNumber uint32, isAdded bool) cluster.Node {
	if c.config.GetSite(siteNumber) == nil {
		c.config.Sites = append(c.config.Sites, cluster.Site{Number: siteNumber, Name: fmt.Sprintf("site%d", siteNumber)})
	}
	number := uint32(1)
	for _, site := range c.config.Sites {
		number += uint32(len(site.Nodes))
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(c.host, "0"))
	c.checkError(err)
	c.listeners[number] = listener
	site := c.config.GetSite(siteNumber)
	declared := cluster.Node{Number: number, Name: fmt.Sprintf("%s-%d", site.Name, len(site.Nodes)+1), Address: listener.Addr().String(), IsAdded: isAdded}
	site.Nodes = append(site.Nodes, declared)
	return declared
}

// GetConfig returns the cluster file for the processes of site, which reach other sites through the
// emulator. For site 0 it has only direct addresses.
func (c *Cluster) GetConfig(site uint32) *cluster.Config {
	config := *c.config
	config.Sites = slices.Clone(config.Sites)
	for siteIndex := range config.Sites {
		target := &config.Sites[siteIndex]
		target.Nodes = slices.Clone(target.Nodes)
		for index := range target.Nodes {
			if site != 0 && site != target.Number {
				target.Nodes[index].WANAddress = c.getRoute(site, target.Number, target.Nodes[index])
			}
		}
	}
	return &config
}

func (c *Cluster) getRoute(source, target uint32, targetNode cluster.Node) string {
	key := [2]uint32{source, targetNode.Number}
	if c.routes[key] == "" {
		link := c.GetLink(source, target)
		route := wan.Route{Target: targetNode.Address, Outbound: &link.AToB, Inbound: &link.BToA}
		if source > target {
			route.Outbound, route.Inbound = route.Inbound, route.Outbound
		}
		address, err := c.emulator.AddRoute(route)
		c.checkError(err)
		c.routes[key] = address
	}
	return c.routes[key]
}

// GetLink returns the link between two sites. Its end A is the site with the lower number.
func (c *Cluster) GetLink(site, otherSite uint32) *wan.Link {
	key := [2]uint32{min(site, otherSite), max(site, otherSite)}
	if c.links[key] == nil {
		c.links[key] = wan.NewLink(c.shape)
	}
	return c.links[key]
}

// SetSiteDown cuts or restores all links of site.
func (c *Cluster) SetSiteDown(site uint32, isDown bool) {
	for _, other := range c.config.GetSiteNumbers() {
		if other != site {
			c.GetLink(site, other).SetDown(isDown)
		}
	}
}

// IssueMount returns credentials for a mount at site.
func (c *Cluster) IssueMount(site uint32) *pki.Credentials {
	return c.Issue(pki.Identity{Role: pki.RoleMount, Site: site, Name: "mount"})
}

// Issue returns credentials for identity.
func (c *Cluster) Issue(identity pki.Identity) *pki.Credentials {
	credentials, err := pki.LoadCredentials(c.WriteCertificate(identity))
	c.checkError(err)
	return credentials
}

// WriteCertificate returns the path of a new certificate file for identity.
func (c *Cluster) WriteCertificate(identity pki.Identity) string {
	bundle, err := c.authority.Issue(identity, pki.DefaultValidity)
	c.checkError(err)
	return c.writeFile("*.pem", bundle)
}

// WriteConfig returns the path of a new file with GetConfig(site).
func (c *Cluster) WriteConfig(site uint32) string {
	return c.writeFile("*.toml", c.GetConfig(site).Format())
}

func (c *Cluster) writeFile(pattern string, content []byte) string {
	file, err := os.CreateTemp(c.directory, pattern)
	c.checkError(err)
	_, err = file.Write(content)
	c.checkError(errors.Join(err, file.Close()))
	return file.Name()
}

// NewEndpoint returns an endpoint for identity that is closed when the test ends.
func (c *Cluster) NewEndpoint(identity pki.Identity) *transport.Endpoint {
	endpoint := transport.NewEndpoint(c.Issue(identity), c.Logger.With("client", identity.Name))
	endpoint.SetGeneration(c.config.Generation)
	c.test.Cleanup(endpoint.Close)
	return endpoint
}

// BeginGeneration declares a restore of the stopped nodes with numbers. Admin, and the nodes and clients that start afterwards, have the new generation.
func (c *Cluster) BeginGeneration(numbers ...uint32) {
	c.test.Helper()
	c.config.Generation = fmt.Sprintf("%0*x", cluster.GenerationLength, rand.Uint64())
	for _, number := range numbers {
		directory, err := node.OpenRestoredDirectory(c.GetDataDirectory(number), c.config, false)
		c.checkError(err)
		c.checkError(errors.Join(directory.SetGeneration(c.config.Generation), directory.Close()))
	}
	c.Admin = admin.NewClient(c.NewEndpoint(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}), c.GetConfig(0))
}

// GetDataDirectory returns the data directory of a node. Removing it while the node is stopped wipes the node.
func (c *Cluster) GetDataDirectory(number uint32) string {
	return filepath.Join(c.directory, fmt.Sprint("node", number))
}

// GetWitnessPath returns the witness file of a node. Removing it while the node is stopped moves the node to a new machine.
func (c *Cluster) GetWitnessPath(number uint32) string {
	return c.GetDataDirectory(number) + ".witness"
}

// GetNode returns a running node, or nil.
func (c *Cluster) GetNode(number uint32) *node.Node { return c.nodes[number] }

// GetNodeSerial returns the serial number of the certificate that a node last started with.
func (c *Cluster) GetNodeSerial(number uint32) string { return c.serials[number] }

// StartNode starts a stopped or declared node and does not wait for it to join.
func (c *Cluster) StartNode(number uint32) {
	c.test.Helper()
	member, site := c.config.GetNode(number)
	credentials := c.Issue(pki.Identity{Role: pki.RoleNode, Site: site.Number, Name: member.Name, Node: number})
	config := node.Config{
		Cluster: c.GetConfig(site.Number), Name: member.Name, DataDirectory: c.GetDataDirectory(number), Listener: c.listeners[number],
		WitnessPath: c.GetWitnessPath(number), Credentials: credentials, Logger: c.Logger.With("node", member.Name),
	}
	if c.configureNode != nil {
		c.configureNode(site.Number, &config)
	}
	started, err := node.Start(config)
	c.checkError(err)
	delete(c.listeners, number)
	c.nodes[number], c.serials[number] = started, credentials.GetSerial()
}

// StopNode closes a node's connections and stops it without a leadership transfer, like a crash
// that loses no write.
func (c *Cluster) StopNode(number uint32) {
	c.test.Helper()
	c.checkError(c.takeNode(number).Close())
}

// StopNodeGracefully stops a node as SIGTERM does.
func (c *Cluster) StopNodeGracefully(number uint32) {
	c.test.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	c.checkError(c.takeNode(number).Run(ctx))
}

// WaitForNodeExit returns the fatal error of a node, or nil if it has none within a minute. The node
// is stopped in both cases.
func (c *Cluster) WaitForNodeExit(number uint32) error {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	return c.takeNode(number).Run(ctx)
}

func (c *Cluster) takeNode(number uint32) *node.Node {
	defer delete(c.nodes, number)
	return c.nodes[number]
}

// WaitUntilHealthy returns once every shard has a leader and all its replicas, and every link is up.
func (c *Cluster) WaitUntilHealthy() {
	c.test.Helper()
	c.WaitUntil("all shards and links are healthy", func() bool {
		status := c.Admin.GetStatus(c.test.Context())
		return status.UnderReplicatedShards == 0 &&
			!slices.ContainsFunc(status.Sites, func(site admin.SiteStatus) bool { return !site.IsReachable }) &&
			!slices.ContainsFunc(status.Links, func(link admin.LinkStatus) bool { return !link.IsUp })
	})
}

// WaitUntil polls condition and fails the test if it stays false for a minute.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.test.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			c.test.Fatalf("timeout after %v while waiting until %s", waitTimeout, description)
		}
	}
}

func (c *Cluster) checkError(err error) {
	c.test.Helper()
	if err != nil {
		c.test.Fatal(err)
	}
}

func (c *Cluster) stopAll(log *logBuffer) {
	var group sync.WaitGroup
	for number, running := range c.nodes {
		group.Go(func() {
			if err := running.Close(); err != nil {
				c.test.Errorf("close node %d: %v", number, err)
			}
		})
	}
	group.Wait()
	for _, listener := range c.listeners {
		_ = listener.Close()
	}
	c.emulator.Close()
	if c.test.Failed() {
		c.test.Logf("cluster log:\n%s", log.getEnd())
	}
}

// logBuffer keeps between maxLogBytes and twice that of the end of the log.
type logBuffer struct {
	mutex   sync.Mutex
	content bytes.Buffer
}

func (log *logBuffer) Write(line []byte) (int, error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.content.Len() > 2*maxLogBytes {
		log.content.Next(maxLogBytes)
	}
	return log.content.Write(line)
}

func (log *logBuffer) getEnd() string {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.content.String()
}
