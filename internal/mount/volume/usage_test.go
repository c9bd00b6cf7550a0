package volume

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestWriteInAnUncachedDirectoryStartsItsWorkTree(t *testing.T) {
	_, near, far := startTwoSites(t)
	shot := near.makeDirectory("shot")
	near.holdAtFirstSite(shot)
	far.usage.recordUse(shot, shot, 1, usageCounts{writes: 1})
	far.reportUsage()
	far.lookUpName(fragment.RootID, "shot")
	far.reportUsage()
	if !far.usage.workTrees.containsPath([]usageKey{{directory: shot}}, 1) {
		t.Error("the written directory is in no work tree, so reads in it would never move it")
	}
}
