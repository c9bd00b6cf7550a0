package shard

import (
	"cmp"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/lease"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/state"
)

const (
	// A lookup brings the whole directory up to this many entries. A peer shard gets more, because
	// each further miss costs it a WAN round trip.
	maxMountListing = 2048
	maxPeerListing  = 1 << 17
	// maxExtraBytes bounds Read.extra_bytes.
	maxExtraBytes = 8 << 20
	// listingStarvationDelay is how long a listing waits for intents before it refuses new ones.
	listingStarvationDelay = 50 * time.Millisecond
)

// getReader returns the mount on whose behalf request reads or mutates.
func getReader(request *pb.Message) uint64 {
	return cmp.Or(request.From.Mount, request.GetRead().GetMount(), request.GetMutation().GetMount())
}

func (leader *Leader) serveOwnedRead(request *pb.Message) *pb.Reply {
	id, read, mount, holder := request.Fragment, request.GetRead(), getReader(request), getHolder(request.From)
	leader.enrollHolder(holder)
	inode, intents, failure := leader.waitUntilReadable(request)
	if failure != nil {
		return failure
	}
	leader.noticeRead(inode, mount)
	session := leader.getSession(holder)
	grant := &pb.Grant{Inode: inode, OwnerSite: leader.config.Site}
	if state.FindLeaseConflict(intents) == nil {
		leader.stampGrant(grant, session, mount)
	}
	isKnown := read.KnownDataVersion == inode.DataVersion
	var entries []*pb.Entry
	switch {
	case !fragment.IsDirectory(id):
		if read.Content && !isKnown {
			grant.InlineContent = leader.getOwnedContent(inode)
		}
	case !isKnown && (read.List || grant.Stamp != 0 && inode.EntryCount <= getMaxListing(holder)):
		entries = leader.view.ListEntries(id)
		grant.Entries, grant.HasAllEntries = entries, true
	case len(read.Name) > 0:
		grant.Entries = []*pb.Entry{leader.view.GetEntry(id, read.Name)}
	}
	reply := &pb.Reply{Grants: []*pb.Grant{grant}}
	if holder.Mount == 0 {
		reply.Pointer = &pb.Pointer{Fragment: id, Site: leader.config.Site, Epoch: inode.Epoch, SourceSite: inode.LastMove.GetSourceSite()}
	}
	leader.addExtras(reply, request, session, entries)
	if holder.Mount == 0 && read.PushBytes > 0 {
		leader.startPush(grant, read, holder.Site)
	}
	return leader.attachSession(reply, session, request)
}

func getMaxListing(holder lease.Holder) uint64 {
	if holder.Mount == 0 {
		return maxPeerListing
	}
	return maxMountListing
}

func (leader *Leader) getOwnedContent(inode *pb.Inode) []byte {
	if inode.InlineLength == 0 {
		return []byte{}
	}
	return leader.view.GetContent(inode.Id)
}

// stampGrant makes grant a lease of session if that is possible now.
func (leader *Leader) stampGrant(grant *pb.Grant, session *lease.Session, mount uint64) {
	if grant.Stamp = 0; session != nil && leader.isGrantable(grant.Inode, mount) {
		grant.Stamp = leader.table.Grant(session, grant.Inode.Id, grant.OwnerSite)
	}
}

// waitUntilReadable returns the owned fragment once its stored state is current for the read: no
// other mount may have buffered changes, and no intent may have been committed elsewhere.
func (leader *Leader) waitUntilReadable(request *pb.Message) (inode *pb.Inode, intents []*pb.Intent, failure *pb.Reply) {
	id, read, startedAt := request.Fragment, request.GetRead(), leader.env.Now()
	if fragment.IsDirectory(id) && len(read.Name) == 0 && !read.List {
		leader.waitForEntryIntents(id)
	}
	for isDraining := false; ; {
		leader.waitForLeaderLease()
		inode, intents = leader.view.GetInode(id), leader.view.GetIntents(id)
		intent := state.FindReadConflict(intents, read)
		switch {
		case intent != nil:
			if read.List && !isDraining && leader.env.Now().Sub(startedAt) > listingStarvationDelay {
				isDraining = true
				defer leader.draining.mark(id)()
			}
			if failure := leader.waitForIntent(id, intent); failure != nil {
				return nil, nil, failure
			}
		case inode == nil:
			return nil, nil, makeCode(pb.Code_CODE_NOT_OWNER)
		case leader.orphans.purging[id] > 0:
			leader.waitForChange(id, livenessPollInterval)
		case inode.Writer == nil || inode.Writer.Mount == getReader(request):
			return inode, intents, nil
		case request.Class >= pb.Class_CLASS_PREFETCH:
			return nil, nil, makeErrno(syscall.EBUSY) // A guess must not interrupt a writer.
		default:
			leader.recallWriter(id, inode.Writer)
		}
	}
}

// addExtras adds the optional grants of a read. entries is the listing that the reply carries, or nil.
func (leader *Leader) addExtras(reply *pb.Reply, request *pb.Message, session *lease.Session, entries []*pb.Entry) {
	read, mount := request.GetRead(), getReader(request)
	if request.From.Site != leader.config.Site {
		_, reply.OutboxEnd = leader.view.GetOutboxRange(request.From.Site)
	}
	budget := int(min(read.ExtraBytes, maxExtraBytes))
	addExtra := func(id uint64) {
		if fragment.IsDirectory(id) || fragment.GetShard(id) != leader.config.Shard || id == request.Fragment {
			return
		}
		grant := leader.loadExtra(id, session.Holder, min(budget, int(cmp.Or(read.MaxExtraContent, fragment.MaxInlineLength))))
		if grant == nil || grant.Inode.Writer != nil {
			return
		}
		if leader.stampGrant(grant, session, mount); grant.Stamp != 0 {
			leader.noticeRead(grant.Inode, mount)
			reply.Grants = append(reply.Grants, grant)
			budget -= grant.SizeVT()
		}
	}
	if session == nil || leader.isShared(request.Fragment) {
		return
	}
	for index := 0; index < len(read.Extras) && budget > 0; index++ {
		addExtra(read.Extras[index])
	}
	for index := 0; len(read.Extras) == 0 && index < len(entries) && budget > 0; index++ {
		// The holder of a lease has the file, or asks for it by name.
		if child := entries[index].Child; session.GetStamp(child) == 0 {
			addExtra(child)
		}
	}
}

// loadExtra returns the current state of a file that is owned or, for a mount, cached. It includes
// the inline content if that is at most maxContent bytes.
func (leader *Leader) loadExtra(file uint64, holder lease.Holder, maxContent int) *pb.Grant {
	if inode, ownerSite, horizon := leader.cache.GetInode(file, leader.env.Now()); horizon != 0 && holder.Mount != 0 {
		grant := &pb.Grant{Inode: inode, OwnerSite: ownerSite}
		if int(inode.InlineLength) <= maxContent {
			grant.InlineContent, _ = leader.cache.GetContent(file, inode.DataVersion)
		}
		return grant
	}
	inode := leader.view.GetInode(file)
	if inode == nil || len(leader.view.GetIntents(file)) > 0 {
		return nil
	}
	grant := &pb.Grant{Inode: inode, OwnerSite: leader.config.Site}
	if int(inode.InlineLength) <= maxContent {
		grant.InlineContent = leader.getOwnedContent(inode)
	}
	return grant
}
