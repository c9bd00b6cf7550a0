package shard

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/lease"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

const (
	// maxExtraBytes bounds Read.extra_bytes.
	maxExtraBytes = 8 << 20
	// extraBatchLength is the number of files that are loaded together, and bounds those loaded in vain.
	extraBatchLength = 64
)

// addExtras adds the optional grants of a read. entries is the listing that the reply carries, or nil.
func (leader *Leader) addExtras(reply *pb.Reply, request *pb.Message, session *lease.Session, entries []*pb.Entry) {
	read, mount := request.GetRead(), getReader(request)
	if request.From.Site != leader.config.Site {
		_, reply.OutboxEnd = leader.view.GetOutboxRange(request.From.Site)
	}
	budget, maxContent := int(min(read.ExtraBytes, maxExtraBytes)), int(cmp.Or(read.MaxExtraContent, fragment.MaxInlineLength))
	if named := reply.Grants[0].Entries; request.From.Mount == 0 && entries == nil && len(named) == 1 && named[0].Child != 0 {
		// A lookup reads the file next, which would cost the peer another round trip.
		entries, budget = named, fragment.MaxInlineLength
	} else if leader.isShared(request.Fragment) {
		return
	}
	if session == nil || budget == 0 {
		return
	}
	for files := range slices.Chunk(leader.listExtraFiles(request, session, entries), extraBatchLength) {
		for _, grant := range leader.loadExtras(files, session.Holder, maxContent, budget) {
			if leader.stampGrant(grant, session, mount); grant.Stamp == 0 {
				continue
			}
			leader.noticeRead(grant.Inode, mount)
			reply.Grants = append(reply.Grants, grant)
			if budget -= grant.SizeVT(); budget <= 0 {
				return
			}
		}
	}
}

// listExtraFiles returns the files of this shard that a read names or, if it names none, that entries has.
func (leader *Leader) listExtraFiles(request *pb.Message, session *lease.Session, entries []*pb.Entry) []uint64 {
	files := slices.Clone(request.GetRead().Extras)
	if len(files) == 0 {
		for _, entry := range entries {
			// The holder of a lease has the file, or asks for it by name.
			if session.GetStamp(entry.Child) == 0 {
				files = append(files, entry.Child)
			}
		}
	}
	return slices.DeleteFunc(files, func(id uint64) bool {
		return fragment.IsDirectory(id) || fragment.GetShard(id) != leader.config.Shard || id == request.Fragment
	})
}

// loadExtras returns the current state of those files that have no writer and are owned or, for a mount,
// cached. It includes each inline content of at most maxContent bytes, up to a sum of budget bytes.
func (leader *Leader) loadExtras(files []uint64, holder lease.Holder, maxContent, budget int) []*pb.Grant {
	grants := slices.DeleteFunc(leader.loadInodes(files, holder), func(grant *pb.Grant) bool { return grant == nil || grant.Inode.Writer != nil })
	var stored []*pb.Grant
	var storedFiles []uint64
	for _, grant := range grants {
		inode, length := grant.Inode, int(grant.Inode.InlineLength)
		switch {
		case length > min(maxContent, budget):
			continue
		case grant.OwnerSite != leader.config.Site:
			grant.InlineContent, _ = leader.cache.GetContent(inode.Id, inode.DataVersion)
		case length == 0:
			grant.InlineContent = []byte{}
		default:
			stored, storedFiles = append(stored, grant), append(storedFiles, inode.Id)
		}
		budget -= length
	}
	for index, content := range leader.view.GetContents(storedFiles) {
		stored[index].InlineContent = content
	}
	return grants
}

// loadInodes returns a grant without content for each of files, or nil if it has an intent or is not here.
func (leader *Leader) loadInodes(files []uint64, holder lease.Holder) []*pb.Grant {
	grants, now := make([]*pb.Grant, len(files)), leader.env.Now()
	var uncachedIndices []int
	var uncached []uint64
	for index, file := range files {
		if inode, ownerSite, horizon := leader.cache.GetInode(file, now); horizon != 0 && holder.Mount != 0 {
			grants[index] = &pb.Grant{Inode: inode, OwnerSite: ownerSite}
		} else {
			uncachedIndices, uncached = append(uncachedIndices, index), append(uncached, file)
		}
	}
	haveIntents := leader.view.HaveIntents(uncached)
	for index, inode := range leader.view.GetInodes(uncached) {
		if inode != nil && !haveIntents[index] {
			grants[uncachedIndices[index]] = &pb.Grant{Inode: inode, OwnerSite: leader.config.Site}
		}
	}
	return grants
}
