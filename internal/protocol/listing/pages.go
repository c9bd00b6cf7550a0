package listing

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxPagesInFlight keeps the pages of one listing below the backlog at which a connection drops messages.
const maxPagesInFlight = 24

// PageSource is the shard that has sent a reply.
type PageSource struct {
	// Call returns nil if the caller has been interrupted.
	Call func(request *pb.Message) *pb.Reply
	// RunAll runs function for each index in [0, count) concurrently, and waits for all of them.
	RunAll func(count int, function func(index int))
}

// IsPaged reports whether a grant of reply omits its listing.
func IsPaged(reply *pb.Reply) bool {
	return slices.ContainsFunc(reply.Grants, func(grant *pb.Grant) bool { return grant.PagedEntryCount > 0 })
}

// CompleteReply adds the omitted listings to reply. If it returns false, reply is unusable: repeat its request.
func (source PageSource) CompleteReply(reply *pb.Reply) bool {
	return !slices.ContainsFunc(reply.Grants, func(grant *pb.Grant) bool { return grant.PagedEntryCount > 0 && !source.completeGrant(grant) })
}

func (source PageSource) completeGrant(grant *pb.Grant) bool {
	entryCount, pageLength := int(grant.PagedEntryCount), max(int(grant.PageLength), 1)
	entries := make([]*pb.Entry, entryCount)
	haveFailed := make([]bool, min((entryCount+pageLength-1)/pageLength, maxPagesInFlight))
	source.RunAll(len(haveFailed), func(index int) {
		for offset := index * pageLength; offset < entryCount && !haveFailed[index]; offset += len(haveFailed) * pageLength {
			page := &pb.ReadPage{
				Directory: grant.Inode.Id, DataVersion: grant.Inode.DataVersion, Offset: uint32(offset), Length: uint32(min(pageLength, entryCount-offset)),
			}
			reply := source.Call(&pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_ReadPage{ReadPage: page}})
			haveFailed[index] = copy(entries[offset:][:page.Length], reply.GetEntries()) < int(page.Length)
		}
	})
	grant.Entries, grant.PagedEntryCount, grant.PageLength = entries, 0, 0
	return !slices.Contains(haveFailed, true)
}
