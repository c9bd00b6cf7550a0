package nemesis

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	clockJumpName = "clock-jump"
	// clockJumpsDuration is the default length of a run without other faults.
	clockJumpsDuration = 20 * time.Second
	// The error of a wall clock stays below the day by which certificates are backdated.
	smallestClockOffset = 100 * time.Millisecond
	largestClockOffset  = 23 * time.Hour
)

// jumpClocks steps the wall clock of one node or mount about twice a second, until ctx ends.
// The last offsets stay, also across restarts.
func (n *Nemesis) jumpClocks(ctx context.Context) error {
	for {
		if clock.SleepFor(ctx, n.drawDuration(100*time.Millisecond, time.Second)) != nil {
			return nil
		}
		site := n.Sites[n.random.IntN(len(n.Sites))]
		processes := slices.Concat(site.Nodes, site.Mounts)
		index, kind := n.random.IntN(len(processes)), sim.KindNode
		if index >= len(site.Nodes) {
			kind = sim.KindMount
		}
		id, offset := processes[index].ID, n.drawClockOffset()
		target := fmt.Sprintf("%s %s", kind, id)
		err := n.recordFault(history.FaultClockJump, clockJumpName, []string{target, offset.String()}, func() error {
			return n.Simulation.SetClockOffset(kind, id, offset)
		})
		if err != nil {
			return fmt.Errorf("fault %s of %s: %w", clockJumpName, target, err)
		}
	}
}

// drawClockOffset makes each sign and each order of magnitude equally likely.
func (n *Nemesis) drawClockOffset() time.Duration {
	factor := math.Pow(float64(largestClockOffset)/float64(smallestClockOffset), n.random.Float64())
	return time.Duration(float64(smallestClockOffset) * factor * float64(1-2*n.random.IntN(2))).Round(time.Millisecond)
}
