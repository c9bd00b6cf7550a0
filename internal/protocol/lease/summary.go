package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	// maxSummaryLength bounds what one mount adds to a shard's log. A session with more leases gets no summary.
	maxSummaryLength = 4096
	// A mount gets a summary after minSummaryDelay without requests. Its next request then waits for a log entry, so each of those
	// multiplies the delay by summaryDelayFactor.
	minSummaryDelay    = time.Second
	maxSummaryDelay    = time.Minute
	summaryDelayFactor = 4
	// overdueExpiry is less than what remains of a session whose heartbeats are on time.
	overdueExpiry = Duration - 2*RenewalInterval - RenewalInterval/2
)

// Summary has the sorted hashes of all keys on which a holder may have a lease. While it is in the log,
// the holder gets no further lease, so a later leader need not wait for it before it changes anything else.
type Summary []uint32

func hashKey(key uint64) uint32 { return uint32((key ^ key>>32) * 0x9E3779B97F4A7C15 >> 32) }

// NewSummary returns the summary of keys, or nil if they are too many.
func NewSummary(keys []uint64) Summary {
	if len(keys) > maxSummaryLength {
		return nil
	}
	summary := make(Summary, len(keys))
	for index, key := range keys {
		summary[index] = hashKey(key)
	}
	slices.Sort(summary)
	return summary
}

// MayContainAny is false only if the holder has no lease on any of keys.
func (summary Summary) MayContainAny(keys []uint64) bool {
	return slices.ContainsFunc(keys, func(key uint64) bool {
		_, isFound := slices.BinarySearch(summary, hashKey(key))
		return isFound
	})
}

// IsSummarized reports whether Grant refuses holder.
func (table *Table) IsSummarized(holder Holder) bool { return table.summarized[holder] }

// RecordRequest postpones the summary of holder.
func (table *Table) RecordRequest(holder Holder, now clock.Instant) {
	if session := table.sessions[holder]; session != nil {
		session.lastRequest.Store(int64(now))
	}
}

// ListQuietMounts returns the sessions of mounts that are due for a summary, in a deterministic order.
func (table *Table) ListQuietMounts(now clock.Instant) (quiet []*Session) {
	for session := range table.unsummarized {
		quietTime := now.Sub(clock.Instant(session.lastRequest.Load()))
		isOverdue := quietTime >= minSummaryDelay && session.getExpiry().Sub(now) < overdueExpiry
		if (quietTime >= session.summaryDelay || isOverdue) && len(session.leases)+len(session.recalls) <= maxSummaryLength {
			quiet = append(quiet, session)
		}
	}
	slices.SortFunc(quiet, compareSessions)
	return quiet
}

// Summarize takes a session of ListQuietMounts, and stops the grants to its holder until DropSummary.
func (table *Table) Summarize(session *Session) Summary {
	table.summarized[session.Holder] = true
	delete(table.unsummarized, session)
	return NewSummary(slices.AppendSeq(slices.Collect(maps.Keys(session.leases)), maps.Keys(session.recalls)))
}

// DropSummary must follow the commit of a log entry that ends the summary of holder, if it has one.
func (table *Table) DropSummary(holder Holder) {
	if session := table.sessions[holder]; session != nil && table.summarized[holder] {
		session.summaryDelay = min(summaryDelayFactor*session.summaryDelay, maxSummaryDelay)
		table.unsummarized[session] = struct{}{}
	}
	delete(table.summarized, holder)
}
