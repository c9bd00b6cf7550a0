package holder

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestMutationNamesAbandonedSequenceAboveItsFloor(t *testing.T) {
	table := mutationTable{byFragment: map[uint64][]*unresolvedMutation{}}
	addUpdate := func() (*pb.Mutation, *unresolvedMutation) {
		mutation := &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{Fragment: fragment.RootID}}}
		return mutation, table.addMutation(mutation)
	}
	_, oldest := addUpdate()
	_, refused := addUpdate()
	table.removeMutation(refused, true)

	next, _ := addUpdate()
	if difference := cmp.Diff(&pb.Abandoned{ThroughSequence: 2, Unresolved: []uint64{1}}, next.Abandoned, protocmp.Transform()); difference != "" {
		t.Errorf("abandoned while sequence 1 is unresolved (-expected +actual):\n%s", difference)
	}
	table.removeMutation(oldest, false)
	if last, _ := addUpdate(); last.Floor != 3 || last.Abandoned != nil {
		t.Errorf("got floor %d and abandoned %v, expected 3 and none", last.Floor, last.Abandoned)
	}
}
