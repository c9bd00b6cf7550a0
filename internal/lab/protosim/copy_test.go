package protosim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// isUnrecordedCopy reports whether root exists, and has no record of a copy at site.
func (sim *simulation) isUnrecordedCopy(root uint64, site uint32) bool {
	owner := sim.findOwner(root)
	if owner == 0 || owner == site && len(sim.lostSites) > 0 {
		return false
	}
	inode := sim.getSite(owner).getGroup(root).view.GetInode(root)
	return inode.Seal.GetCopySites()&(1<<site) == 0
}

// unrecordingCluster fails between the references of a copy and its record.
type unrecordingCluster struct{ treeCluster }

func (unrecordingCluster) Mutate(*pb.Mutation) (*pb.Reply, error) { return nil, syscall.EHOSTUNREACH }

func TestCopyTakesNoSpaceUntilItIsRecorded(t *testing.T) {
	for _, isRepeated := range []bool{true, false} {
		runScenario(t, func(sim *simulation) {
			started := newFixture(sim)
			owner, name := started.mounts[0], subject{fragment.RootID, "snapshot"}
			var root uint64
			owner.runTask(func() {
				root = owner.sealTree(started.source, name, 0)
				_ = sealedtree.AddCopies(unrecordingCluster{treeCluster{mount: owner, source: root}}, nil, root, 1<<2|1<<3)
			})
			hasReplica := func() bool {
				return slices.ContainsFunc(sim.model.sealed[root].extents, func(extent *pb.Extent) bool { return sim.extents.getReplica(3, extent) != nil })
			}
			hasReference := func() bool {
				return slices.ContainsFunc(sim.getSite(3).groups, func(group *group) bool { return len(group.view.ListHeldReferences(root, nil, 1)) > 0 })
			}
			if sim.runFor(5 * time.Minute); hasReplica() || !hasReference() {
				sim.reportViolation("after the failed command, hasReplica is %t and hasReference %t, expected only a reference", hasReplica(), hasReference())
			}
			if isRepeated {
				owner.runTask(func() {
					sim.requireSuccess(sealedtree.AddCopies(treeCluster{mount: owner, source: root}, nil, root, 1<<2|1<<3))
				})
				sim.waitUntil("site 3 has the copy", 10*time.Second, hasReplica)
				return
			}
			sim.network.isDropped = func(message *pb.Message) bool { return message.GetTreeRequest().GetDropReferences() != 0 }
			owner.runTask(func() { owner.unsealTree(name, sealedtree.Remove) })
			sim.waitUntil("site 3 has dropped the references", 5*time.Minute, func() bool { return !hasReference() })
			sim.network.isDropped = nil
		})
	}
}
