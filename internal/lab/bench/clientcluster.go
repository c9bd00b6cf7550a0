package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// The sites that follow sourceSite and destinationSite in the default topology.
const (
	thirdSite  = "london"
	fourthSite = "montreal"
	fifthSite  = "paris"
	sixthSite  = "seoul"
)

const (
	statusPollInterval = 25 * time.Millisecond
	// statusTimeout detects a cluster that never reaches an expected state.
	statusTimeout = time.Minute
	// healLimit is the time after a heal within which every fragment should serve.
	healLimit = 2 * time.Second
)

// clientCluster is a running simulation that is used through the Go client, and observed with an
// admin certificate, which reaches every site also during a cut.
type clientCluster struct {
	*environment
	admin *admin.Client
	// configs has the files of each site's mount.
	configs map[string]client.Config
	// connections has one connection per site, which the clients of newClient share.
	connections map[string]*client.Connection
	clients     []*client.Client
}

// runWithClients is runScenario for a clientCluster. A scenario with several simulations gives each
// its own subdirectory name.
func (l Launcher) runWithClients(ctx context.Context, name string, topology *sim.Topology, scenario func(*clientCluster) error) error {
	if l.Directory != "" {
		l.Directory = filepath.Join(l.Directory, name)
	}
	return l.runScenario(ctx, topology, func(e *environment) error {
		status, err := e.simulation.GetStatus()
		if err != nil {
			return err
		}
		logFile, err := os.Create(filepath.Join(e.simulation.Directory.GetLogDirectory(), "clients.log"))
		if err != nil {
			return err
		}
		c := &clientCluster{environment: e, configs: map[string]client.Config{}, connections: map[string]*client.Connection{}}
		return errors.Join(c.runConnected(ctx, status, slog.New(slog.NewTextHandler(logFile, nil)), scenario), logFile.Close())
	})
}

func (c *clientCluster) runConnected(ctx context.Context, status *sim.Status, logger *slog.Logger, scenario func(*clientCluster) error) error {
	config, err := cluster.Load(status.AdminClusterPath)
	if err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(status.AdminCertificatePath)
	if err != nil {
		return err
	}
	endpoint := transport.NewEndpoint(credentials, logger)
	endpoint.SetGeneration(config.Generation)
	defer endpoint.Close()
	c.admin = admin.NewClient(endpoint, config)
	for _, site := range status.Sites {
		mount := site.Mounts[0]
		c.configs[site.Name] = client.Config{ClusterFile: mount.ClusterPath, CertificateFile: mount.CertificatePath, Logger: logger}
		connection, err := client.Connect(c.configs[site.Name])
		if err != nil {
			return err
		}
		defer connection.Close()
		c.connections[site.Name] = connection
	}
	if _, err := c.waitForStatus(ctx, "all links are up", hasAllLinksUp); err != nil {
		return err
	}
	err = scenario(c)
	return cmp.Or(err, c.closeClients(ctx))
}

func hasAllLinksUp(status clusterStatus) bool {
	return status.UnderReplicatedShards == 0 && !slices.ContainsFunc(status.Links, func(link admin.LinkStatus) bool { return !link.IsUp })
}

// newClient returns a client with empty caches, which lasts until closeClients.
func (c *clientCluster) newClient(site string) *client.Client {
	created := c.connections[site].NewClient(client.Options{})
	c.clients = append(c.clients, created)
	return created
}

// dialClient is newClient with its own sockets, like a client on another machine.
func (c *clientCluster) dialClient(site string) (*client.Client, error) {
	dialed, err := client.Dial(c.configs[site], client.Options{})
	if err == nil {
		c.clients = append(c.clients, dialed)
	}
	return dialed, err
}

// closeClients ends the leases of all clients.
func (c *clientCluster) closeClients(ctx context.Context) (err error) {
	for _, open := range c.clients {
		err = errors.Join(err, open.Close(ctx))
	}
	c.clients = nil
	return err
}

// clusterStatus is a status to which every site has answered.
type clusterStatus struct{ *admin.Status }

func (s clusterStatus) getMobility(site string) admin.Mobility {
	return s.Sites[slices.IndexFunc(s.Sites, func(status admin.SiteStatus) bool { return status.Name == site })].Mobility
}

func (s clusterStatus) sumMobility(getValue func(admin.Mobility) uint64) (sum uint64) {
	for _, site := range s.Sites {
		sum += getValue(site.Mobility)
	}
	return sum
}

// getIncrease returns the growth of a counter at all sites since start.
func (s clusterStatus) getIncrease(start clusterStatus, getValue func(admin.Mobility) uint64) uint64 {
	return s.sumMobility(getValue) - start.sumMobility(getValue)
}

func (c *clientCluster) getStatus(ctx context.Context) (clusterStatus, error) {
	return c.waitForStatus(ctx, "every shard has a leader", func(clusterStatus) bool { return true })
}

// readCounters returns a status to which every node has answered, so that its counters are complete.
func (c *clientCluster) readCounters(ctx context.Context) (clusterStatus, error) {
	return c.waitForStatus(ctx, "every node answers", func(status clusterStatus) bool {
		return !slices.ContainsFunc(status.Sites, func(site admin.SiteStatus) bool {
			return slices.ContainsFunc(site.Nodes, func(node admin.NodeStatus) bool { return node.Error != "" })
		})
	})
}

// waitForStatus returns the first complete status that isReached accepts.
func (c *clientCluster) waitForStatus(ctx context.Context, description string, isReached func(clusterStatus) bool) (clusterStatus, error) {
	isIncomplete := func(site admin.SiteStatus) bool { return !site.IsReachable || len(site.LeaderlessShards) > 0 }
	for deadline := time.Now().Add(statusTimeout); ; {
		status := clusterStatus{c.admin.GetStatus(ctx)}
		if !slices.ContainsFunc(status.Sites, isIncomplete) && isReached(status) {
			return status, nil
		}
		if !sleepUntil(ctx, time.Now().Add(statusPollInterval)) || time.Now().After(deadline) {
			return status, fmt.Errorf("waited %s until %s; the last status of %s is %+v", statusTimeout, description, sourceSite, status.getMobility(sourceSite))
		}
	}
}

// isolateSite cuts all links of site.
func (c *clientCluster) isolateSite(site string) error {
	others := slices.DeleteFunc(c.topology.GetSiteNames(), func(name string) bool { return name == site })
	return c.simulation.PartitionSites([]string{site}, others)
}

// sleepUntil returns false if ctx ends first.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	if delay := time.Until(deadline); delay > 0 {
		return clock.SleepFor(ctx, delay) == nil
	}
	return ctx.Err() == nil
}
