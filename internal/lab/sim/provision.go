package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/base/simhook"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	clusterName          = "simulation"
	adminClusterFileName = "admin.toml"
	adminCertificateName = "admin.pem"
)

// defineProcesses fills s.processes from the topology.
func (s *supervisor) defineProcesses() {
	var nodeNumber uint32
	for siteIndex, site := range s.topology.Sites {
		addProcess := func(kind ProcessKind, index int, role pki.Role) *process {
			p := &process{kind: kind, id: FormatProcessID(site.Name, index), site: site.Name, directory: s.directory}
			p.identity = pki.Identity{Role: role, Site: uint32(siteIndex + 1), Name: p.id}
			if s.topology.HasMetrics {
				p.metricsAddress = s.network.addresses.getMetricsAddress(kind, siteIndex+1, index)
			}
			s.processes = append(s.processes, p)
			return p
		}
		for index := range int(site.getNodeCount()) {
			node := addProcess(KindNode, index+1, pki.RoleNode)
			nodeNumber++
			node.identity.Node, node.rack = nodeNumber, site.getRack(index)
			for disk := range site.DiskCount {
				node.diskPaths = append(node.diskPaths, s.directory.joinPath("disks", node.id, fmt.Sprint(disk+1)))
			}
			if len(site.CapacitiesMiB) > 0 {
				node.capacityMiB = site.CapacitiesMiB[index]
			}
			node.address = s.network.addresses.getAddress(siteIndex+1, index+1)
		}
		for index := range int(site.getMountCount()) {
			addProcess(KindMount, index+1, pki.RoleMount)
		}
	}
}

// writeProcessFiles gives every process a clock offset of 0, a certificate and a cluster file.
func (s *supervisor) writeProcessFiles() (err error) {
	for _, p := range s.processes {
		if p.syncDelayNs, err = simhook.CreateFile(p.getSyncDelayPath()); err != nil {
			return err
		}
		if p.clockOffsetNs, err = simhook.CreateFile(p.getClockPath()); err != nil {
			return err
		}
	}
	return s.writeIdentityFiles()
}

// writeIdentityFiles gives every process a new certificate and a cluster file. The processes of a site
// share their routes, unless each must be isolable.
func (s *supervisor) writeIdentityFiles() error {
	authority, err := s.loadOrCreateAuthority()
	if err != nil {
		return err
	}
	var config *cluster.Config
	for index, p := range s.processes {
		if s.topology.HasLANFaults || index == 0 || s.processes[index-1].site != p.site {
			if config, err = s.buildClusterConfig(p); err != nil {
				return err
			}
		}
		bundle, err := authority.Issue(p.identity, pki.DefaultValidity)
		if err != nil {
			return err
		}
		// Every start writes these files again, so they need no fsync.
		err = errors.Join(os.WriteFile(p.getClusterPath(), config.Format(), 0o600), os.WriteFile(p.getCertificatePath(), bundle, 0o600))
		if err != nil {
			return err
		}
	}
	return s.writeAdminFiles(authority)
}

// writeAdminFiles writes a cluster file with the nodes' own addresses, which no cut affects. The next start reads it.
func (s *supervisor) writeAdminFiles(authority *pki.Authority) error {
	config, err := s.buildClusterConfig(nil)
	if err != nil {
		return err
	}
	bundle, err := authority.Issue(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}, pki.DefaultValidity)
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.ReplaceContent(s.directory.getPrivatePath(adminClusterFileName), config.Format()),
		os.WriteFile(s.directory.getPrivatePath(adminCertificateName), bundle, 0o600))
}

func (s *supervisor) loadOrCreateAuthority() (*pki.Authority, error) {
	path := s.directory.getPrivatePath("authority.pem")
	authority, err := pki.LoadAuthority(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return authority, err
	}
	if authority, err = pki.NewAuthority(clusterName); err != nil {
		return nil, err
	}
	return authority, authority.Save(path)
}

// buildClusterConfig adds the routes from source and returns a cluster file with their addresses.
// A nil source has no routes. The file of a removed site does not know of that removal.
func (s *supervisor) buildClusterConfig(source *process) (*cluster.Config, error) {
	config := &cluster.Config{
		Name: clusterName, ShardCount: s.topology.ShardCount, ReplacementTimeout: s.topology.ReplacementTimeout, Placement: s.topology.Placement,
		ScrubPause: s.topology.ScrubPause, TrashRetention: s.topology.TrashRetention, Generation: s.generation,
	}
	config.RemovedSites = slices.DeleteFunc(slices.Clone(s.removedSites), func(site cluster.Site) bool { return source != nil && site.Number == source.identity.Site })
	for _, target := range s.getProcesses(KindNode) {
		if config.GetRemovedSite(target.identity.Site) != nil {
			continue
		}
		if config.GetSite(target.identity.Site) == nil {
			config.Sites = append(config.Sites, cluster.Site{Number: target.identity.Site, Name: target.site})
		}
		node := cluster.Node{Number: target.identity.Node, Name: target.id, Address: target.address, Rack: target.rack}
		var err error
		switch {
		case source == nil:
		case target.site != source.site:
			node.WANAddress, err = s.network.ensureRoute(source, target)
		case s.topology.HasLANFaults && target != source:
			node.Address, err = s.network.ensureRoute(source, target)
		}
		if err != nil {
			return nil, fmt.Errorf("%w (the emulator needs a socket per site and node, and with --lan-faults per process and node)", err)
		}
		site := config.GetSite(target.identity.Site)
		site.Nodes = append(site.Nodes, node)
	}
	for index := range config.Sites {
		s.setInitialPlacement(&config.Sites[index])
	}
	return config, config.Validate()
}

// setInitialPlacement keeps that of a site which has started before. A rack that the topology leaves open is that of "roamfs node label".
func (s *supervisor) setInitialPlacement(site *cluster.Site) {
	index := slices.IndexFunc(s.previousSites, func(previous cluster.Site) bool { return previous.Number == site.Number })
	if index < 0 {
		sitemap.SetInitialPlacement(site)
		return
	}
	site.InitialPlacement = s.previousSites[index].InitialPlacement
	for _, previous := range s.previousSites[index].Nodes {
		if index := slices.IndexFunc(site.Nodes, func(node cluster.Node) bool { return node.Number == previous.Number }); index >= 0 {
			node := &site.Nodes[index]
			node.Rack, node.InitialRack = cmp.Or(node.Rack, previous.Rack), previous.InitialRack
		}
	}
}
