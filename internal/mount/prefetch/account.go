package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A miss at the own site takes about lanRoundTrip, in which a mount could receive lanStallBytes.
	lanRoundTrip  = 250 * time.Microsecond
	lanStallBytes = 256 << 10
	// A site's estimate of the round trip includes the queues of its nodes, so the lowest one is kept for minRoundTripLifetime.
	minRoundTripLifetime = 30 * time.Second
	// minLANProbability protects the nodes, whose time a site's mounts share. An idle WAN link costs nothing.
	minLANProbability = 1.0 / 16
	// Each of the two classes has windowStalls of requests in flight: enough to fill the link, and few
	// enough for new evidence to count soon.
	windowStalls = 2
	minWindow    = 8 << 20
	// maxCreditStalls bounds what can be saved up. A reader that the link limits stalls all the time, and would
	// otherwise spend its savings on unlikely guesses at its end.
	maxCreditStalls = 3
	// After a stall, likely guesses may overdraw the credit by overdraftStalls, and small ones by one, so that
	// worse ones cannot starve them.
	overdraftStalls = 4
	// A guess that takes up to 1/minScore times as long as it is expected to save is made if spareStalls of credit are unused.
	minScore    = 1.0 / 16
	spareStalls = 1
	// likelyWasteShare of a likely guess is charged, so that wrong probabilities cannot spend without limit.
	likelyWasteShare = 0.25
)

// credit is the waste that guesses may still cause. Stalls add to it, and the use of a guess refunds it.
type credit struct {
	byteCount int64
	// lastStallEnd is 0 until an application has waited for the WAN.
	lastStallEnd clock.Instant
}

// account is the cost model of the link to one site. That of the own site stands for its network.
type account struct {
	isWAN     bool
	roundTrip time.Duration
	// measuredAt is when an estimate had roundTrip, or 0.
	measuredAt clock.Instant
	// stallBytes is what the link carries in one round trip, which is what avoiding one miss is worth.
	stallBytes int64
	// All WAN links share one credit, since they are all idle during a stall.
	credit *credit
	// likelyBytes and speculativeBytes are in flight, in CLASS_PREFETCH and CLASS_SPECULATIVE.
	likelyBytes, speculativeBytes int64
}

func newLANAccount() *account {
	return &account{roundTrip: lanRoundTrip, stallBytes: lanStallBytes, credit: new(credit)}
}

func (budget *account) setLink(link *pb.LinkEstimate, now clock.Instant) {
	roundTrip := time.Duration(link.GetRoundTripNs())
	if roundTrip > 0 && (budget.measuredAt == 0 || roundTrip <= budget.roundTrip || now.Sub(budget.measuredAt) > minRoundTripLifetime) {
		budget.roundTrip, budget.measuredAt = roundTrip, now
	}
	budget.roundTrip = max(budget.roundTrip, lanRoundTrip)
	budget.stallBytes = max(int64(budget.roundTrip.Seconds()*float64(link.GetBytesPerSecond())), lanStallBytes)
}

// recordStall credits the time from start to end, as far as no other stall has been credited for it. Long
// misses at the own site are a sign of overload, so they earn no more than short ones.
func (budget *account) recordStall(start, end clock.Instant) {
	duration := budget.roundTrip
	if budget.isWAN {
		last := &budget.credit.lastStallEnd
		duration, *last = max(end.Sub(max(start, *last)), 0), max(*last, end)
	}
	budget.addCredit(int64(float64(budget.stallBytes) * float64(duration) / float64(budget.roundTrip)))
}

func (budget *account) addCredit(byteCount int64) {
	budget.credit.byteCount = min(budget.credit.byteCount+byteCount, maxCreditStalls*budget.stallBytes)
}

// hasCredit reports whether the best guesses may be made.
func (budget *account) hasCredit() bool {
	return budget.credit.byteCount > 0 || budget.credit.lastStallEnd != 0 && budget.credit.byteCount > -overdraftStalls*budget.stallBytes
}

// getScore returns the time that fetching byteCount ahead is expected to save, over the time that it takes, or 0
// if the credit is too low for that. Most bytes of a large file would have to be waited for anyway.
func (budget *account) getScore(probability float64, byteCount int64) float64 {
	score := probability * float64(budget.stallBytes) / float64(min(byteCount, budget.stallBytes/4))
	var isAffordable bool
	switch isSmall := byteCount <= 2*directoryCost; {
	case !budget.isWAN:
		isAffordable = score >= 1 && probability >= minLANProbability && byteCount <= budget.stallBytes
	case score >= 1:
		isAffordable = budget.credit.byteCount > 0 || isSmall && budget.credit.byteCount > -budget.stallBytes || getClass(probability) == pb.Class_CLASS_PREFETCH
	default:
		isAffordable = score >= minScore && !isSmall && budget.credit.byteCount > spareStalls*budget.stallBytes
	}
	if !isAffordable || !budget.hasCredit() {
		return 0
	}
	return score
}

func (budget *account) getInFlightBytes(class pb.Class) *int64 {
	if class == pb.Class_CLASS_SPECULATIVE {
		return &budget.speculativeBytes
	}
	return &budget.likelyBytes
}

func (budget *account) hasRoom(class pb.Class) bool {
	return *budget.getInFlightBytes(class) < max(windowStalls*budget.stallBytes, minWindow)
}

// getClass returns the WAN priority of a guess.
func getClass(probability float64) pb.Class {
	if probability < 0.5 {
		return pb.Class_CLASS_SPECULATIVE
	}
	return pb.Class_CLASS_PREFETCH
}

// debt is what the guesses about one fragment have been charged.
type debt struct {
	budget    *account
	byteCount int64
}

// getWasteShare returns the share of its bytes that a guess is charged until it is used.
func getWasteShare(class pb.Class) float64 {
	if class == pb.Class_CLASS_PREFETCH {
		return likelyWasteShare
	}
	return 1
}

// chargeBytes takes byteCount from the credit of budget.
func (owed *debt) chargeBytes(budget *account, byteCount int64) {
	if owed.budget == nil || owed.budget.credit != budget.credit {
		*owed = debt{budget: budget}
	}
	budget.credit.byteCount -= byteCount
	owed.byteCount += byteCount
}

// chargeRequest charges a guess of byteCount, and returns the callback that corrects that by what crossed the WAN.
func (owed *debt) chargeRequest(budget *account, class pb.Class, byteCount int64) func(wanShare float64) {
	charge := getWasteShare(class) * float64(byteCount)
	owed.chargeBytes(budget, int64(charge))
	return func(wanShare float64) {
		if budget.isWAN && wanShare > 1 {
			owed.chargeBytes(budget, int64((wanShare-1)*charge))
		} else if budget.isWAN {
			owed.refundBytes(int64((1 - wanShare) * charge))
		}
	}
}

// refundBytes returns up to byteCount to the account.
func (owed *debt) refundBytes(byteCount int64) {
	if byteCount = min(byteCount, owed.byteCount); byteCount > 0 {
		owed.budget.addCredit(byteCount)
		owed.byteCount -= byteCount
	}
}
