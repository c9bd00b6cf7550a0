package protosim

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/raftsim"
)

// maxClockDrift is the largest error of one clock's rate, half of what lease.DriftMargin covers.
const maxClockDrift = 0.01

type topology struct {
	siteCount, shardCount uint32
	movesOnAccess         bool
	relayPolicy           relay.Policy
	// oneWayDelay applies to every WAN link. If it is 0, each link gets a random delay.
	oneWayDelay time.Duration
}

// simulation is one run.
type simulation struct {
	topology
	loop   *raftsim.Loop
	random *rand.Rand
	// sites is sorted by number, and lacks lostSites.
	sites, lostSites []*site
	// isRecovering suspends the model, which knows nothing of repairs.
	isRecovering bool
	// delaysTransfers keeps handoffs in transfer during the steps of a recovery.
	delaysTransfers bool
	network         network
	// mounts has the mounts that have not crashed.
	mounts  []*mount
	model   *model
	extents extentModel
	formats formatModel
	trash   trashModel
	// stepCount counts the instants with a send, a proposal, an apply or a staging, except for heartbeats.
	stepCount    int
	lastStepTime time.Duration
	// paging is the zero value for the default limits. Set it before startCluster.
	paging shard.PagingLimits
	// minLaunchSize is shard.Config.MinLaunchSize. Set it before startCluster.
	minLaunchSize int
	// forbidsErrors makes every refusal and every fence a violation.
	forbidsErrors bool
	// defersEvictions keeps the holds of crashed mounts, which otherwise count as evicted.
	defersEvictions bool
	// partitionTime, if not 0, is the start of the only cut, during which refusalLimit applies.
	partitionTime time.Duration

	// keepsTotals gives each leader a state.Usage.
	keepsTotals bool

	lastTick    uint64
	hash        uint64
	traceOutput io.Writer
	violation   error
	counts      map[string]int
}

// runSimulation runs scenario on a started cluster and returns the first violation or panic.
// traceOutput may be nil.
func runSimulation(seed uint64, traceOutput io.Writer, scenario func(*simulation)) (sim *simulation, err error) {
	loop := raftsim.NewLoop(seed)
	sim = &simulation{loop: loop, random: loop.Random, traceOutput: traceOutput, counts: map[string]int{}}
	sim.formats.firstVersions = map[uint64]uint64{}
	defer func() {
		if value := recover(); value != nil && sim.violation == nil {
			sim.violation = fmt.Errorf("at %v: panic: %v\n%s", loop.GetElapsedTime(), value, debug.Stack())
		}
		err = sim.violation
		sim.stopTasks()
	}()
	scenario(sim)
	return sim, nil
}

func (sim *simulation) startCluster(shape topology) {
	sim.topology = shape
	sim.model, sim.network, sim.extents = newModel(sim), newNetwork(sim), newExtentModel(sim)
	for number := range shape.siteCount {
		sim.sites = append(sim.sites, newSite(sim, number+1))
	}
	for _, site := range sim.sites {
		site.startNodes()
	}
	sim.runFor(2 * time.Second)
}

// stopTasks ends the coroutines, which would otherwise outlive the run.
func (sim *simulation) stopTasks() {
	for _, site := range sim.sites {
		for _, node := range site.nodes {
			node.crashProcess()
		}
	}
	for _, mount := range sim.mounts {
		mount.isCrashed = true
		mount.scheduler.Stop()
	}
}

func (sim *simulation) getSite(number uint32) *site {
	for _, sites := range [][]*site{sim.sites, sim.lostSites} {
		if index := slices.IndexFunc(sites, func(site *site) bool { return site.number == number }); index >= 0 {
			return sites[index]
		}
	}
	return nil
}

// reportViolation ends the run.
func (sim *simulation) reportViolation(format string, arguments ...any) {
	if sim.violation == nil {
		sim.violation = fmt.Errorf("at %v: %s", sim.loop.GetElapsedTime(), fmt.Sprintf(format, arguments...))
	}
	panic(sim.violation)
}

// takeTick returns a number that orders the caller among all events, also within one instant.
func (sim *simulation) takeTick() uint64 {
	sim.lastTick++
	return sim.lastTick
}

// hashEvent adds data and the time to the hash of the run.
func (sim *simulation) hashEvent(data []byte) {
	sim.hash = xxh3.HashSeed(data, xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(sim.loop.GetElapsedTime())), sim.hash))
}

func (sim *simulation) writeTrace(format string, arguments ...any) {
	if sim.traceOutput != nil {
		fmt.Fprintf(sim.traceOutput, "%9.4f %s\n", sim.loop.GetElapsedTime().Seconds(), formatTrace(format, arguments))
	}
}

func (sim *simulation) noteStep() {
	if now := sim.loop.GetElapsedTime(); now != sim.lastStepTime {
		sim.stepCount, sim.lastStepTime = sim.stepCount+1, now
	}
}

// runUntilStep reports whether count more steps happened within timeout.
func (sim *simulation) runUntilStep(count int, timeout time.Duration) bool {
	target := sim.stepCount + count
	return sim.loop.RunUntil(timeout, func() bool { return sim.stepCount >= target })
}

func (sim *simulation) runFor(duration time.Duration) { sim.loop.RunFor(duration) }

func (sim *simulation) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	if !sim.loop.RunUntil(timeout, isDone) {
		sim.reportViolation("timeout of %v while waiting until %s", timeout, description)
	}
}

func (sim *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(sim.random.Int64N(int64(limit) + 1))
}

func (sim *simulation) drawMilliseconds(choices ...int) time.Duration {
	return time.Duration(drawElement(sim, choices)) * time.Millisecond
}

func (sim *simulation) drawChance(probability float64) bool {
	return sim.random.Float64() < probability
}

func drawElement[T any](sim *simulation, elements []T) T {
	return elements[sim.random.IntN(len(elements))]
}

// machineClock is the clock of one node or mount.
type machineClock struct {
	loop   *raftsim.Loop
	offset time.Duration
	rate   float64
	// wallOffset is the error of the wall clock.
	wallOffset time.Duration
}

func (sim *simulation) newClock() machineClock {
	rate := 1 + maxClockDrift*drawElement(sim, []float64{-1, 1, 2*sim.random.Float64() - 1})
	return machineClock{loop: sim.loop, offset: time.Minute + sim.drawDuration(time.Hour), rate: rate}
}

func (machine *machineClock) Now() clock.Instant {
	return clock.Instant(machine.offset).Add(time.Duration(float64(machine.loop.GetElapsedTime()) * machine.rate))
}

func (machine *machineClock) GetWallTime() int64 {
	const startTime = 50 * 365 * 24 * time.Hour
	return int64(startTime + machine.loop.GetElapsedTime() + machine.wallOffset)
}

// timer calls run at the earliest deadline that it was given.
type timer struct {
	clock    *machineClock
	schedule func(delay time.Duration, function func())
	run      func()
	// deadline is 0 if no call is scheduled.
	deadline clock.Instant
}

func (timer *timer) setDeadline(deadline clock.Instant) {
	if deadline == task.Never || timer.deadline != 0 && timer.deadline <= deadline {
		return
	}
	timer.deadline = deadline
	timer.schedule(time.Duration(float64(deadline.Sub(timer.clock.Now()))/timer.clock.rate)+time.Microsecond, func() {
		if timer.deadline == deadline {
			timer.deadline = 0
			timer.run()
		}
	})
}

func decodeMessage(encoded []byte) *pb.Message {
	message := new(pb.Message)
	if err := message.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return message
}
