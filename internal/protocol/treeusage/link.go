package treeusage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxReportLength bounds the entries of one report, and so the time that its receiver spends on it.
	maxReportLength = 1024
	noChange        = clock.Instant(math.MaxInt64)
)

// value is what one shard tells another about a directory. Only values other than zero are kept.
type value struct {
	totals   state.Totals
	exceeded LimitSet
}

// link copies a map of values to one other shard of the site, and holds the copy of that shard's map.
type link struct {
	outgoing map[uint64]value
	unsent   pendingQueue
	// stream and sequence are those of the latest report. receiver has accepted the stream, or is nil.
	stream, sequence uint64
	receiver         *pb.Incarnation
	// unnamedCount is the number of elements at the start of unsent that the stream needs to be complete.
	unnamedCount int
	// sentOrigin is the oldest change of the report in flight, or noChange.
	sentOrigin clock.Instant

	incoming map[uint64]value
	// latest identifies the last accepted report. unconfirmed has the elements of incoming that its stream has not named yet.
	latest      *pb.TotalsReport
	unconfirmed map[uint64]value
	// isComplete states that some stream has been complete.
	isComplete bool
}

func compareIncarnations(a, b *pb.Incarnation) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetStartNs(), b.GetStartNs()))
}

func storeValue(values *map[uint64]value, directory uint64, stored value) {
	if stored == (value{}) {
		delete(*values, directory)
		return
	}
	if *values == nil {
		*values = map[uint64]value{}
	}
	(*values)[directory] = stored
}

// restartStream makes the next reports repeat all values.
func (link *link) restartStream(now clock.Instant) {
	link.stream, link.sequence, link.receiver = link.stream+1, 0, nil
	for _, directory := range slices.Sorted(maps.Keys(link.outgoing)) {
		link.unsent.addDirectory(directory, now)
	}
	link.unnamedCount = len(link.unsent.order)
}

// hasReport includes the first report of a stream, which may be empty.
func (link *link) hasReport() bool { return link.sequence == 0 || !link.unsent.isEmpty() }

// isReceiverReplaced reports whether a later incarnation, which lacks the stream, has introduced itself.
func (link *link) isReceiverReplaced() bool {
	return link.receiver != nil && compareIncarnations(link.latest.GetSender(), link.receiver) > 0
}

// HasReport reports whether TakeReport has something for shard.
func (rollup *Rollup) HasReport(shard uint32) bool {
	return shard != rollup.shard && rollup.isStarted && rollup.links[shard].hasReport()
}

// IsStreamStart reports whether TakeReport has the first report of a stream for shard.
func (rollup *Rollup) IsStreamStart(shard uint32) bool {
	return rollup.HasReport(shard) && rollup.links[shard].sequence == 0
}

// TakeReport returns the next report for shard. FinishReport must precede the next call for that shard.
func (rollup *Rollup) TakeReport(shard uint32, now clock.Instant) *pb.TotalsReport {
	link := &rollup.links[shard]
	link.sequence++
	report := &pb.TotalsReport{Sender: rollup.incarnation, Stream: link.stream, Sequence: link.sequence}
	for len(report.Entries) < maxReportLength && !link.unsent.isEmpty() {
		directory, origin := link.unsent.takeFirst()
		sent := link.outgoing[directory]
		report.Entries = append(report.Entries, &pb.TotalsEntry{
			Directory: directory, Totals: sent.totals.Encode(), ExceededLimits: uint32(sent.exceeded), AgeNs: int64(now.Sub(origin)),
		})
		link.sentOrigin = min(link.sentOrigin, origin)
	}
	link.unnamedCount = max(0, link.unnamedCount-len(report.Entries))
	report.IsComplete = link.unnamedCount == 0
	return report
}

// FinishReport takes the answer of shard to report: its incarnation, or nil if it has not accepted that or has not answered.
func (rollup *Rollup) FinishReport(shard uint32, report *pb.TotalsReport, receiver *pb.Incarnation, now clock.Instant) {
	link := &rollup.links[shard]
	origin := link.sentOrigin
	link.sentOrigin = noChange
	if receiver == nil {
		for _, entry := range report.Entries {
			link.unsent.addDirectory(entry.Directory, origin)
		}
	}
	if report.Stream != link.stream {
		return
	}
	link.receiver = receiver
	if receiver == nil || link.isReceiverReplaced() {
		link.restartStream(now)
	}
}

// ReceiveReport returns the answer to a report of shard, for its FinishReport.
func (rollup *Rollup) ReceiveReport(shard uint32, report *pb.TotalsReport, now clock.Instant) (receiver *pb.Incarnation) {
	link := &rollup.links[shard]
	order := cmp.Or(compareIncarnations(report.Sender, link.latest.GetSender()), cmp.Compare(report.Stream, link.latest.GetStream()))
	switch {
	case order == 0 && report.Sequence <= link.latest.GetSequence():
		return rollup.incarnation
	case order > 0 && report.Sequence == 1:
		link.unconfirmed = maps.Clone(link.incoming)
	case order != 0 || report.Sequence != link.latest.GetSequence()+1:
		return nil
	}
	link.latest = &pb.TotalsReport{Sender: report.Sender.CloneVT(), Stream: report.Stream, Sequence: report.Sequence}
	for _, entry := range report.Entries {
		delete(link.unconfirmed, entry.Directory)
		received := value{state.DecodeTotals(entry.Totals), LimitSet(entry.ExceededLimits)}
		rollup.receiveValue(link, entry.Directory, received, now.Add(-time.Duration(entry.AgeNs)))
	}
	if report.IsComplete {
		for _, directory := range slices.Sorted(maps.Keys(link.unconfirmed)) {
			rollup.receiveValue(link, directory, value{}, now)
		}
		link.unconfirmed, link.isComplete = nil, true
	}
	if link.isReceiverReplaced() {
		link.restartStream(now)
	}
	return rollup.incarnation
}
