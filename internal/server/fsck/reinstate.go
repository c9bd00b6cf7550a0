package fsck

import (
	"context"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (list *damageList) addIfRetired(owner siteRecord) {
	if owner.record.IsRetired {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		list.retired = append(list.retired, siteRecord{site: owner.site, record: owner.record.CloneVT()})
	}
}

// reinstateFragments makes those of retired that have a path writable again, and reports whether there are any.
// They were in a tree that a seal had replaced, and of which the repair has rebuilt a directory. Nothing else would ever delete them.
func (recovery *Recovery) reinstateFragments(ctx context.Context, retired []siteRecord) (hasAny bool, err error) {
	var ids []uint64
	for _, owner := range retired {
		ids = append(ids, owner.record.Fragment)
		for _, link := range owner.record.Links {
			ids = append(ids, link.Directory)
		}
	}
	tree, err := recovery.readAncestry(ctx, makeSelfNames(ids), nil)
	if err != nil {
		return false, err
	}
	steps := map[siteShard]*pb.Recover{}
	for _, owner := range retired {
		id := owner.record.Fragment
		// A retired file gets no new link, so those of the scan still hold.
		starts := []uint64{id}
		if !fragment.IsDirectory(id) {
			for _, link := range owner.record.Links {
				starts = append(starts, link.Directory)
			}
		}
		index := slices.IndexFunc(starts, tree.hasPath)
		// The top of a tree that was just replaced keeps its link until its intent is resolved.
		if hasAny = hasAny || index >= 0; index < 0 || tree.isPathChanging(starts[index]) {
			continue
		}
		target := siteShard{owner.site, fragment.GetShard(id)}
		if steps[target] == nil {
			steps[target] = &pb.Recover{Step: &pb.Recover_Reinstate{Reinstate: new(pb.ReinstateFragments)}}
		}
		steps[target].GetReinstate().Fragments = append(steps[target].GetReinstate().Fragments, id)
	}
	return hasAny, recovery.runSteps(ctx, steps)
}
