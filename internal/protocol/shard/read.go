package shard

import (
	"cmp"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// A lookup brings the whole directory up to this many entries. A peer shard gets more, because
	// each further miss costs it a WAN round trip.
	maxMountListing = 2048
	maxPeerListing  = 1 << 17
	// listingStarvationDelay is how long a listing waits for intents before it refuses new ones.
	listingStarvationDelay = 50 * time.Millisecond
)

// getReader returns the mount on whose behalf request reads or mutates.
func getReader(request *pb.Message) uint64 {
	return cmp.Or(request.From.Mount, request.GetRead().GetMount(), request.GetMutation().GetMount())
}

func (leader *Leader) serveOwnedRead(request *pb.Message) *pb.Reply {
	id, read, mount, holder := request.Fragment, request.GetRead(), getReader(request), getHolder(request.From)
	leader.enrollReader(holder)
	if read.NeedsLease {
		defer leader.demandLease(id)()
	}
	inode, intents, failure := leader.waitUntilReadable(request)
	if failure != nil {
		return failure
	}
	leader.recordRead(inode, mount)
	session := leader.getSession(holder)
	grant := &pb.Grant{Inode: inode, OwnerSite: leader.config.Site}
	isEarly := leader.isEarlyRefresh(request)
	if state.FindLeaseConflict(intents) == nil && !isEarly {
		leader.leaseGrant(grant, session, mount)
	}
	leader.serialParts(grant, session, read.Name, intents)
	isKnown := read.KnownDataVersion == inode.DataVersion
	switch {
	case !fragment.IsDirectory(id):
		if read.Content && !isKnown {
			grant.InlineContent = leader.getOwnedContent(inode)
		}
	case !isKnown && (read.List || grant.Serial != 0 && inode.EntryCount <= getMaxListing(request)):
		grant.Entries, grant.HasAllEntries = leader.view.ListEntries(id), true
	case len(read.Name) > 0:
		grant.Entries = []*pb.Entry{leader.view.GetEntry(id, read.Name)}
	}
	reply := &pb.Reply{Grants: []*pb.Grant{grant}}
	if holder.Mount == 0 {
		reply.Pointer = &pb.Pointer{Fragment: id, Site: leader.config.Site, Epoch: inode.Epoch, SourceSite: inode.LastMove.GetSourceSite()}
	}
	if holder.Mount == 0 {
		leader.addNeighbors(reply, read, session, holder.Site)
	}
	if peer := leader.getPeer(holder.Site); peer != nil && grant.Serial == 0 && !isEarly && fragment.IsDirectory(id) && request.Class < pb.Class_CLASS_PREFETCH {
		leader.startExclusive(lockKey{lockDelayedPush, id, uint64(holder.Site)}, func() { leader.pushAfterMutations(id, peer) })
	}
	return leader.attachSession(reply, session, request)
}

func getMaxListing(request *pb.Message) uint64 {
	switch {
	case request.GetRead().OmitsListing:
		return 0
	case request.From.Mount == 0:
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

// leaseGrant makes grant a lease of session if that is possible now.
func (leader *Leader) leaseGrant(grant *pb.Grant, session *lease.Session, mount uint64) {
	if grant.Serial = 0; session != nil && leader.isGrantable(grant.Inode, mount) {
		grant.Serial = leader.table.Grant(session, grant.Inode.Id, grant.OwnerSite)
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
		inode, intents = leader.view.GetHeader(id), leader.view.GetIntents(id)
		intent := state.FindReadConflict(intents, read)
		switch {
		case intent != nil:
			if read.List && !isDraining && leader.env.Now().Sub(startedAt) > listingStarvationDelay {
				isDraining = true
				defer leader.draining.markFragment(id)()
			}
			if failure := leader.waitForIntent(id, intent); failure != nil {
				return nil, nil, failure
			}
		case inode == nil:
			return nil, nil, makeCode(pb.Code_CODE_NOT_OWNER)
		case leader.orphans.purging[id] > 0, read.NeedsLease && leader.frozen[id] > 0:
			leader.waitForChange(id, livenessPollInterval)
		case inode.Writer == nil || inode.Writer.Mount == getReader(request):
			return leader.view.AddSlices(inode), intents, nil
		case request.Class >= pb.Class_CLASS_PREFETCH:
			return nil, nil, makeErrno(syscall.EBUSY) // A guess must not interrupt a writer.
		default:
			leader.recallWriter(id, inode.Writer)
		}
	}
}
