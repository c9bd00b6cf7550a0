package node

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// confirmationSilence is the silence of another site after which original disks no longer wait for it.
	confirmationSilence = 2 * time.Second
	// confirmationTimeout bounds their wait for a site that is reachable, while one of the two site map groups has no quorum.
	confirmationTimeout = 10 * time.Second
	// admissionPollInterval applies only until the site is admitted.
	admissionPollInterval = 50 * time.Millisecond
	// originRenewalInterval is the age from which a backup has another origin file than its source.
	originRenewalInterval = time.Minute
)

// siteAdmission decides whether the site's disks are current, so that its shards may serve.
//
// A site is admitted when all other sites have confirmed its history. If a majority of its nodes have
// their original directories, it need not wait for a silent site, but exchanges no shard message with
// that site until it has confirmed. One objection suspends the site until all its nodes have stopped.
type siteAdmission struct {
	node                 *Node
	hasOriginalDirectory bool
	wake                 chan struct{}
	// state is immutable, and each field only grows.
	state atomic.Pointer[pb.SiteAdmission]
	// reportErrors maps a site number to the error of this node's last report to that site, if it failed.
	reportErrors sync.Map
}

func newSiteAdmission(node *Node) (*siteAdmission, error) {
	isOriginal, err := isOriginalDirectory(node.directory)
	created := &siteAdmission{node: node, hasOriginalDirectory: isOriginal, wake: make(chan struct{}, 1)}
	created.state.Store(&pb.SiteAdmission{IsAdmitted: len(node.listOtherSites()) == 0})
	return created, err
}

func isServing(state *pb.SiteAdmission) bool { return state.IsAdmitted && state.ObjectingSites == 0 }

func (admission *siteAdmission) isServing() bool { return isServing(admission.state.Load()) }

func (admission *siteAdmission) isOutdated() bool { return admission.state.Load().ObjectingSites != 0 }

// mayExchangeMessages reports whether this site's shards may send to and receive from site, which may be this one.
func (node *Node) mayExchangeMessages(site uint32) bool {
	return site == node.site || node.admission.isConfirmedBy(site)
}

func (admission *siteAdmission) isConfirmedBy(site uint32) bool {
	state := admission.state.Load()
	return state.ConfirmedSites&(1<<site) != 0 && state.ObjectingSites == 0
}

// getDiskVersion is pb.SiteUpdate.disk_version.
func (node *Node) getDiskVersion() *pb.DiskVersion {
	if !node.admission.isServing() {
		return nil
	}
	return node.host.GetDiskVersion()
}

// mergeState adds what this or another node of the site has learnt. It never blocks.
func (admission *siteAdmission) mergeState(learnt *pb.SiteAdmission) {
	for {
		current := admission.state.Load()
		merged := &pb.SiteAdmission{
			IsAdmitted:     current.IsAdmitted || learnt.GetIsAdmitted(),
			ConfirmedSites: current.ConfirmedSites | learnt.GetConfirmedSites(), ObjectingSites: current.ObjectingSites | learnt.GetObjectingSites(),
		}
		if merged.IsAdmitted == current.IsAdmitted && merged.ConfirmedSites == current.ConfirmedSites && merged.ObjectingSites == current.ObjectingSites {
			return
		}
		if admission.state.CompareAndSwap(current, merged) {
			admission.node.updateLeaders()
			admission.node.announcer.updateAll()
			sendWakeup(admission.wake)
			return
		}
	}
}

// recordObjection suspends the site, because site has seen a state that its disks lack.
func (admission *siteAdmission) recordObjection(site uint32) {
	admission.mergeState(&pb.SiteAdmission{ObjectingSites: 1 << site})
}

func (admission *siteAdmission) runLoop(ctx context.Context) {
	admission.waitForDecision(ctx)
	for ctx.Err() == nil && admission.isServing() {
		if err := markOriginal(admission.node.directory); err != nil {
			admission.node.logger.Warn("cannot mark the data directory as original", "error", err)
		}
		select {
		case <-admission.wake:
		case <-time.After(originRenewalInterval):
		case <-ctx.Done():
		}
	}
	if admission.isOutdated() {
		admission.node.logger.Error("the site serves nothing", "cause", admission.describeSuspension())
		if err := unmarkOriginal(admission.node.directory); err != nil {
			admission.node.reportFailure(err)
		}
	}
}

// waitForDecision returns when the site is admitted, another site has objected, or ctx ends.
func (admission *siteAdmission) waitForDecision(ctx context.Context) {
	for hasWarned := false; ctx.Err() == nil; {
		if state := admission.state.Load(); state.IsAdmitted || state.ObjectingSites != 0 {
			return
		}
		hasTimedOut := clock.Now().Sub(admission.node.startedAt) >= confirmationTimeout
		if admission.mayAdmit(hasTimedOut) {
			admission.mergeState(&pb.SiteAdmission{IsAdmitted: true})
		} else if hasTimedOut && !hasWarned {
			hasWarned = true
			admission.node.logger.Warn("the site serves nothing yet", "cause", admission.describeSuspension())
			admission.node.announcer.updateAll()
		}
		select {
		case <-admission.wake:
		case <-time.After(admissionPollInterval):
		case <-ctx.Done():
		}
	}
}

func (admission *siteAdmission) mayAdmit(hasTimedOut bool) bool {
	unconfirmed := admission.listUnconfirmedSites()
	for _, site := range unconfirmed {
		if !hasTimedOut && admission.node.gateway.GetSilence(site) < confirmationSilence {
			return false
		}
	}
	return len(unconfirmed) == 0 || admission.hasOriginalMajority()
}

func (admission *siteAdmission) listUnconfirmedSites() (sites []uint32) {
	for _, site := range admission.node.listOtherSites() {
		if !admission.isConfirmedBy(site) {
			sites = append(sites, site)
		}
	}
	return sites
}

func (admission *siteAdmission) hasOriginalMajority() bool {
	members, peers, originalCount := admission.node.listSiteNodes(), admission.node.announcer.getPeers(), 0
	for _, member := range members {
		if peers[member].update.GetHasOriginalDirectory() {
			originalCount++
		}
	}
	return 2*originalCount > len(members)
}

// describeSuspension returns why the site serves nothing, or "" if it serves.
func (admission *siteAdmission) describeSuspension() string {
	node, state := admission.node, admission.state.Load()
	if isServing(state) {
		return ""
	}
	if state.ObjectingSites&(1<<node.site) != 0 {
		return fmt.Sprintf("%s was removed from the cluster: it can return only as a new site, with empty disks", node.getSiteName(node.site))
	}
	for _, site := range node.listOtherSites() {
		if state.ObjectingSites&(1<<site) != 0 {
			return fmt.Sprintf("the disks of %s are outdated: they were emptied or restored from a backup, and %s has seen a later state",
				node.getSiteName(node.site), node.getSiteName(site))
		}
	}
	var names []string
	for _, site := range admission.listUnconfirmedSites() {
		name := node.getSiteName(site)
		if err, hasFailed := admission.reportErrors.Load(site); hasFailed {
			name += fmt.Sprintf(" (%v)", err)
		}
		names = append(names, name)
	}
	return fmt.Sprintf("%s is waiting for %s to confirm that its disks are current; new, upgraded or copied disks need all sites",
		node.getSiteName(node.site), strings.Join(names, ", "))
}
