package node

import (
	"hash/maphash"

	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var repetitionSeed = maphash.MakeSeed()

// getRepetitionKey returns the same number for the copies of a request to another site, and for the replies to them that have the
// same code. It returns 0 for a message that no call waits for. A collision only loses one copy.
func getRepetitionKey(message *pb.Message) uint64 {
	if !shard.IsCallID(message.RequestId) {
		return 0
	}
	type identity struct {
		from, to  destination
		requestID uint64
		class     pb.Class
		isReply   bool
		code      pb.Code
	}
	reply := message.GetReply()
	return maphash.Comparable(repetitionSeed, identity{convertAddress(message.From), convertAddress(message.To), message.RequestId, message.Class, reply != nil, reply.GetCode()})
}
