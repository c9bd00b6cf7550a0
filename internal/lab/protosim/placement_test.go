package protosim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const longRoundTrip = 2 * longOneWayDelay

// placementFixture is an idle directory of site 1, whose first file has an extent.
type placementFixture struct {
	*simulation
	owner, far *mount
	directory  uint64
	files      []uint64
}

func runPlacementScenario(t *testing.T, scenario func(*placementFixture)) {
	t.Helper()
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 3, shardCount: 1, oneWayDelay: longOneWayDelay})
		fixture := &placementFixture{simulation: sim, owner: sim.startMount(1, largeCacheBytes), far: sim.startMount(2, largeCacheBytes), files: make([]uint64, 1)}
		fixture.directory, fixture.files[0] = fixture.owner.createPopulated("source")
		fixture.owner.runTask(func() {
			for index := range 9 {
				fixture.files = append(fixture.files, fixture.owner.createFragment(subject{fixture.directory, fmt.Sprint(index)}, syscall.S_IFREG))
			}
		})
		sim.runFor(10 * time.Second)
		scenario(fixture)
	})
}

func (fixture *placementFixture) requireOwner(expected uint32, when string) {
	for _, id := range append([]uint64{fixture.directory}, fixture.files...) {
		if site := fixture.findOwner(id); site != expected {
			fixture.reportViolation("%s, site %d owns %s, expected site %d", when, site, fragment.Format(id), expected)
		}
	}
}

// requireMoved requires that site 2 owns exactly the fragments moved, of those of the fixture.
func (fixture *placementFixture) requireMoved(when string, moved ...uint64) {
	fixture.runFor(2 * time.Second)
	for _, id := range slices.Concat([]uint64{fixture.directory}, fixture.files, moved) {
		if site, isExpected := fixture.findOwner(id), slices.Contains(moved, id); isExpected != (site == 2) {
			fixture.reportViolation("%s, site %d owns %s, and site 2 should own %x", when, site, fragment.Format(id), moved)
		}
	}
}

func (fixture *placementFixture) requireExtentSite(owner, expected uint32) {
	file := fixture.files[0]
	if site := fixture.sites[owner-1].getGroup(file).view.GetInode(file).Slices[0].Extent.Site; site != expected {
		fixture.reportViolation("site %d has the extent, expected site %d", site, expected)
	}
}

func TestRemoteSaveInPlaceMovesOnlyItsFile(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		far := fixture.far
		far.runTask(func() { far.setAttributes(fixture.files[2], &pb.SetAttributes{Mode: new(uint32(0o600))}) })
		fixture.requireMoved("after one chmod")
		far.runTask(func() { far.saveFile(fixture.files[1], true) })
		fixture.requireMoved("after one save", fixture.files[1])
		if duration := far.measureTask(func() { far.saveFile(fixture.files[1], true) }); duration >= longRoundTrip {
			fixture.reportViolation("the second save took %v", duration)
		}
		fixture.runFor(10 * time.Second)
		fixture.owner.runTask(func() { fixture.owner.saveFile(fixture.files[1], true) })
		fixture.requireMoved("after a save at the previous owner", fixture.files[1])
	})
}

func TestSeriesOfChangesRecallsTheFilesOfADirectoryTogether(t *testing.T) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		owner, far := fixture.owner, fixture.far
		far.runTask(func() {
			for _, file := range fixture.files {
				far.readFragment(file, query{})
			}
		})
		far.session.AddUsage(fragment.GetShard(fixture.directory), &pb.Usage{Directory: fixture.directory, OwnerSite: 1, PassiveUses: 10})
		fixture.runFor(2 * time.Second)
		duration := owner.measureTask(func() {
			for _, file := range fixture.files {
				owner.setAttributes(file, &pb.SetAttributes{Mode: new(uint32(0o600))})
			}
		})
		if duration < 3*longRoundTrip || duration >= 5*longRoundTrip {
			fixture.reportViolation("%d changes took %v, expected three round trips", len(fixture.files), duration)
		}
	})
}

func TestOnlyAStreamKeepsAWriteLeaseThatCrossedTheWAN(t *testing.T) {
	checkTimeSlice(t, true)
	checkTimeSlice(t, false)
}

func checkTimeSlice(t *testing.T, isStreaming bool) {
	runPlacementScenario(t, func(fixture *placementFixture) {
		owner, far, file := fixture.owner, fixture.far, fixture.files[1]
		owner.runTask(func() {
			owner.applyMutation(makeUpdate(&pb.Operation{Fragment: file, Kind: &pb.Operation_SetHold{SetHold: &pb.SetHold{Site: 1}}}))
		})
		owner.isStreaming = isStreaming
		var heldDuration time.Duration
		writeUntilRecalled := func(writer *mount) {
			writer.writeFile(file, false, func(*buffer) *pb.Reply {
				start := fixture.loop.GetElapsedTime()
				if writer.waitForRecall(file, writer.getWriteLease(file).Fence, time.Second); writer == owner {
					heldDuration = fixture.loop.GetElapsedTime() - start
				}
				return nil
			})
		}
		far.startTask(func() {
			writeUntilRecalled(far)
			writeUntilRecalled(far)
		})
		fixture.runFor(2 * longRoundTrip)
		owner.runTask(func() { writeUntilRecalled(owner) })
		if isStreaming != (heldDuration >= 3*longRoundTrip/2) || heldDuration > 4*longRoundTrip {
			fixture.reportViolation("the owner's mount kept the write lease for %v with isStreaming %t", heldDuration, isStreaming)
		}
	})
}

// A turn needs one round trip for the grant and the commit, and one for the copy of the extent. The probe of
// the next writer and the recall of the last one's read lease must overlap them.
func TestTurnOfARemoteWriterInACrowdTakesTwoRoundTrips(t *testing.T) {
	const writerCount, roundCount = 16, 3
	runPlacementScenario(t, func(fixture *placementFixture) {
		file, finishedCount := fixture.files[0], 0
		fixture.owner.runTask(func() {
			fixture.owner.applyMutation(makeUpdate(&pb.Operation{Fragment: file, Kind: &pb.Operation_SetHold{SetHold: &pb.SetHold{Site: 1}}}))
		})
		start := fixture.loop.GetElapsedTime()
		for index := range uint32(writerCount) {
			writer := fixture.startMount(2+index%2, largeCacheBytes)
			writer.startTask(func() {
				for range roundCount {
					writer.saveFile(file, false)
				}
				finishedCount++
			})
		}
		fixture.waitUntil("all have saved", time.Minute, func() bool { return finishedCount == writerCount })
		if turn, limit := (fixture.loop.GetElapsedTime()-start)/(writerCount*roundCount), longRoundTrip*5/2; turn > limit {
			fixture.reportViolation("a turn took %v, expected at most %v", turn, limit)
		}
	})
}
