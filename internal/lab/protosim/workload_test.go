package protosim

import (
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The tree is small, so that operations collide.
var workloadNames = []string{"a", "b", "c", "d"}

const (
	maxDirectoryCount = 7
	workersPerMount   = 2
)

// workload is the random load of one run. Each run has its own mix.
type workload struct {
	sim *simulation
	// operations has each operation as often as its weight.
	operations []func(*mount)
	thinkTime  time.Duration
	isStopped  bool
}

func newWorkload(sim *simulation) *workload {
	load := &workload{sim: sim, thinkTime: sim.drawMilliseconds(50, 200, 600)}
	for _, kind := range []struct {
		weight int
		run    func(*mount)
	}{
		{8, load.readRandomly}, {1, load.walkRandomPath}, {3, load.writeRandomFile}, {2, load.createRandomly}, {1, load.createBufferedFiles},
		{1, load.linkRandomFile}, {2, load.removeRandomEntry}, {3, load.renameRandomEntry}, {1, load.changeAttributes},
		{1, load.lockRandomFile}, {3, load.moveRandomFragments}, {1, load.reportUsage}, {1, load.openRandomFile}, {1, load.loadRandomFragments},
	} {
		load.operations = append(load.operations, slices.Repeat([]func(*mount){kind.run}, kind.weight*drawElement(sim, []int{0, 1, 1, 1, 3}))...)
	}
	load.operations = append(load.operations, load.readRandomly, load.createRandomly)
	return load
}

func (load *workload) startMount(site uint32) {
	sim := load.sim
	mount := sim.startMount(site, drawElement(sim, []int{2000, largeCacheBytes, largeCacheBytes}))
	mount.invalidationDelay = sim.drawMilliseconds(0, 2, 50)
	for range workersPerMount {
		mount.startTask(func() {
			for !load.isStopped {
				drawElement(sim, load.operations)(mount)
				mount.scheduler.Sleep(time.Millisecond + sim.drawDuration(load.thinkTime))
			}
		})
	}
}

// populateTree creates a few directories and files.
func (load *workload) populateTree() {
	creator := load.sim.startMount(1, largeCacheBytes)
	creator.runTask(func() {
		for range 12 {
			load.createRandomly(creator)
		}
	})
}

func (load *workload) listLinked(isDirectory bool) []uint64 {
	model := load.sim.model
	return slices.DeleteFunc(slices.Clone(model.ids), func(id uint64) bool { return fragment.IsDirectory(id) != isDirectory || !model.isLinked(id) })
}

// drawFragment prefers a few hot fragments, and sometimes returns an unlinked one. It returns 0 if there is none.
func (load *workload) drawFragment(isDirectory bool) uint64 {
	sim := load.sim
	if id := drawElement(sim, sim.model.ids); sim.drawChance(0.05) && fragment.IsDirectory(id) == isDirectory {
		return id
	}
	linked := load.listLinked(isDirectory)
	if len(linked) == 0 {
		return 0
	}
	return drawElement(sim, linked[:1+sim.random.IntN(len(linked))])
}

func (load *workload) drawAnyFragment() uint64 {
	if file := load.drawFragment(false); file != 0 && load.sim.drawChance(0.5) {
		return file
	}
	return load.drawFragment(true)
}

func (load *workload) drawName() subject {
	return subject{load.drawFragment(true), drawElement(load.sim, workloadNames)}
}

func (load *workload) readRandomly(mount *mount) {
	sim, id := load.sim, load.drawAnyFragment()
	asked := query{isUncached: sim.drawChance(0.05), isPrefetch: sim.drawChance(0.1), isExact: sim.drawChance(0.5)}
	if fragment.IsDirectory(id) && sim.drawChance(0.5) {
		asked.name = drawElement(sim, workloadNames)
	} else {
		asked.list = fragment.IsDirectory(id) && sim.drawChance(0.6)
	}
	asked.needsLease = !fragment.IsDirectory(id) && !asked.isPrefetch && mount.sim.takeTick()%4 == 0
	asked.isUncached = asked.isUncached || asked.needsLease
	asked.isWalk = fragment.IsDirectory(id) && !asked.list && mount.sim.takeTick()%3 != 0
	mount.readFragment(id, asked)
}

func (load *workload) walkRandomPath(mount *mount) { mount.walkPath(load.drawAnyFragment()) }

func (load *workload) writeRandomFile(mount *mount) {
	if file := load.drawFragment(false); file != 0 && load.sim.drawChance(0.3) {
		mount.appendThrough(file)
	} else if file != 0 {
		mount.writeFile(file, load.sim.drawChance(0.1), mount.writeRandomly)
	}
}

func (load *workload) openRandomFile(mount *mount) {
	if file := load.drawFragment(false); file != 0 && load.sim.drawChance(0.3) {
		duration := load.sim.drawDuration(drawElement(load.sim, []time.Duration{1, 1, 1, fragment.OrphanTimeout + 4*time.Second}))
		mount.startTask(func() { mount.holdOpen(file, duration+1) })
	}
}

func (load *workload) loadRandomFragments(mount *mount) {
	ids := load.drawShardFragments()
	request := &pb.Load{Fragments: ids, MaxContent: uint32(load.sim.random.IntN(32)), MaxEntries: uint32(load.sim.random.IntN(8)), ListedFileBytes: 1 << 10, AvoidsWan: load.sim.drawChance(0.2)}
	request.PushedBytes = uint32(len(ids)%2) << 16
	startTime := load.sim.loop.GetElapsedTime()
	_, err := mount.session.Load(context.Background(), request, pb.Class_CLASS_PREFETCH)
	mount.checkReply(ids[0], request, startTime, new(pb.Reply), err)
	if fragment.IsDirectory(ids[0]) {
		set := &pb.StoredWorkingSet{Name: []byte(drawElement(load.sim, workloadNames)), Content: make([]byte, load.sim.random.IntN(2)), AcceptsOutdated: len(ids)%2 == 0}
		mount.callShard(&pb.Message{Fragment: ids[0], Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_WorkingSet{WorkingSet: set}})
	}
}

func (load *workload) createRandomly(mount *mount) {
	if len(load.listLinked(true)) < maxDirectoryCount && load.sim.drawChance(0.5) {
		mount.createFragment(load.drawName(), syscall.S_IFDIR)
	} else {
		mount.createFragment(load.drawName(), syscall.S_IFREG)
	}
}

func (load *workload) createBufferedFiles(mount *mount) {
	mount.createBuffered(load.drawFragment(true))
}

func (load *workload) linkRandomFile(mount *mount) {
	if file, name := load.drawFragment(false), load.drawName(); file != 0 {
		mount.applyMutation(&pb.Mutation{Kind: &pb.Mutation_Link{Link: &pb.Link{Directory: name.id, Entry: makeEntry(name.name, file)}}})
	}
}

func (load *workload) removeRandomEntry(mount *mount) { mount.removeEntry(load.drawName()) }

func (load *workload) renameRandomEntry(mount *mount) {
	mount.renameEntry(load.drawName(), load.drawName(), load.sim.drawChance(0.3))
}

func (load *workload) changeAttributes(mount *mount) {
	sim, id := load.sim, load.drawAnyFragment()
	switch {
	case sim.drawChance(0.15):
		hold := &pb.SetHold{Site: sim.random.Uint32N(sim.siteCount + 1)}
		mount.applyMutation(makeUpdate(&pb.Operation{Fragment: id, Kind: &pb.Operation_SetHold{SetHold: hold}}))
	case !fragment.IsDirectory(id) && sim.drawChance(0.3):
		mount.setAttributes(id, &pb.SetAttributes{Size: new(uint64)})
	default:
		mount.changePermissions(id, sim.random.Uint32N(0o1000))
	}
}

func (load *workload) lockRandomFile(mount *mount) {
	if file := load.drawFragment(false); file != 0 {
		mount.holdLock(file, drawElement(load.sim, []pb.LockType{pb.LockType_LOCK_TYPE_SHARED, pb.LockType_LOCK_TYPE_EXCLUSIVE}))
	}
}

// holdLock tries once to lock file, and holds the lock for a random time.
func (mount *mount) holdLock(file uint64, lockType pb.LockType) {
	defer mount.lockSubjects(subject{file, subjectLock})()
	duration := mount.sim.drawDuration(500 * time.Millisecond)
	if lockType == pb.LockType_LOCK_TYPE_SHARED && mount.holdDelegatedLock(file, duration) || mount.setLock(file, lockType).Code == pb.Code_CODE_ERRNO {
		return
	}
	mount.scheduler.Sleep(duration)
	for mount.setLock(file, pb.LockType_LOCK_TYPE_UNLOCK).Code == pb.Code_CODE_UNREACHABLE {
		mount.scheduler.Sleep(time.Second)
	}
}

// drawShardFragments returns distinct fragments of one shard.
func (load *workload) drawShardFragments() []uint64 {
	ids := []uint64{load.drawAnyFragment()}
	for range load.sim.random.IntN(4) {
		if id := load.drawAnyFragment(); fragment.GetShard(id) == fragment.GetShard(ids[0]) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (load *workload) moveRandomFragments(mount *mount) {
	ids, destination, wait := load.drawShardFragments(), drawElement(load.sim, load.sim.sites).number, load.sim.drawChance(0.2)
	if destination == mount.site.number && !wait && load.sim.takeTick()%2 == 0 {
		mount.requestTakeover(ids, math.MaxUint32, load.listLinked(true)...)
		return
	}
	mount.requestMove(ids, destination, wait)
}

// reportUsage makes each site dominate the use of some directories.
func (load *workload) reportUsage(mount *mount) {
	for _, directory := range load.listLinked(true) {
		if uint32(fragment.GetSequence(directory))%load.sim.siteCount+1 != mount.site.number {
			continue
		}
		for shard := range load.sim.shardCount {
			mount.session.AddUsage(shard, &pb.Usage{Directory: directory, OwnerSite: load.sim.findOwner(directory), Writes: 1})
		}
	}
}
