package protosim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// sweepInterval is far shorter than a real node's, so that audits race with everything.
const sweepInterval = 400 * time.Millisecond

// extentModel has one durable replica per extent and site. A verdict of CACHE evicts it at once.
type extentModel struct {
	sim *simulation
	// tokens has the content of every extent that was ever stored.
	tokens   map[fragment.ExtentID][]uint64
	replicas map[replicaKey]*extentReplica
	audits   map[uint64]*audit
}

type replicaKey struct {
	site uint32
	id   fragment.ExtentID
}

type extentReplica struct {
	claim *pb.ExtentClaim
	// touchTick exempts the replica from the audits that began earlier.
	touchTick uint64
}

type audit struct {
	site   uint32
	claims []*pb.ExtentClaim
}

func newExtentModel(sim *simulation) extentModel {
	return extentModel{sim, map[fragment.ExtentID][]uint64{}, map[replicaKey]*extentReplica{}, map[uint64]*audit{}}
}

func (model *extentModel) getReplica(site uint32, extent *pb.Extent) *extentReplica {
	return model.replicas[replicaKey{site, fragment.GetExtentID(extent)}]
}

func (model *extentModel) storeReplica(site uint32, claim *pb.ExtentClaim) {
	claim = claim.CloneVT()
	if existing := model.getReplica(site, claim.Extent); existing != nil {
		if claim.File != existing.claim.File {
			model.sim.reportViolation("site %d stores %v under another file too: %v", site, existing.claim, claim)
		}
		claim.Fence = max(claim.Fence, existing.claim.Fence)
	}
	model.sim.writeTrace("store extent at site %d %v", site, claim)
	model.replicas[replicaKey{site, fragment.GetExtentID(claim.Extent)}] = &extentReplica{claim, model.sim.takeTick()}
}

// stageExtents touches the replicas that site has, and copies the others from their owners.
func (model *extentModel) stageExtents(site *site, claims []*pb.ExtentClaim, done func(error)) {
	sim := model.sim
	deadline := sim.loop.GetElapsedTime() + fragment.RefusalTimeout
	var copyMissing func()
	copyMissing = func() {
		sim.noteStep()
		var err error
		isWaiting := !site.hasQuorum()
		for _, claim := range claims {
			switch source := model.findSource(claim.Extent); {
			case model.getReplica(site.number, claim.Extent) != nil:
				model.storeReplica(site.number, claim)
			case site.stageError != nil:
				sim.counts["failed staging"]++
				err = site.stageError
			case site.isFull:
				err = syscall.ENOSPC
			case sim.isLostExtent(claim.Extent):
				if slices.ContainsFunc(model.listKeys(), func(key replicaKey) bool { return key.id == fragment.GetExtentID(claim.Extent) }) {
					model.storeReplica(site.number, claim)
				} else {
					err = block.ErrNotFound
				}
			case sim.network.getSilence(site.number, source) >= fragment.RefusalTimeout:
				err = errors.New("site unreachable") // The gateway's silence predates the call.
			case sim.network.isCut(site.number, source) || sim.network.isCut(source, site.number) || !sim.getSite(source).hasQuorum():
				isWaiting = true
			case model.getReplica(source, claim.Extent) == nil:
				err = errors.New("extent not found")
			default:
				model.storeReplica(site.number, claim)
			}
		}
		if isWaiting && err == nil {
			if sim.loop.GetElapsedTime() < deadline {
				sim.loop.Schedule(100*time.Millisecond, copyMissing)
				return
			}
			err = errors.New("site unreachable")
		}
		sim.loop.Schedule(sim.drawDuration(100*time.Millisecond), func() { done(err) })
	}
	sim.loop.Schedule(sim.drawDuration(100*time.Millisecond), copyMissing)
}

// findSource returns the site to copy extent from. A shared one is searched for, because its own file may have moved it.
func (model *extentModel) findSource(extent *pb.Extent) uint32 {
	for _, site := range model.sim.sites {
		if extent.ClaimFile != 0 && model.getReplica(extent.Site, extent) == nil && model.getReplica(site.number, extent) != nil {
			return site.number
		}
	}
	return extent.Site
}

func (model *extentModel) getTokens(slice *pb.Slice) []uint64 {
	return model.tokens[fragment.GetExtentID(slice.Extent)][slice.ExtentOffset/tokenLength:][:slice.Length/tokenLength]
}

// copySlices stores the concatenation of sources as the extent of claim.
func (model *extentModel) copySlices(site *site, sources []*pb.Slice, claim *pb.ExtentClaim, done func(error)) {
	sim := model.sim
	copyTokens := func() error {
		var tokens []uint64
		for _, source := range sources {
			if model.getReplica(site.number, source.Extent) == nil {
				return errors.New("extent not found")
			}
			tokens = append(tokens, model.getTokens(source)...)
		}
		if site.isFull {
			return syscall.ENOSPC
		}
		sim.counts["compaction"]++
		model.tokens[fragment.GetExtentID(claim.Extent)] = tokens
		model.storeReplica(site.number, claim)
		return nil
	}
	sim.loop.Schedule(sim.drawDuration(100*time.Millisecond), func() {
		sim.noteStep()
		err := copyTokens()
		sim.loop.Schedule(sim.drawDuration(300*time.Millisecond), func() { done(err) })
	})
}

func (model *extentModel) listKeys() []replicaKey {
	return slices.SortedFunc(maps.Keys(model.replicas), func(a, b replicaKey) int {
		return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.id.Mount, b.id.Mount), cmp.Compare(a.id.Sequence, b.id.Sequence))
	})
}

// runSweeps audits a few random replicas in each sweepInterval.
func (model *extentModel) runSweeps() {
	const claimCount = 6
	keys := model.listKeys()
	claims := map[uint32][]*pb.ExtentClaim{}
	for range min(claimCount, len(keys)) {
		key := drawElement(model.sim, keys)
		claims[key.site] = append(claims[key.site], model.replicas[key].claim)
	}
	for _, site := range model.sim.sites {
		model.startAudit(site.number, claims[site.number])
	}
	model.sim.loop.Schedule(sweepInterval, model.runSweeps)
}

// startAudit sends one request per shard, routed by the first file. It does not repeat a lost one.
func (model *extentModel) startAudit(site uint32, claims []*pb.ExtentClaim) {
	for shard := range model.sim.shardCount {
		started := &audit{site: site}
		for _, claim := range claims {
			if stored := model.getReplica(site, claim.Extent); stored != nil && fragment.GetShard(claim.File) == shard {
				started.claims = append(started.claims, stored.claim)
			}
		}
		if len(started.claims) == 0 {
			continue
		}
		startTick := model.sim.takeTick()
		model.audits[startTick] = started
		model.sim.network.sendMessage(site, &pb.Message{
			From: &pb.Address{Site: site, Node: 1}, To: &pb.Address{Site: site, Shard: shard}, RequestId: startTick, Class: pb.Class_CLASS_PREFETCH,
			Fragment: started.claims[0].File, Body: &pb.Message_AuditExtents{AuditExtents: &pb.AuditExtents{Site: site, Claims: started.claims}},
		})
	}
}

func (model *extentModel) receiveVerdicts(message *pb.Message) {
	finished, reply := model.audits[message.RequestId], message.GetReply()
	if finished == nil {
		return
	}
	delete(model.audits, message.RequestId)
	verdicts := reply.Verdicts
	if reply.Code == pb.Code_CODE_GONE {
		verdicts = []pb.ExtentVerdict{pb.ExtentVerdict_EXTENT_VERDICT_FREE}
	}
	for index, verdict := range verdicts {
		claim := finished.claims[index]
		isRelease := verdict == pb.ExtentVerdict_EXTENT_VERDICT_FREE || verdict == pb.ExtentVerdict_EXTENT_VERDICT_CACHE
		if stored := model.getReplica(finished.site, claim.Extent); isRelease && stored != nil && stored.touchTick < message.RequestId {
			model.sim.writeTrace("free extent at site %d %v", finished.site, claim)
			model.sim.counts["freed extent"]++
			delete(model.replicas, replicaKey{finished.site, fragment.GetExtentID(claim.Extent)})
			model.sim.checkOwners(fragment.GetShard(claim.File), []uint64{claim.File})
			model.sim.checkSealedExtents()
			model.sim.checkTrashExtents()
		}
	}
}
