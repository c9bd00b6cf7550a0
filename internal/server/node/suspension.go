package node

import (
	"fmt"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// describeSuspension returns why the node serves nothing and what to do, or "" if it serves.
func (admission *siteAdmission) describeSuspension() (cause string, needsAdministrator bool) {
	node, state, identity := admission.node, admission.state.Load(), admission.node.identity.Load()
	if isServing(state) && identity.VerifiedRunID != 0 {
		return "", false
	}
	siteName := node.getSiteName(node.site)
	if state.LastingObjections&(1<<node.site) != 0 {
		return siteName + " was removed from the cluster: it can return only as a new site, with empty disks", true
	}
	if state.ObjectingSites&(1<<node.site) != 0 {
		return fmt.Sprintf("%s was removed from the cluster by a site with another history. "+
			"If that site runs on wrong disks, start it on the current ones, then stop all nodes of %[1]s and start them again", siteName), true
	}
	for _, site := range node.listOtherSites() {
		if state.ObjectingSites&(1<<site) != 0 {
			return fmt.Sprintf("the disks of %s are outdated: they were emptied or restored from a backup, and %s has seen a later state. "+
				"Stop all nodes of %[1]s and start them on the current disks, or restore all sites from one backup with \"roamfs generation begin\"", siteName, node.getSiteName(site)), true
		}
	}
	acceptCommand := fmt.Sprintf(`"roamfs site accept-disks %s"`, siteName)
	// A node that has not reported may have any state.
	peers := node.announcer.getPeers()
	bestState := admission.findMajorityState(func(number uint32) pb.DiskState {
		if update := peers[number].update; update != nil {
			return update.DiskState
		}
		return pb.DiskState_DISK_STATE_CURRENT
	})
	switch {
	case bestState == pb.DiskState_DISK_STATE_EMPTIED:
		return fmt.Sprintf("the disks of %s are outdated: they are empty, although its machines have served. "+
			"Start its nodes on the current disks, or found an empty site with %s", siteName, acceptCommand), true
	case bestState == pb.DiskState_DISK_STATE_NEW && (identity.Incarnation == 0 || len(node.listOtherSites()) == 0):
		return fmt.Sprintf("the disks of %s %s. If the site has ever served, start its nodes on the current disks, with the current cluster file. "+
			"Otherwise found it with %s", siteName, admin.NewDisksCause, acceptCommand), true
	case len(identity.ObjectingNodes) > 0 && identity.Incarnation != 0:
		return node.describeObjection(identity.ObjectingNodes), admission.hasTimedOut()
	case bestState == pb.DiskState_DISK_STATE_COPIED && len(node.listOtherSites()) == 0:
		return fmt.Sprintf("the disks of %s %s: they are copies, and no other site can prove them current. "+
			"Start its nodes on the current disks or, after a restore or a move, run %s", siteName, admin.UnprovenDisksCause, acceptCommand), true
	case bestState == pb.DiskState_DISK_STATE_UNPROVEN:
		return fmt.Sprintf("the disks of %s %s: they were copied or rolled back, and no other site can prove them current. "+
			"Start its nodes on the current disks, declare a restore of the cluster with \"roamfs generation begin\", or run %s", siteName, admin.UnprovenDisksCause, acceptCommand), true
	case identity.VerifiedRunID == 0 && len(identity.MissingNodes) > 0:
		return fmt.Sprintf("%s is waiting for %s", node.formatNodeNames(node.number), node.formatNodeNames(identity.MissingNodes[0])), false
	}
	if site := admission.election.getLaterSite(); site != 0 {
		return fmt.Sprintf("%s %s %s lacks. Start all nodes of %s on their current disks",
			node.getSiteName(site), admin.ObjectionCause, node.formatNodeNames(node.number), siteName), admission.hasTimedOut()
	}
	if identity.VerifiedRunID != 0 && admission.needsHistoryRun() {
		return fmt.Sprintf("%s is waiting for a leader of its site map, which is on %s. Start those nodes; if they are lost, %s ends the wait",
			siteName, node.formatNodeNames(node.watcher.GetMap().MapGroup.Voters...), acceptCommand), false
	}
	var names []string
	for _, site := range admission.listMissingSites(state.AgreeingSites) {
		name := node.getSiteName(site)
		if err, hasFailed := admission.reportErrors.Load(site); hasFailed {
			name += fmt.Sprintf(" (%v)", err)
		}
		names = append(names, name)
	}
	if len(names) == 0 || identity.VerifiedRunID == 0 {
		return siteName + " is waiting for its nodes", false
	}
	return fmt.Sprintf("%s is waiting for %s to confirm that its disks are current; %s ends the wait",
		siteName, strings.Join(names, ", "), acceptCommand), false
}

func (node *Node) describeObjection(objectingNodes []uint32) string {
	return fmt.Sprintf("%s %s %s lacks. Start the nodes of %s on their current disks. "+
		"If the disk of the first is to be given up, stop all nodes, empty its data directory, and start them again",
		node.formatNodeNames(objectingNodes...), admin.ObjectionCause, node.formatNodeNames(node.number), node.getSiteName(node.site))
}

func (node *Node) formatNodeNames(numbers ...uint32) string {
	names := make([]string, len(numbers))
	for index, number := range numbers {
		if member, _ := node.getConfig().GetNode(number); member != nil {
			names[index] = member.Name
		} else {
			names[index] = fmt.Sprint("node ", number)
		}
	}
	return strings.Join(names, " and ")
}
