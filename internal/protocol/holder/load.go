package holder

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Load brings the available fragments of load into the cache, and returns the bytes that crossed the WAN for that.
// They must be in one shard.
func (session *Session) Load(ctx context.Context, load *pb.Load, class pb.Class) (wanBytes uint64, err error) {
	if len(load.Fragments) == 0 {
		return 0, nil
	}
	request, shard, now := load.CloneVT(), session.getShard(load.Fragments[0]), session.env.Now()
	request.Fragments = request.Fragments[:0]
	shard.mutex.Lock()
	for _, id := range load.Fragments {
		// A grant would replace the lease that a mutation keeps, or that a buffering writer relies on.
		if inode, _, _ := shard.cache.GetKeptInode(id, now); inode.GetWriter() == nil && !shard.isKeptLocked(id, now) {
			request.Fragments, request.KnownDataVersions = append(request.Fragments, id), append(request.KnownDataVersions, shard.cache.GetKnownDataVersion(id))
		}
	}
	shard.mutex.Unlock()
	if len(request.Fragments) == 0 {
		return 0, nil
	}
	message := &pb.Message{Class: class, Body: &pb.Message_Load{Load: request}}
	if !load.IsForSite {
		if reply := shard.callRelay(ctx, message); reply != nil {
			return reply.WanBytes, nil
		}
	}
	reply, err := shard.exchangeMessages(ctx, message)
	if err != nil {
		return 0, err
	}
	return reply.WanBytes, convertReplyCode(reply)
}

// CallWorkingSet sends request to the owner of directory. No application waits for it, so a refusal is not logged.
func (session *Session) CallWorkingSet(ctx context.Context, directory uint64, request *pb.StoredWorkingSet) (*pb.StoredWorkingSet, error) {
	message := &pb.Message{Fragment: directory, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_WorkingSet{WorkingSet: request}}
	reply, err := session.getShard(directory).exchangeMessages(ctx, message)
	if err != nil {
		return nil, err
	}
	return reply.WorkingSet, convertReplyCode(reply)
}

// GetLink returns the latest estimate of the route from site, or nil.
func (session *Session) GetLink(site uint32) *pb.LinkEstimate {
	return session.links[min(site, fragment.MaxSite)].Load()
}

func (session *Session) recordLinks(reply *pb.Reply) {
	for _, link := range reply.LinkEstimates {
		session.links[min(link.Site, fragment.MaxSite)].Store(link)
	}
}
