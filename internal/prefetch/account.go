package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// A miss at the own site takes about lanRoundTrip, in which a mount could receive lanStallBytes.
	lanRoundTrip  = 250 * time.Microsecond
	lanStallBytes = 256 << 10
	// minLANProbability protects the nodes, whose time a site's mounts share. An idle WAN link costs nothing.
	minLANProbability = 1.0 / 16
	// Each of the two classes has windowStalls of requests in flight: enough to fill the link, and few
	// enough for new evidence to count soon.
	windowStalls = 2
	minWindow    = 8 << 20
	// maxCreditStalls bounds what a link can save up.
	maxCreditStalls = 32
	// minWasteShare of a guess is charged however likely it is, so that wrong probabilities cannot spend without limit.
	minWasteShare = 0.25
)

// account is the budget of the link to one site. That of the own site stands for its network.
type account struct {
	isWAN     bool
	roundTrip time.Duration
	// stallBytes is what the link carries in one round trip, which is what avoiding one miss is worth.
	stallBytes int64
	// credit is the waste that guesses may still cause. Stalls add to it, and the use of a guess refunds it.
	credit       int64
	lastStallEnd clock.Instant
	// likelyBytes and speculativeBytes are in flight, in CLASS_PREFETCH and CLASS_SPECULATIVE.
	likelyBytes, speculativeBytes int64
}

func newLANAccount() *account { return &account{roundTrip: lanRoundTrip, stallBytes: lanStallBytes} }

func (budget *account) setLink(link *pb.LinkEstimate) {
	budget.roundTrip = max(time.Duration(link.GetRoundTripNs()), lanRoundTrip)
	budget.stallBytes = max(int64(budget.roundTrip.Seconds()*float64(link.GetBytesPerSecond())), lanStallBytes)
}

// recordStall credits the time from start to end, as far as no other stall has been credited for it. Long
// misses at the own site are a sign of overload, so they earn no more than short ones.
func (budget *account) recordStall(start, end clock.Instant) {
	duration := budget.roundTrip
	if budget.isWAN {
		duration, budget.lastStallEnd = max(end.Sub(max(start, budget.lastStallEnd)), 0), max(budget.lastStallEnd, end)
	}
	budget.addCredit(int64(float64(budget.stallBytes) * float64(duration) / float64(budget.roundTrip)))
}

func (budget *account) addCredit(byteCount int64) {
	budget.credit = min(budget.credit+byteCount, maxCreditStalls*budget.stallBytes)
}

// getScore returns the time that fetching byteCount ahead is expected to save, over the time that it takes.
// It is 0 if that is not worth it. Bytes beyond one stall's worth would have to be waited for anyway.
func (budget *account) getScore(probability float64, byteCount int64) float64 {
	score := probability * float64(budget.stallBytes) / float64(min(byteCount, budget.stallBytes/4))
	if score < 1 || !budget.isWAN && (probability < minLANProbability || byteCount > budget.stallBytes) {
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

// chargeGuess charges the expected waste of a guess, and returns that share of its bytes.
func (owed *debt) chargeGuess(budget *account, probability float64, byteCount int64) (share float64) {
	if owed.budget != budget {
		*owed = debt{budget: budget}
	}
	share = max(1-probability, minWasteShare)
	charge := int64(share * float64(byteCount))
	budget.credit, owed.byteCount = budget.credit-charge, owed.byteCount+charge
	return share
}

// refundBytes returns up to byteCount to the account.
func (owed *debt) refundBytes(byteCount int64) {
	if byteCount = min(byteCount, owed.byteCount); byteCount > 0 {
		owed.budget.addCredit(byteCount)
		owed.byteCount -= byteCount
	}
}
