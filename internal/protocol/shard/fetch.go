package shard

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// fetchSpacing is the least time between two concurrent fetches of one subject of an unleased directory.
const fetchSpacing = 10 * time.Millisecond

// fetchSubject is what a read asks for.
type fetchSubject struct {
	id                                   uint64
	name                                 string
	list, content, isWalk, mayOmitSlices bool
}

func getFetchSubject(id uint64, read *pb.Read) fetchSubject {
	return fetchSubject{id, string(read.Name), read.List, read.Content, read.IsWalk, read.MayOmitSlices}
}

// fetch is one read of a remote owner.
type fetch struct {
	number    holder.FetchNumber
	mount     uint64
	class     pb.Class
	startedAt clock.Instant
	// reply is nil until the read has finished.
	reply    *pb.Reply
	finished task.Signal
}

// isUsableFor reports whether the fetch exists and is urgent enough for a read of class.
func (request *fetch) isUsableFor(class pb.Class) bool {
	return request != nil && request.class <= max(class, pb.Class_CLASS_DEMAND)
}

// isStartedBy reports whether the fetch exists and was started for a read of mount.
func (request *fetch) isStartedBy(mount uint64) bool { return request != nil && request.mount == mount }

// isWriterOnly reports whether the reply lacks what the fetch's mount has buffered under a write lease.
func (request *fetch) isWriterOnly() bool {
	grants := request.reply.GetGrants()
	return len(grants) > 0 && grants[0].Inode.Writer != nil
}

// waitForFetchSpacing lets the reads of an unleased directory that arrive close together share one fetch.
func (proxy *siteCache) waitForFetchSpacing(subject fetchSubject) {
	previous, now := proxy.subjectFetches[subject], proxy.env.Now()
	if previous != nil && now.Sub(previous.startedAt) < fetchSpacing && proxy.fetchTable.Unleased.Contains(subject.id, now) {
		proxy.scheduler.Sleep(fetchSpacing - now.Sub(previous.startedAt))
	}
}

// findJoinableFetch returns the fetch that a read of subject should wait for before it starts its own, or
// nil. Without a lease, waiting only adds latency, but it bounds the listings on the link.
func (proxy *siteCache) findJoinableFetch(subject fetchSubject) *fetch {
	switch {
	case !proxy.fetchTable.Unleased.Contains(subject.id, proxy.env.Now()):
		return proxy.fetches[subject.id]
	case subject.list:
		return proxy.subjectFetches[subject]
	default:
		return nil
	}
}

// startFetch sends a read of mount to the owner. The reply that it stores has no lease, and answers
// only reads of the same subject that began earlier.
func (proxy *siteCache) startFetch(id uint64, original *pb.Read, mount uint64, class pb.Class) *fetch {
	read := &pb.Read{
		Name: original.Name, List: original.List, Content: original.Content, Mount: mount, BringsNeighbors: original.BringsNeighbors,
		KnownDataVersion: proxy.cache.GetKnownDataVersion(id), NeedsLease: original.NeedsLease, LeasesName: original.LeasesName,
	}
	read.IsWalk, read.BringsAttributes, read.ListedDirectory = original.IsWalk, original.BringsAttributes, original.ListedDirectory
	read.MayOmitSlices, read.RequestsRelease = original.MayOmitSlices, original.RequestsRelease
	if proxy.loads[id] != nil {
		read.BringsNeighbors = false // A mount is already loading this part of the tree.
	}
	started := &fetch{number: proxy.fetchTable.TakeNumber(), mount: mount, class: max(class, pb.Class_CLASS_DEMAND), startedAt: proxy.env.Now()}
	if proxy.listingFetches[id].isUsableFor(class) {
		read.OmitsListing, read.BringsNeighbors = true, false
	} else if fragment.IsDirectory(id) {
		proxy.listingFetches[id] = started
	}
	subject := getFetchSubject(id, read)
	if !read.NeedsLease { // That one waits for mutations, so no other read may join it.
		proxy.subjectFetches[subject], proxy.fetches[id] = started, started
	}
	proxy.scheduler.Go(func() {
		started.reply = proxy.readOwner(id, read, started)
		started.finished.Notify()
		proxy.subjectFetches.Remove(subject, started)
		proxy.listingFetches.Remove(id, started)
		proxy.fetches.Remove(id, started)
		proxy.changed.Notify(id)
	})
	return started
}

func (proxy *siteCache) readOwner(id uint64, read *pb.Read, started *fetch) *pb.Reply {
	proxy.restoreForRead(id, read)
	for {
		reply, site := proxy.locator.callOwner(&pb.Message{Class: started.class, Fragment: id, Body: &pb.Message_Read{Read: read}})
		if reply.Code != pb.Code_CODE_OK {
			return &pb.Reply{Code: reply.Code, Errno: reply.Errno, Detail: reply.Detail}
		}
		proxy.acceptReply(site, reply)
		proxy.fetchTable.Unleased.RecordGrant(reply.Grants[0], proxy.env.Now())
		if grant := reply.Grants[0]; proxy.cache.Complete(grant, read) {
			grant.Serial, grant.PathSerial, grant.NameSerial = 0, 0, 0
			return &pb.Reply{Grants: []*pb.Grant{grant}}
		}
		read = read.CloneVT()
		read.KnownDataVersion = 0
	}
}
