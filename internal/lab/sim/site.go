package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// DestroySite kills the nodes and mounts of a site and empties its disks.
func (s *Simulation) DestroySite(name string) error {
	return s.callSupervisor("DestroySite", name, nil)
}

// AddSite starts a site that "roamfs site remove" has removed as a new one, and returns once its mounts work.
func (s *Simulation) AddSite(name string) error { return s.callSupervisor("AddSite", name, nil) }

// changeSite runs change while no other action on a process does.
func (c controlService) changeSite(name string, change func() error) error {
	if err := c.topology.checkSiteName("site", name); err != nil {
		return err
	}
	c.shutdownMutex.Lock()
	defer c.shutdownMutex.Unlock()
	if c.ctx.Err() != nil {
		return errors.New("the simulation is stopping")
	}
	return change()
}

func (c controlService) DestroySite(name string, _ *struct{}) error {
	return c.changeSite(name, func() error { return c.destroySite(name) })
}

func (s *supervisor) destroySite(name string) (err error) {
	slog.Info("destroying site", "site", name)
	for _, p := range s.getSiteProcesses(name, KindNode, KindMount) {
		if run := p.getLiveRun(); run != nil {
			err = errors.Join(err, run.killProcess())
		}
	}
	for _, p := range s.getSiteProcesses(name, KindNode) {
		err = errors.Join(err, p.wipeDisk())
	}
	return err
}

func (p *process) wipeDisk() (err error) {
	for _, path := range append([]string{p.getPath()}, p.diskPaths...) {
		err = errors.Join(err, os.RemoveAll(path), os.MkdirAll(path, 0o755))
	}
	return err
}

func (s *supervisor) getSiteProcesses(site string, kinds ...ProcessKind) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.site != site || !slices.Contains(kinds, p.kind) })
}

// loadMembership takes the generation, the removed sites, and the numbers of sites and nodes, from the administrator's cluster
// file, which "site remove" and "site add" rewrite. It returns nil before the first start.
func (s *supervisor) loadMembership() (*cluster.Config, error) {
	config, err := cluster.Load(s.directory.getPrivatePath(adminClusterFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	s.removedSites, s.previousSites = config.RemovedSites, slices.Concat(config.Sites, config.RemovedSites)
	s.generation = config.Generation
	s.assignNumbers(config)
	return config, nil
}

// assignNumbers gives each process the numbers that config has last given to its names.
func (s *supervisor) assignNumbers(config *cluster.Config) {
	for _, site := range slices.Concat(config.RemovedSites, config.Sites) {
		for _, p := range s.getSiteProcesses(site.Name, KindNode, KindMount) {
			p.identity.Site = site.Number
			if index := slices.IndexFunc(site.Nodes, func(node cluster.Node) bool { return node.Name == p.id }); index >= 0 && p.kind == KindNode {
				p.identity.Node = site.Nodes[index].Number
			}
		}
	}
}

func (s *supervisor) isRemoved(p *process) bool {
	return slices.ContainsFunc(s.removedSites, func(site cluster.Site) bool { return site.Number == p.identity.Site })
}

// getMembers returns the processes of kind whose site was not removed.
func (s *supervisor) getMembers(kind ProcessKind) []*process {
	return slices.DeleteFunc(s.getProcesses(kind), s.isRemoved)
}

func (c controlService) AddSite(name string, _ *struct{}) error {
	return c.changeSite(name, func() error {
		nodes := c.getSiteProcesses(name, KindNode)
		previousNumber := nodes[0].identity.Site
		config, err := c.loadMembership()
		if err != nil {
			return err
		}
		if config.GetSiteByName(name) == nil {
			added := cluster.Site{Number: config.GetNextSiteNumber(), Name: name}
			for index, p := range nodes {
				added.Nodes = append(added.Nodes, cluster.Node{Number: config.GetNextNodeNumber() + uint32(index), Name: p.id})
			}
			c.assignNumbers(&cluster.Config{Sites: []cluster.Site{added}})
		}
		if nodes[0].identity.Site != previousNumber {
			if err := errors.Join(c.destroySite(name), c.writeIdentityFiles()); err != nil {
				return err
			}
		} else if int(previousNumber) <= len(c.topology.Sites) {
			return fmt.Errorf("site %q is a member: run \"roamfs site remove %[1]s --accept-loss --cluster %s --cert %s\" first",
				name, c.directory.getPrivatePath(adminClusterFileName), c.directory.getPrivatePath(adminCertificateName))
		}
		if err := c.runWithAdminClient(func(client *admin.Client) error { return c.announceSite(c.ctx, client, name) }); err != nil {
			return err
		}
		isRunning := func(p *process) bool { return p.getLiveRun() != nil }
		return c.startMembers(c.ctx, slices.DeleteFunc(nodes, isRunning), slices.DeleteFunc(c.getSiteProcesses(name, KindMount), isRunning))
	})
}

// announceSite is "site add", except that each site is given its own routes through the emulator.
func (s *supervisor) announceSite(ctx context.Context, client *admin.Client, name string) error {
	for _, receiver := range client.GetConfig().Sites {
		if receiver.Name == name {
			continue
		}
		config, err := s.buildClusterConfig(s.getSiteProcesses(receiver.Name, KindNode)[0])
		if err != nil {
			return err
		}
		if err := client.AnnounceSite(ctx, receiver.Number, config.GetSiteByName(name)); err != nil {
			return err
		}
	}
	return nil
}
