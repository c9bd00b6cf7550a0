package node

import (
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/pb"
)

func TestReadWaitsForOneBatchOfMutations(t *testing.T) {
	box, isPaused := newMailbox(), func(priority) bool { return false }
	for range 4 * maxBatchLength {
		box.addMessage(&pb.Message{Body: &pb.Message_Mutation{}}, 1)
	}
	if batch, _ := box.takeMessages(nil, isPaused, maxBatchLength); len(batch) != maxMutationBatchLength {
		t.Fatalf("a round has %d mutations, expected %d", len(batch), maxMutationBatchLength)
	}
	read := &pb.Message{Body: &pb.Message_Read{}}
	box.addMessage(read, 1)
	if batch, _ := box.takeMessages(nil, isPaused, maxBatchLength); slices.Index(batch, read) != 0 {
		t.Errorf("the read has index %d in the next round, expected 0", slices.Index(batch, read))
	}
}
