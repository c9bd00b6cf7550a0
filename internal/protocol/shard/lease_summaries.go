package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A leader logs a lease.Summary for each mount that has stopped sending requests. Its successor then waits for that mount
// only before it changes what the summary has. See journal/lease-summaries.md.
//
// Invariant: a mount has no lease outside its latest summary in the log, unless a later entry has ended that summary.
// A ChangeHolderRegistry ends that of its mount, and each leader ends all before its first grant.

const (
	// maxSummaryBatchLength bounds the hashes of one command.
	maxSummaryBatchLength = 1 << 16
	// remainingLeaseDelay is longer than the recall of a healthy mount.
	remainingLeaseDelay = 50 * time.Millisecond
)

// runSummaries ends the summaries of earlier terms, and then logs those of this one.
func (registry *holderRegistry) runSummaries() {
	// This replica may have missed summaries that another one remembers. Only a registered mount can have one.
	if !registry.areEarlierSummariesEnded {
		registry.proposeSummaries(&pb.SummarizeLeases{EndsEarlier: true})
		registry.areEarlierSummariesEnded = true
		registry.earlierSummariesEnded.Notify()
	}
	for {
		registry.sleepUntilTick(lease.RenewalInterval)
		if command := registry.summarizeQuietMounts(); len(command.Summaries) > 0 {
			registry.proposeSummaries(command)
		}
	}
}

func (registry *holderRegistry) proposeSummaries(command *pb.SummarizeLeases) {
	registry.proposeCommand(&pb.Command{Kind: &pb.Command_SummarizeLeases{SummarizeLeases: command}})
}

// summarizeQuietMounts does not wait, so its command precedes each entry that ends one of its summaries.
func (registry *holderRegistry) summarizeQuietMounts() *pb.SummarizeLeases {
	command, quiet := new(pb.SummarizeLeases), registry.table.ListQuietMounts(registry.env.Now())
	if len(quiet) == 0 {
		return command
	}
	// A request in progress would get no lease.
	isWaiting := map[uint64]bool{}
	for key := range registry.requests {
		isWaiting[key.mount] = true
	}
	hashCount := 0
	for _, session := range quiet {
		// The table lacks the leases of earlier terms.
		isComplete := registry.unrecoveredHolders[session.Holder] == 0
		if isComplete && !isWaiting[session.Holder.Mount] && !registry.isChanging(session.Holder) && hashCount < maxSummaryBatchLength {
			summary := registry.table.Summarize(session)
			command.Summaries = append(command.Summaries, &pb.LeaseSummary{Mount: session.Holder.Mount, Hashes: summary})
			hashCount += len(summary)
		}
	}
	return command
}

func (registry *holderRegistry) waitUntilEarlierSummariesEnd() {
	for !registry.areEarlierSummariesEnded {
		registry.scheduler.Wait(&registry.earlierSummariesEnded, task.Never)
	}
}

// waitForEarlierLeases returns when no holder for which isAwaited is true can use a lease of an earlier term on keys.
func (registry *holderRegistry) waitForEarlierLeases(keys []uint64, isAwaited func(lease.Holder) bool) {
	for {
		// The resets are sent in the order of the holders, so waiting for the last one needs few passes.
		var last lease.Holder
		for holder := range registry.unrecoveredHolders {
			summary, hasSummary := registry.earlierSummaries[holder]
			if holder.Compare(last) > 0 && isAwaited(holder) && (!hasSummary || summary.MayContainAny(keys)) {
				last = holder
			}
		}
		if last == (lease.Holder{}) {
			return
		}
		registry.holderRecovered.Wait(registry.scheduler, last, task.Never)
	}
}

// reportRemainingLeases follows the reset of session by the new leader at site, and this site's recall of ids. If a mount
// is slow to acknowledge, it tells that leader what the mount has, so that only those changes wait for it. The mounts'
// leases of this shard's earlier terms must have ended.
func (proxy *siteCache) reportRemainingLeases(site uint32, session uint64, ids []uint64) {
	proxy.scheduler.Sleep(remainingLeaseDelay)
	proxy.waitForLeaderLease()
	now := proxy.env.Now()
	remaining := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return proxy.table.GetRecallDeadline(id) <= now })
	if summary := lease.NewSummary(remaining); len(summary) > 0 {
		ack := &pb.RecallAck{Session: session, RemainingHashes: summary}
		proxy.sendOneWay(proxy.getPeerAddress(site), &pb.Message{Body: &pb.Message_RecallAck{RecallAck: ack}})
	}
}

// narrowEarlierLeases may get a peer's reports in any order, because each has all that remained at its time.
func (registry *holderRegistry) narrowEarlierLeases(peer lease.Holder, remaining lease.Summary) {
	if registry.unrecoveredHolders[peer] != 0 && slices.IsSorted(remaining) {
		registry.earlierSummaries[peer] = remaining
		registry.holderRecovered.Notify(peer)
	}
}

func isAnyHolder(lease.Holder) bool { return true }

func isMount(holder lease.Holder) bool { return holder.Mount != 0 }
