package extentrpc

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestWriteQuorumSurvivesEveryReplacement(t *testing.T) {
	t.Parallel()
	set := &pb.ExtentReplicaSet{Voters: []uint32{1, 2, 3}, Learners: []uint32{4}}
	for mask := range 1 << 4 {
		hasExtent := func(node uint32) bool { return mask&(1<<(node-1)) != 0 }
		expected := true
		for _, voters := range [][]uint32{{1, 2, 3}, {4, 2, 3}, {1, 4, 3}, {1, 2, 4}} {
			expected = expected && IsMajority(voters, hasExtent)
		}
		if actual := IsWriteQuorum(set, hasExtent); actual != expected {
			t.Errorf("IsWriteQuorum is %v for the nodes of mask %04b, expected %v", actual, mask, expected)
		}
	}
}
