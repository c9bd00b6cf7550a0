package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const reportInterval = 500 * time.Millisecond

// replayTrace runs one fragment, first owned by site 1, under the use that getUsage returns for each
// site and time. It returns the times of the moves.
func replayTrace(duration time.Duration, getUsage func(site uint32, elapsed time.Duration) *pb.Usage) (moves []time.Duration, owner uint32) {
	tracker, owner := NewTracker(), uint32(1)
	var lastMove *pb.MoveRecord
	for elapsed := reportInterval; elapsed <= duration; elapsed += reportInterval {
		for site := uint32(1); site <= 2; site++ {
			usage := getUsage(site, elapsed)
			if usage == nil {
				continue
			}
			demand, isDue := tracker.Observe(site, usage, clock.Instant(elapsed))
			if dwell, reversalCount := GetDwell(lastMove, int64(elapsed)); isDue && site != owner && demand.Duration >= demand.ExtendDwell(dwell) {
				lastMove = &pb.MoveRecord{TimeNs: int64(elapsed), ReversalCount: reversalCount}
				moves, owner, tracker = append(moves, elapsed), site, NewTracker()
			}
		}
	}
	return moves, owner
}

func useIf(isUsed bool, usage *pb.Usage) *pb.Usage {
	if !isUsed {
		return nil
	}
	return usage
}

func TestSustainedUseMovesAfterTheDwellTime(t *testing.T) {
	moves, _ := replayTrace(time.Minute, func(site uint32, _ time.Duration) *pb.Usage {
		return useIf(site == 2, &pb.Usage{WorkReads: 10})
	})
	if len(moves) != 1 || moves[0] != BaseDwell+reportInterval {
		t.Fatalf("moves at %v", moves)
	}
}

func TestOnlyRepeatedSavesMoveAnUnchangedFragment(t *testing.T) {
	moves, _ := replayTrace(time.Hour, func(site uint32, elapsed time.Duration) *pb.Usage {
		return useIf(site == 2 && elapsed%(5*time.Minute) == 0, &pb.Usage{Writes: 1})
	})
	if len(moves) != 1 || moves[0] != 30*time.Minute {
		t.Fatalf("moves at %v, expected one at the sixth save", moves)
	}
}

func TestReadsAndPathWalksMoveNothing(t *testing.T) {
	moves, _ := replayTrace(time.Hour, func(site uint32, _ time.Duration) *pb.Usage {
		return useIf(site == 2, &pb.Usage{PassiveUses: 1000, DescendantUses: 1000})
	})
	if len(moves) != 0 {
		t.Fatalf("moves at %v", moves)
	}
}

func TestSharedUseMovesNothing(t *testing.T) {
	moves, _ := replayTrace(time.Hour, func(site uint32, _ time.Duration) *pb.Usage {
		return &pb.Usage{Writes: []uint32{1: 100, 2: 1000}[site]}
	})
	if len(moves) != 0 {
		t.Fatalf("moves at %v", moves)
	}
}

func TestTurnsSettleAndTheRemainingSiteTakesOver(t *testing.T) {
	const turnsEnd = 30 * time.Minute
	for turn := time.Second; turn <= time.Minute; turn += time.Second {
		for finalSite := uint32(1); finalSite <= 2; finalSite++ {
			t.Run(fmt.Sprintf("%s/%d", turn, finalSite), func(t *testing.T) {
				moves, owner := replayTrace(turnsEnd+2*time.Minute, func(site uint32, elapsed time.Duration) *pb.Usage {
					activeSite := 2 - uint32(elapsed/turn%2)
					if elapsed > turnsEnd {
						activeSite = finalSite
					}
					return useIf(site == activeSite, &pb.Usage{Writes: 500})
				})
				for _, move := range moves {
					if move > 2*turn && move < turnsEnd {
						t.Errorf("moves at %v", moves)
					}
				}
				if owner != finalSite {
					t.Errorf("owner = %d after moves at %v", owner, moves)
				}
			})
		}
	}
}

// The length of a demand varies from turn to turn, most in a directory that is seldom used.
func TestTurnsOfUnevenUseSettle(t *testing.T) {
	const (
		directoryCount = 200
		settlingTime   = 2 * time.Minute
	)
	random := rand.New(rand.NewPCG(1, 0))
	for turn := time.Duration(0); turn <= time.Minute; turn += time.Second {
		lateMoveCount := 0
		for rank := range directoryCount {
			meanCount := 10 * math.Pow(1+float64(rank)/20, -1.1)
			moves, _ := replayTrace(2*settlingTime, func(site uint32, elapsed time.Duration) *pb.Usage {
				var count uint32
				for sum := random.ExpFloat64(); sum < meanCount; sum += random.ExpFloat64() {
					count++
				}
				return useIf(count > 0 && (turn == 0 || site == 2-uint32(elapsed/turn%2)), &pb.Usage{Writes: count})
			})
			for _, move := range moves {
				if move > settlingTime {
					lateMoveCount++
				}
			}
		}
		if lateMoveCount > directoryCount/50 {
			t.Errorf("turns of %s moved %d of %d directories after %s", turn, lateMoveCount, directoryCount, settlingTime)
		}
	}
}

func TestDwellGrowsToALimitAndDecays(t *testing.T) {
	for _, test := range []struct {
		reversalCount uint32
		quiet         time.Duration
		expected      time.Duration
	}{
		{0, 0, BaseDwell},
		{2, time.Minute, 16 * BaseDwell},
		{2, time.Hour, 4 * BaseDwell},
		{2, 2 * time.Hour, BaseDwell},
		{2, -time.Hour, 16 * BaseDwell},
		{1000, 0, 4096 * BaseDwell},
		{1000, 72 * time.Hour, BaseDwell},
	} {
		if dwell, _ := GetDwell(&pb.MoveRecord{ReversalCount: test.reversalCount}, int64(test.quiet)); dwell != test.expected {
			t.Errorf("dwell after %d moves and %s = %s, expected %s", test.reversalCount, test.quiet, dwell, test.expected)
		}
	}
}
