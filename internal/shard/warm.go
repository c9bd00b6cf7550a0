package shard

import (
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

// serveWarm fills the site's lease cache. Its reply only guides the sender's prefetching, so it may
// be incomplete or outdated, and failures are left to the read that needs the data.
func (leader *Leader) serveWarm(request *pb.Message, warm *pb.Warm) *pb.Reply {
	id := request.Fragment
	if !leader.isValidID(id) || request.From.Site != leader.config.Site {
		return makeErrno(syscall.EINVAL)
	}
	reply := new(pb.Reply)
	read := &pb.Read{ExtraBytes: warm.MaxBytes, MaxExtraContent: warm.MaxContent}
	files := append([]uint64{id}, warm.Files...)
	if fragment.IsDirectory(id) {
		files = leader.warmDirectory(id, read, reply)
	} else if missing := leader.listMissing(files); len(missing) > 0 {
		read.Extras, read.Content = missing[1:], true
		if len(read.Extras) == 0 {
			read.ExtraBytes = 0
		}
		reply.Sequence = uint64(leader.runFetch(missing[0], read).byteCount)
	}
	for _, file := range files {
		leader.waitForFetch(file)
	}
	now := leader.env.Now()
	for _, file := range files {
		if grant := leader.describeCached(file, now); grant.GetInlineContent() != nil && len(grant.Inode.Slices) == 0 {
			reply.Fragments = append(reply.Fragments, file)
		} else if grant != nil {
			reply.Grants = append(reply.Grants, grant)
		}
	}
	return reply
}

// warmDirectory adds the listing of directory to reply and returns its files in this shard.
func (leader *Leader) warmDirectory(directory uint64, read *pb.Read, reply *pb.Reply) (files []uint64) {
	if inode := leader.view.GetInode(directory); inode != nil {
		if inode.EntryCount <= maxPeerListing {
			reply.Grants = []*pb.Grant{{Inode: inode, OwnerSite: leader.config.Site, Entries: leader.view.ListEntries(directory)}}
		}
		return nil
	}
	if !leader.hasListing(directory) {
		reply.Sequence = uint64(leader.runFetch(directory, read).byteCount)
	}
	grant := leader.describeCached(directory, leader.env.Now())
	if grant == nil || !leader.hasListing(directory) {
		return nil
	}
	grant.Entries, _ = leader.cache.ListEntries(directory, leader.env.Now())
	reply.Grants = []*pb.Grant{grant}
	for _, entry := range grant.Entries {
		files = append(files, entry.Child)
	}
	return slices.DeleteFunc(files, func(id uint64) bool {
		return fragment.IsDirectory(id) || fragment.GetShard(id) != leader.config.Shard || leader.fetches[id] != nil
	})
}

// hasListing reports whether the site has a lease on directory, with all entries unless there are too many.
func (leader *Leader) hasListing(directory uint64) bool {
	inode, _, horizon := leader.cache.GetInode(directory, leader.env.Now())
	return horizon != 0 && (inode.EntryCount > maxPeerListing || leader.cache.GetKnownDataVersion(directory) == inode.DataVersion)
}

// runFetch waits for the fetch of id that is in flight, or for a new one.
func (leader *Leader) runFetch(id uint64, read *pb.Read) *fetch {
	started := leader.fetches[id]
	if started == nil {
		started = leader.startFetch(id, read, 0, pb.Class_CLASS_PREFETCH)
	}
	// A push may bring a directory first.
	for started.reply == nil && (!fragment.IsDirectory(id) || !leader.hasListing(id)) {
		leader.waitForChange(id, livenessPollInterval)
		leader.scheduler.Yield()
	}
	return started
}

func (leader *Leader) waitForFetch(id uint64) {
	for inFlight := leader.fetches[id]; inFlight != nil && inFlight.reply == nil; {
		leader.waitForChange(id, livenessPollInterval)
		leader.scheduler.Yield()
	}
}

// describeCached returns the grant of a Warm reply for id, or nil if the site has no lease on it.
func (leader *Leader) describeCached(id uint64, now clock.Instant) *pb.Grant {
	inode, ownerSite, horizon := leader.cache.GetInode(id, now)
	if horizon == 0 {
		return nil
	}
	grant := &pb.Grant{Inode: inode, OwnerSite: ownerSite}
	if _, hasContent := leader.cache.GetContent(id, inode.DataVersion); hasContent || inode.InlineLength == 0 {
		grant.InlineContent = []byte{}
	}
	return grant
}
