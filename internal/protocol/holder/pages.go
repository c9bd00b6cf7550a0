package holder

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// exchangeWithPages is exchangeMessages for a request whose reply may omit listings. The cache gets such a
// reply only when it is complete, as if the network had delayed it.
func (shard *shard) exchangeWithPages(ctx context.Context, message *pb.Message) (*pb.Reply, error) {
	for {
		reply, err := shard.exchangeMessages(ctx, message)
		if err != nil || !listing.IsPaged(reply) {
			return reply, err
		}
		source := listing.PageSource{RunAll: shard.runAll, Call: func(request *pb.Message) *pb.Reply {
			page, _ := shard.exchangeMessages(ctx, request) // The repetition of message has the same error.
			return page
		}}
		if source.CompleteReply(reply) {
			shard.mutex.Lock()
			shard.acceptReplyLocked(shard.leader, reply)
			shard.mutex.Unlock()
			return reply, nil
		}
		message = message.CloneVT() // A pending request's message is immutable.
	}
}

func (shard *shard) runAll(count int, function func(index int)) {
	finished := make([]Event, count)
	for index := range finished {
		finished[index] = make(Event)
		shard.env.Go(func() {
			function(index)
			shard.env.Notify(finished[index])
		})
	}
	for _, event := range finished {
		_ = shard.env.Wait(context.Background(), event) // That context does not end.
	}
}
