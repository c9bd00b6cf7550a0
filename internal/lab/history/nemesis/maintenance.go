package nemesis

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	// MaintenanceNodeCount is the size of the sites that maintenanceFaults need.
	MaintenanceNodeCount = 4
	// MaintenanceReplacementTimeout exceeds the outages of the other faults.
	MaintenanceReplacementTimeout = 12 * time.Second
	// A node on a disk of smallDiskMiB has half of it as its reserve, which exceeds fullDiskFreeBytes.
	smallDiskMiB      = 800
	fullDiskFreeBytes = 350 << 20
)

// maintenanceFaults are injected only on request, because they need larger sites, and full disks need root.
var maintenanceFaults = []definition{
	{"node-drain", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).drainNodes},
	{"node-replace", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).replaceNodes},
	{"disk-full", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).fillDisks},
	{"two-disks-full", history.FaultDiskFull, 1, (*Nemesis).chooseNodePairs, (*Nemesis).fillDisks},
}

// ListMaintenanceFaultNames returns the names of the faults that need MaintenanceNodeCount nodes.
func ListMaintenanceFaultNames() []string { return listNames(maintenanceFaults) }

func hasNoReplica(node admin.NodeStatus) bool { return node.ReplicaCount == 0 }

func hasReplicas(node admin.NodeStatus) bool { return node.State == "up" && node.ReplicaCount > 0 }

func (n *Nemesis) runDrainCommands(ids []string, flags ...string) error {
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return n.RunAdminCommand(slices.Concat([]string{"node", "drain", id}, flags)...) })
	}
	return group.Wait()
}

// drainNodes moves all replicas off the nodes, and then lets them get a share again.
func (n *Nemesis) drainNodes(ids []string) error {
	if err := errors.Join(n.runDrainCommands(ids), n.runDrainCommands(ids, "--cancel")); err != nil {
		return err
	}
	return n.WaitForNodes(ids, hasReplicas)
}

// replaceNodes kills the nodes until their sites have rebuilt all their replicas.
func (n *Nemesis) replaceNodes(ids []string) error {
	if err := n.controlProcesses(sim.KindNode, ids, sim.ActionKill); err != nil {
		return err
	}
	if err := errors.Join(n.WaitForNodes(ids, hasNoReplica), n.controlProcesses(sim.KindNode, ids, sim.ActionStart)); err != nil {
		return err
	}
	return n.WaitForNodes(ids, hasReplicas)
}

// chooseNodePairs returns one node of each site, and then another one of each.
func (n *Nemesis) chooseNodePairs() []string {
	var first, second []string
	for _, site := range n.Sites {
		order := n.random.Perm(len(site.Nodes))
		first, second = append(first, site.Nodes[order[0]].ID), append(second, site.Nodes[order[1]].ID)
	}
	return append(first, second...)
}

// attachSmallDisks gives the nodes, which are of different sites, small empty disks.
func (n *Nemesis) attachSmallDisks(ids []string) (disks []*sim.SmallDisk, err error) {
	err = n.changeDirectories(ids, n.listMetadataDirectories(ids), func(directory string) error {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
		disk, err := n.Simulation.Directory.AttachSmallDisk(filepath.Base(directory), smallDiskMiB)
		disks = append(disks, disk) // The node may use it until this process ends.
		return err
	})
	if err != nil {
		return nil, err
	}
	return disks, n.WaitForNodes(ids, hasReplicas)
}

// fillDisks gives the nodes small disks, and leaves only a part of their reserves free for an outage.
func (n *Nemesis) fillDisks(ids []string) (err error) {
	var disks []*sim.SmallDisk
	for batch := range slices.Chunk(ids, len(n.Sites)) {
		if len(disks) > 0 {
			if err := n.WaitUntilReplicated(context.Background()); err != nil {
				return err
			}
		}
		attached, err := n.attachSmallDisks(batch)
		if err != nil {
			return err
		}
		disks = append(disks, attached...)
	}
	for _, disk := range disks {
		err = errors.Join(err, disk.FillSpace(fullDiskFreeBytes))
	}
	err = errors.Join(err, n.WaitForNodes(ids, func(node admin.NodeStatus) bool { return node.State != "down" && node.AvailableBytes == 0 }))
	time.Sleep(longestOutage)
	for _, disk := range disks {
		err = errors.Join(err, disk.FreeSpace())
	}
	return errors.Join(err, n.WaitForNodes(ids, func(node admin.NodeStatus) bool { return node.AvailableBytes > 0 }))
}
