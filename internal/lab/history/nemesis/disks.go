package nemesis

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// DiskCount is the number of disks that diskFaults need in each node, beside its metadata directory.
const DiskCount = 3

// removedSuffix ends the path of a disk that is out of its slot.
const removedSuffix = ".removed"

// diskFaults are injected only on request. Those up to disk-exchange-live leave the nodes running.
var diskFaults = []definition{
	{"disk-unplug", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).unplugDisks},
	{"disk-replace", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).replaceDisks},
	{"disk-exchange-live", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).exchangeSlots},
	{"disk-wipe", history.FaultTolerated, 1, (*Nemesis).chooseNodes, func(n *Nemesis, ids []string) error { return n.wipeDirectories(ids, n.drawDisks(ids)) }},
	{"disk-rollback", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).rollBackDisks},
	{"disk-misplace", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).misplaceDisks},
	{"metadata-wipe", history.FaultTolerated, 1, (*Nemesis).chooseNodes, func(n *Nemesis, ids []string) error { return n.wipeDirectories(ids, n.listMetadataDirectories(ids)) }},
	{"metadata-rollback", history.FaultTolerated, 1, (*Nemesis).chooseNodes, func(n *Nemesis, ids []string) error {
		return n.rollBackDirectories(ids, n.listMetadataDirectories(ids))
	}},
}

// ListDiskFaultNames returns the names of the faults that need DiskCount disks.
func ListDiskFaultNames() []string { return listNames(diskFaults) }

func (n *Nemesis) listMetadataDirectories(ids []string) (directories []string) {
	for _, id := range ids {
		directories = append(directories, n.Simulation.Directory.GetDataDirectory(id))
	}
	return directories
}

// listDisks returns nothing for a node that has one directory for everything.
func (n *Nemesis) listDisks(id string) []string {
	for _, site := range n.Sites {
		if index := slices.IndexFunc(site.Nodes, func(node sim.ProcessStatus) bool { return node.ID == id }); index >= 0 {
			return site.Nodes[index].DiskDirectories
		}
	}
	return nil
}

func (n *Nemesis) listAllDirectories(ids []string) []string {
	directories := n.listMetadataDirectories(ids)
	for _, id := range ids {
		directories = append(directories, n.listDisks(id)...)
	}
	return directories
}

// drawDisks returns one disk of each node.
func (n *Nemesis) drawDisks(ids []string) (directories []string) {
	for _, id := range ids {
		directories = append(directories, n.listDisks(id)[n.random.IntN(DiskCount)])
	}
	return directories
}

func hasOfflineDisk(node admin.NodeStatus) bool {
	return slices.ContainsFunc(node.Disks, func(disk admin.DiskStatus) bool { return disk.State == admin.DiskOffline })
}

func hasAllDisks(node admin.NodeStatus) bool {
	return len(node.Disks) == DiskCount && !hasOfflineDisk(node)
}

func renameDirectories(directories []string, oldSuffix, newSuffix string) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, os.Rename(directory+oldSuffix, directory+newSuffix))
	}
	return err
}

func (n *Nemesis) removeDisks(ids []string) (directories []string, err error) {
	directories = n.drawDisks(ids)
	if err := renameDirectories(directories, "", removedSuffix); err != nil {
		return nil, err
	}
	return directories, n.WaitForNodes(ids, hasOfflineDisk)
}

// unplugDisks takes one disk out of each node, and returns it before or after its replicas have been copied again.
func (n *Nemesis) unplugDisks(ids []string) error {
	directories, err := n.removeDisks(ids)
	if err != nil {
		return err
	}
	time.Sleep(n.drawDuration(shortestOutage, longestOutage))
	return errors.Join(renameDirectories(directories, removedSuffix, ""), n.WaitForNodes(ids, hasAllDisks))
}

// replaceDisks takes one disk out of each node, requires that all replicas are restored without it, and inserts an empty one.
func (n *Nemesis) replaceDisks(ids []string) error {
	directories, err := n.removeDisks(ids)
	if err == nil {
		err = n.WaitUntilReplicated(context.Background())
	}
	for _, directory := range directories {
		err = errors.Join(err, os.RemoveAll(directory+removedSuffix), os.Mkdir(directory, 0o700))
	}
	return errors.Join(err, n.WaitForNodes(ids, hasAllDisks))
}

// rollBackDisks waits for the repairs, because fsck reports the replicas that an old disk lacks as corrupt until then.
func (n *Nemesis) rollBackDisks(ids []string) error {
	if err := n.rollBackDirectories(ids, n.drawDisks(ids)); err != nil {
		return err
	}
	return n.WaitForNodes(ids, func(node admin.NodeStatus) bool { return hasAllDisks(node) && node.QueuedRepairCount == 0 })
}

// rotateDirectories moves each directory to the path of the previous one.
func rotateDirectories(directories []string) error {
	err := renameDirectories(directories, "", removedSuffix)
	for index, directory := range directories {
		err = errors.Join(err, os.Rename(directories[(index+1)%len(directories)]+removedSuffix, directory))
	}
	return err
}

// exchangeSlots moves each disk of the nodes to another slot at once, so that all their replicas are offline for a moment.
func (n *Nemesis) exchangeSlots(ids []string) (err error) {
	for _, id := range ids {
		err = errors.Join(err, rotateDirectories(n.listDisks(id)))
	}
	time.Sleep(n.drawOutage())
	return errors.Join(err, n.WaitForNodes(ids, hasAllDisks))
}

// misplaceDisks starts each node with a disk of another, and returns the disks while the nodes run.
func (n *Nemesis) misplaceDisks(ids []string) error {
	directories := n.drawDisks(ids)
	if err := n.changeStoppedNodes(ids, func() error { return rotateDirectories(directories) }); err != nil {
		return err
	}
	if err := n.WaitForNodes(ids, hasOfflineDisk); err != nil {
		return err
	}
	time.Sleep(n.drawOutage())
	slices.Reverse(directories)
	return errors.Join(rotateDirectories(directories), n.WaitForNodes(ids, hasAllDisks))
}
