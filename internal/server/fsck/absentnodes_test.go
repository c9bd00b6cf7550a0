package fsck

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

func TestIncompleteSearchShowsAnOutageBetweenPolls(t *testing.T) {
	set := newAbsentNodeSet(nil)
	for index, searchCount := range []uint64{3, 3, 4, 4} {
		set.addAbsentNodes([]admin.SiteStatus{{Nodes: []admin.NodeStatus{{Name: "tokyo-1", IncompleteSearchCount: searchCount}}}})
		if err, isExpected := set.getError(), index >= 2; (err != nil) != isExpected {
			t.Errorf("poll %d with searchCount %d: got the error %v, expected an error: %t", index, searchCount, err, isExpected)
		}
	}
}
