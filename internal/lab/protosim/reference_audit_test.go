package protosim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestAuditOfACopiedExtentEndsAtTheFirstHolderThatKeepsIt(t *testing.T) {
	const copyCount = 40
	runScenario(t, func(sim *simulation) {
		sim.startCluster(topology{siteCount: 1, shardCount: 1})
		owner := sim.startMount(1, largeCacheBytes)
		directory, file := owner.createPopulated("source")
		getName := func(index int) subject { return subject{fragment.RootID, fmt.Sprint("copy", index)} }
		var shared []*pb.Slice
		owner.runTask(func() {
			source, _ := owner.readFragment(file, query{})
			shared = fragment.ShareSlices(source.inode.Slices, file)
			for index := range copyCount {
				owner.sealTree(directory, getName(index), 0)
			}
			owner.removeEntry(subject{directory, "a"})
		})
		sim.waitUntil("the source is deleted", 5*time.Minute, func() bool { return sim.findOwner(file) == 0 })
		sim.runFor(time.Minute) // The hints of the removal cause audits too.
		extent, askedCount := shared[0].Extent, 0
		sim.network.isDropped = func(message *pb.Message) bool {
			if message.From.Node == 0 {
				askedCount += len(message.GetAuditExtents().GetClaims())
			}
			return false
		}
		claims := slices.Repeat([]*pb.ExtentClaim{sim.extents.getReplica(1, extent).claim}, 100)
		runAudit := func() {
			sim.extents.startAudit(1, claims)
			sim.runFor(time.Second)
		}
		if runAudit(); askedCount != 1 {
			sim.reportViolation("the audit has asked about %d references, expected 1", askedCount)
		}
		// Only the audits then remove the references, as they do for the copies of a file.
		sim.network.isDropped = func(message *pb.Message) bool { return message.GetTreeRequest().GetDropReferences() != 0 }

		owner.runTask(func() {
			for index := 1; index < copyCount; index++ {
				owner.unsealTree(getName(index), sealedtree.Remove)
			}
		})
		countReferences := func() int { return len(sim.getSite(1).getGroup(extent.ClaimFile).view.ListExtentReferences(extent)) }
		// One audit ends at the first copy, and the other continues behind it.
		sim.runFor(5 * time.Minute)
		runAudit()
		if runAudit(); countReferences() != 1 || sim.extents.getReplica(1, extent) == nil {
			sim.reportViolation("the extent has %d references, expected that of the first copy, and a replica", countReferences())
		}
		owner.runTask(func() { owner.unsealTree(getName(0), sealedtree.Remove) })
		sim.runFor(5 * time.Minute)
		if runAudit(); sim.extents.getReplica(1, extent) != nil {
			sim.reportViolation("the extent is kept without a copy")
		}
		sim.network.isDropped = nil
	})
}
