package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/task"
)

// fetchSpacing is the least time between two concurrent fetches of one subject of an unleased directory.
const fetchSpacing = 10 * time.Millisecond

// grantOverhead bounds the encoded length of a file's grant besides its inode and content.
const grantOverhead = 32

// fetchSubject is what a read asks for.
type fetchSubject struct {
	id            uint64
	name          string
	list, content bool
}

func getFetchSubject(id uint64, read *pb.Read) fetchSubject {
	return fetchSubject{id, string(read.Name), read.List, read.Content}
}

// fetch is one read of a remote owner.
type fetch struct {
	number    uint64
	mount     uint64
	class     pb.Class
	hasExtras bool
	startedAt clock.Instant
	// byteCount is the size of the owner's reply.
	byteCount int
	// reply is nil until the read has finished.
	reply    *pb.Reply
	finished task.Signal
}

// isUsableFor reports whether the fetch exists and is urgent enough for a read of class.
func (started *fetch) isUsableFor(class pb.Class) bool {
	return started != nil && started.class <= max(class, pb.Class_CLASS_DEMAND)
}

// isWriterOnly reports whether the reply lacks what the fetch's mount has buffered under a write lease.
func (started *fetch) isWriterOnly() bool {
	grants := started.reply.GetGrants()
	return len(grants) > 0 && grants[0].Inode.Writer != nil
}

// waitForFetchSpacing lets the reads of an unleased directory that arrive close together share one fetch.
func (leader *Leader) waitForFetchSpacing(subject fetchSubject) {
	previous, now := leader.subjectFetches[subject], leader.env.Now()
	if previous != nil && now.Sub(previous.startedAt) < fetchSpacing && leader.unleased.Contains(subject.id, now) {
		leader.scheduler.Sleep(fetchSpacing - now.Sub(previous.startedAt))
	}
}

// findJoinableFetch returns the fetch that a read of subject should wait for before it starts its own, or
// nil. Without a lease, waiting only adds latency, but it bounds the listings on the link.
func (leader *Leader) findJoinableFetch(subject fetchSubject) *fetch {
	switch {
	case !leader.unleased.Contains(subject.id, leader.env.Now()):
		return leader.fetches[subject.id]
	case subject.list:
		return leader.subjectFetches[subject]
	default:
		return nil
	}
}

// listMissing returns the files that are neither here, with their content, nor on their way.
func (leader *Leader) listMissing(files []uint64) []uint64 {
	now := leader.env.Now()
	return leader.view.ListUnowned(slices.DeleteFunc(slices.Clone(files), func(id uint64) bool {
		return leader.fetches[id] != nil || fragment.GetShard(id) != leader.config.Shard || leader.describeCached(id, now).GetInlineContent() != nil
	}))
}

// trimExtras removes the extras whose content is known to exceed budget. They would count as on
// their way, so a Warm request would skip them, and their reads would need another round trip.
func (leader *Leader) trimExtras(read *pb.Read, budget int) {
	now := leader.env.Now()
	read.Extras = slices.DeleteFunc(read.Extras, func(id uint64) bool {
		inode, _, horizon := leader.cache.GetInode(id, now)
		if horizon == 0 || inode.InlineLength > cmp.Or(read.MaxExtraContent, fragment.MaxInlineLength) {
			return false
		}
		budget -= grantOverhead + inode.SizeVT() + int(inode.InlineLength)
		return budget < 0
	})
}

// startFetch sends a read of mount to the owner. The reply that it stores has no lease, and answers
// only reads of the same subject that began earlier.
func (leader *Leader) startFetch(id uint64, original *pb.Read, mount uint64, class pb.Class) *fetch {
	read := &pb.Read{
		Name: original.Name, List: original.List, Content: original.Content, Mount: mount, MaxExtraContent: original.MaxExtraContent,
		KnownDataVersion: leader.cache.GetKnownDataVersion(id), Extras: leader.listMissing(original.Extras), NeedsLease: original.NeedsLease,
	}
	read.IsWalk = original.IsWalk && mount == 0
	extraBytes := max(original.ExtraBytes, original.SiteExtraBytes)
	leader.trimExtras(read, int(extraBytes))
	if inFlight := leader.fetches[id]; len(read.Extras) > 0 || len(original.Extras) == 0 && (inFlight == nil || !inFlight.hasExtras) {
		read.ExtraBytes = extraBytes
	}
	if fragment.IsDirectory(id) && extraBytes > 0 && class < pb.Class_CLASS_PREFETCH {
		read.PushBytes = maxPushBytes
	}
	leader.fetchCount++
	started := &fetch{number: leader.fetchCount, mount: mount, class: max(class, pb.Class_CLASS_DEMAND), startedAt: leader.env.Now()}
	if leader.listingFetches[id].isUsableFor(class) {
		read.MaxListing, read.ExtraBytes = 1, 0 // A max_listing of 0 means the default.
	} else if fragment.IsDirectory(id) {
		leader.listingFetches[id] = started
	}
	started.hasExtras = read.ExtraBytes > 0
	subject := getFetchSubject(id, read)
	ids := append([]uint64{id}, read.Extras...)
	if !read.NeedsLease { // That one waits for mutations, so no other read may join it.
		leader.subjectFetches[subject] = started
		for _, fetched := range ids {
			leader.fetches[fetched] = started
		}
	}
	leader.scheduler.Go(func() {
		started.reply = leader.readOwner(id, read, started)
		started.finished.Notify()
		if leader.subjectFetches[subject] == started {
			delete(leader.subjectFetches, subject)
		}
		if leader.listingFetches[id] == started {
			delete(leader.listingFetches, id)
		}
		for _, fetched := range ids {
			if leader.fetches[fetched] == started {
				delete(leader.fetches, fetched)
			}
			leader.changed.Notify(fetched)
		}
	})
	return started
}

func (leader *Leader) readOwner(id uint64, read *pb.Read, started *fetch) *pb.Reply {
	for {
		reply, site := leader.callOwner(&pb.Message{Class: started.class, Fragment: id, Body: &pb.Message_Read{Read: read}})
		started.byteCount += reply.SizeVT()
		if reply.Code != pb.Code_CODE_OK {
			return &pb.Reply{Code: reply.Code, Errno: reply.Errno, Detail: reply.Detail}
		}
		leader.acceptReply(site, reply)
		leader.unleased.RecordGrant(reply.Grants[0], leader.env.Now())
		if grant := reply.Grants[0]; leader.cache.Complete(grant, read) {
			grant.Stamp, grant.PathStamp, grant.NameStamp = 0, 0, 0
			return &pb.Reply{Grants: []*pb.Grant{grant}}
		}
		read = read.CloneVT()
		read.KnownDataVersion = 0
	}
}
