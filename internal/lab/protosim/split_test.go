package protosim

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	handoffCount = 3000
	// healLimit is the time after a heal within which every fragment must serve.
	healLimit = 2 * time.Second
)

// handoffs has handoffCount files that move from site 1 to site 2. Site 3 has leases on them.
type handoffs struct {
	sim   *simulation
	files []uint64
	mover *mount
}

func newHandoffs(sim *simulation) *handoffs {
	sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: 75 * time.Millisecond})
	created := &handoffs{sim: sim, files: make([]uint64, handoffCount), mover: sim.startMount(1, largeCacheBytes)}
	mover, reader := created.mover, sim.startMount(3, largeCacheBytes)
	const filesPerDirectory = 50
	for first := 0; first < handoffCount; first += filesPerDirectory {
		mover.runTask(func() {
			directory := mover.createFragment(subject{fragment.RootID, strconv.Itoa(first)}, syscall.S_IFDIR)
			mover.scheduler.RunAll(filesPerDirectory, func(index int) {
				created.files[first+index] = mover.createFragment(subject{directory, strconv.Itoa(index)}, syscall.S_IFREG)
				mover.saveFile(created.files[first+index], false)
			})
		})
	}
	reader.runTask(func() { created.readAll(reader, make([]int, handoffCount)) })
	return created
}

// readAll increments the element of successCounts for each file that reader can read.
func (moves *handoffs) readAll(reader *mount, successCounts []int) {
	reader.scheduler.RunAll(handoffCount, func(index int) {
		if _, failure := reader.readFragment(moves.files[index], query{isUncached: true}); failure == nil {
			successCounts[index]++
		}
	})
}

func (moves *handoffs) startMoves() {
	moves.mover.startTask(func() { moves.mover.requestMove(moves.files, 2, false) })
}

func (moves *handoffs) getSourceStatus() (inFlightCount, releasedCount int) {
	status := moves.sim.getSite(1).groups[0].leader.leader.GetStatus()
	return status.MovesInFlight, int(status.ReleasedCount)
}

// readFromBothSides returns, for each file, how many of sites 1 and 2 can read it.
func (moves *handoffs) readFromBothSides() (successCounts []int) {
	sim, successCounts := moves.sim, make([]int, handoffCount)
	for site := uint32(1); site <= 2; site++ {
		reader := sim.startMount(site, largeCacheBytes)
		reader.startTask(func() { moves.readAll(reader, successCounts) })
	}
	sim.waitUntil("the reads return", time.Minute, func() bool { return sim.countMountTasks() == 0 })
	return successCounts
}

// runCut cuts site 2 off, audits the owners, heals, and returns the number of files that stayed usable.
func (moves *handoffs) runCut() (usableCount int) {
	sim := moves.sim
	heal := sim.network.cutSite(2)
	sim.network.isDropped, sim.partitionTime = nil, sim.loop.GetElapsedTime()
	for index, successCount := range moves.readFromBothSides() {
		if usableCount += successCount; successCount > 1 {
			sim.reportViolation("both sides of the cut serve %s", fragment.Format(moves.files[index]))
		}
	}
	sim.checkOwners(0, moves.files)
	heal()
	sim.runFor(healLimit)
	sim.forbidsErrors = true
	moves.readFromBothSides()
	moves.mover.runTask(func() { moves.mover.moveFragments(2, moves.files...) })
	sim.waitForSettlement()
	return usableCount
}

// Each case loses the message that ends one step, so that every handoff waits in that step or, because
// releases are paced, behind those that do.
func TestCutWithHandoffsHeldAtEachStep(t *testing.T) {
	isAnswerTo := func(isRequest func(*pb.Message) bool) func(*pb.Message) bool {
		requestIDs := map[uint64]bool{}
		return func(message *pb.Message) bool {
			if isRequest(message) {
				requestIDs[message.RequestId] = true
			}
			return message.GetReply() != nil && message.From.Site == 2 && message.To.Site == 1 && requestIDs[message.RequestId]
		}
	}
	isStage := func(message *pb.Message) bool { return message.GetStage() != nil }
	isDeliver := func(message *pb.Message) bool { return message.GetDeliver() != nil }
	steps := []struct {
		name      string
		isDropped func(*pb.Message) bool
	}{
		{"before staging", isStage},
		{"staged", isAnswerTo(isStage)},
		{"recalling", func(message *pb.Message) bool { return message.GetRecallAck() != nil }},
		{"released", isDeliver},
		{"installed", isAnswerTo(isDeliver)},
	}
	runInParallel(t, uint64(len(steps)), func(index uint64) error {
		_, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			moves := newHandoffs(sim)
			sim.network.isDropped = steps[index].isDropped
			moves.startMoves()
			sim.runFor(2 * time.Second)
			if inFlightCount, _ := moves.getSourceStatus(); inFlightCount != handoffCount {
				sim.reportViolation("%d handoffs are in flight, expected %d", inFlightCount, handoffCount)
			}
			moves.checkUsableShare(t, steps[index].name)
		})
		return err
	})
}

func TestCutWithHandoffsSpreadOverAllSteps(t *testing.T) {
	delaysMs := []int{450, 600, 750, 900, 1500}
	runInParallel(t, uint64(len(delaysMs)), func(index uint64) error {
		_, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			moves := newHandoffs(sim)
			moves.startMoves()
			sim.runFor(time.Duration(delaysMs[index]) * time.Millisecond)
			inFlightCount, releasedCount := moves.getSourceStatus()
			moves.checkUsableShare(t, fmt.Sprintf("%d in flight, %d released", inFlightCount, releasedCount))
		})
		return err
	})
}

func (moves *handoffs) checkUsableShare(t *testing.T, description string) {
	usableCount := moves.runCut()
	if t.Logf("%s: %d of %d files stayed usable", description, usableCount, handoffCount); usableCount < handoffCount*9/10 {
		moves.sim.reportViolation("%s: only %d of %d files stayed usable", description, usableCount, handoffCount)
	}
}

// listStarRoutes returns the source and destination of each link of site 1, in the selected directions.
func listStarRoutes(siteCount uint32, hasInbound, hasOutbound bool) (routes [][2]uint32) {
	for site := uint32(2); site <= siteCount; site++ {
		if hasInbound {
			routes = append(routes, [2]uint32{site, 1})
		}
		if hasOutbound {
			routes = append(routes, [2]uint32{1, site})
		}
	}
	return routes
}

// countHandoffs sums the handoffs of all sites, and those of them that a cut could leave unusable.
func (sim *simulation) countHandoffs(siteCount uint32) (inFlightCount, inTransferCount int) {
	for site := uint32(1); site <= siteCount; site++ {
		status := sim.getSite(site).groups[0].leader.leader.GetStatus()
		inFlightCount, inTransferCount = inFlightCount+status.MovesInFlight, inTransferCount+status.MovesInTransfer
	}
	return inFlightCount, inTransferCount
}

func TestLinksOfASiteShareOneReleaseWindow(t *testing.T) {
	const siteCount = 6
	cases := [][][2]uint32{listStarRoutes(siteCount, true, false), listStarRoutes(siteCount, false, true), listStarRoutes(siteCount, true, true)}
	runInParallel(t, uint64(len(cases)), func(index uint64) error {
		_, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			sim.startCluster(topology{siteCount: siteCount, shardCount: 1, oneWayDelay: 75 * time.Millisecond})
			var movers []*mount
			var startFunctions []func()
			for _, route := range cases[index] {
				mover := sim.startMount(route[0], largeCacheBytes)
				files := mover.createFiles(subject{fragment.RootID, fmt.Sprint(route)}, handoffCount/len(cases[index]))
				startFunctions = append(startFunctions, func() { mover.requestMove(files, route[1], false) })
				movers = append(movers, mover)
			}
			for index, mover := range movers {
				mover.startTask(startFunctions[index])
			}
			peakCount := 0
			sim.runFor(50 * time.Millisecond)
			sim.waitUntil("the handoffs finish", time.Minute, func() bool {
				inFlightCount, inTransferCount := sim.countHandoffs(siteCount)
				peakCount = max(peakCount, inTransferCount)
				return inFlightCount == 0
			})
			// The lower bound detects a window that does not open.
			if t.Logf("%d routes: at most %d in transfer", len(movers), peakCount); peakCount > handoffCount/10 || peakCount < handoffCount/20 {
				sim.reportViolation("up to %d of %d handoffs were in transfer, expected 5%% to 10%%", peakCount, handoffCount)
			}
		})
		return err
	})
}

// createFiles returns fileCount new files in a new directory.
func (creator *mount) createFiles(directoryName subject, fileCount int) []uint64 {
	files := make([]uint64, fileCount)
	creator.runTask(func() {
		directory := creator.createFragment(directoryName, syscall.S_IFDIR)
		for index := range files {
			files[index] = creator.createFragment(subject{directory, strconv.Itoa(index)}, syscall.S_IFREG)
		}
	})
	return files
}

// The destination needs a round trip for each directory above the files.
func TestArrivalsWithoutPinnedPathFillTheReleaseWindow(t *testing.T) {
	const depth = 6
	runInParallel(t, depth+2, func(index uint64) error {
		_, err := runSimulation(*firstSeed, nil, func(sim *simulation) {
			sim.startCluster(topology{siteCount: 2, shardCount: 1, oneWayDelay: 75 * time.Millisecond})
			mover, walker, directory := sim.startMount(1, largeCacheBytes), sim.startMount(2, largeCacheBytes), fragment.RootID
			for range depth - 2 {
				mover.runTask(func() { directory = mover.createFragment(subject{directory, "a"}, syscall.S_IFDIR) })
			}
			files := mover.createFiles(subject{directory, "a"}, handoffCount)
			mover.startTask(func() { mover.requestMove(files, 2, false) })
			sim.runFor(time.Duration(index+1) * 200 * time.Millisecond)
			sim.network.cutSite(2)
			sim.runFor(fragment.RefusalTimeout)
			unusableCount := int(sim.getSite(1).groups[0].leader.leader.GetStatus().ReleasedCount)
			walker.runTask(func() {
				walker.scheduler.RunAll(unusableCount, func(index int) {
					if walker.walkPath(files[index]) == nil {
						unusableCount--
					}
				})
			})
			if unusableCount > handoffCount/10 {
				sim.reportViolation("neither side has a path to %d of %d files", unusableCount, handoffCount)
			}
		})
		return err
	})
}
