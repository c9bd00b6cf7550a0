package shard

import (
	"cmp"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// listingStarvationDelay is how long a listing waits for intents before it refuses new ones.
	listingStarvationDelay = 50 * time.Millisecond
	// maxUnrequestedSliceCount, about 1 MB, bounds the slices of a grant that a stat or a guess causes.
	maxUnrequestedSliceCount = 1 << 14
)

// getReader returns the mount on whose behalf request reads or mutates.
func getReader(request *pb.Message) uint64 {
	return cmp.Or(request.From.Mount, request.GetRead().GetMount(), request.GetMutation().GetMount())
}

// readServer answers the reads of owned fragments, and loads.
type readServer struct {
	*termContext
	lister    *lister
	peers     *peerSet
	locator   *locator
	resolver  *intentResolver
	registry  *holderRegistry
	writers   *writerQueue
	grantor   *grantor
	fencer    *fencer
	orphans   *orphanTracker
	prefetch  *prefetchServer
	siteCache *siteCache
}

func newReadServer(
	term *termContext, lister *lister, peers *peerSet, locator *locator, resolver *intentResolver, registry *holderRegistry,
	writers *writerQueue, grantor *grantor, fencer *fencer, orphans *orphanTracker, prefetch *prefetchServer,
	siteCache *siteCache,
) *readServer {
	return &readServer{
		termContext: term, lister: lister, peers: peers, locator: locator, resolver: resolver, registry: registry, writers: writers, grantor: grantor,
		fencer: fencer, orphans: orphans, prefetch: prefetch, siteCache: siteCache,
	}
}

func (server *readServer) serveOwnedRead(request *pb.Message) *pb.Reply {
	id, read, mount, holder := request.Fragment, request.GetRead(), getReader(request), getHolder(request.From)
	server.registry.enrollReader(request)
	if read.NeedsLease {
		defer server.writers.demandLease(id, read)()
	}
	server.pauseWriters(request)
	inode, intents, failure := server.waitUntilReadable(request)
	for failure == nil && !server.lister.isListable(inode) && bringsListing(request, inode, server.mayLease(request, inode, intents)) {
		defer server.lister.scanDirectory(inode)()
		inode, intents, failure = server.waitUntilReadable(request)
	}
	if failure != nil {
		return failure
	}
	server.orphans.recordRead(inode, mount)
	session := server.registry.getSession(holder)
	grant := &pb.Grant{Inode: inode, OwnerSite: server.config.Site}
	grant.IsPathOnly = inode.Writer != nil && inode.Writer.Mount != mount && len(read.Name) == 0
	isEarly := server.grantor.isEarlyRefresh(request)
	if server.mayLease(request, inode, intents) {
		server.grantor.leaseGrant(grant, session, mount)
	}
	if !server.crossesKeptLease(request) {
		server.grantor.leaseParts(grant, session, read, intents)
	}
	switch {
	case !fragment.IsDirectory(id):
		if read.Content && read.KnownDataVersion != inode.DataVersion {
			grant.InlineContent = server.getOwnedContent(inode)
		}
	case bringsListing(request, inode, grant.Serial != 0):
		grant.Entries, grant.HasAllEntries = server.lister.listEntries(inode), true
	case len(read.Name) > 0:
		grant.Entries = []*pb.Entry{server.view.GetEntry(id, read.Name)}
	}
	reply := &pb.Reply{Grants: []*pb.Grant{grant}}
	if holder.Mount == 0 {
		reply.Pointer = &pb.Pointer{Fragment: id, Site: server.config.Site, Epoch: inode.Epoch, SourceSite: inode.LastMove.GetSourceSite()}
	}
	if holder.Mount == 0 {
		server.prefetch.addNeighbors(reply, read, session, holder.Site)
		server.addListedDirectory(reply, request, session)
	}
	if peer := server.peers.getPeer(holder.Site); peer != nil && grant.Serial == 0 && !isEarly && fragment.IsDirectory(id) && request.Class < pb.Class_CLASS_PREFETCH {
		server.prefetch.startDelayedPush(id, peer)
	}
	return server.grantor.attachSession(reply, session, request)
}

// mayLease reports whether the reply to request may have a lease on inode.
func (server *readServer) mayLease(request *pb.Message, inode *pb.Inode, intents []*pb.Intent) bool {
	return inode.OmittedSliceCount == 0 && state.FindLeaseConflict(intents) == nil &&
		!server.grantor.isEarlyRefresh(request) && !server.crossesKeptLease(request) && server.grantor.isGrantable(inode, getHolder(request.From), getReader(request))
}

// crossesKeptLease reports whether request is a peer's lookup that has crossed the reply to a mutation of another of its mounts.
// That reply returns the peer's lease to use, so the create that follows the lookup can leave before this answer arrives. It would then
// have to recall any lease in the answer, on the directory or on the name.
func (server *readServer) crossesKeptLease(request *pb.Message) bool {
	peer, session := server.peers.getPeer(request.From.Site), server.registry.getSession(getHolder(request.From))
	isLeased := peer != nil && session != nil && session.GetSerial(request.Fragment) != 0
	return isLeased && len(request.GetRead().Name) > 0 && server.grantor.sharing.hasNewMutator(request.Fragment, getReader(request), peer.roundTripTime)
}

// bringsListing reports whether the reply to request has all entries of directory.
func bringsListing(request *pb.Message, directory *pb.Inode, isLeased bool) bool {
	read := request.GetRead()
	return read.KnownDataVersion != directory.DataVersion && (read.List || isLeased && directory.EntryCount <= getMaxListing(request))
}

func getMaxListing(request *pb.Message) uint64 {
	switch {
	case request.GetRead().OmitsListing:
		return 0
	case request.From.Mount == 0:
		return lease.MaxPeerListing
	}
	return lease.MaxMountListing
}

func (server *readServer) getOwnedContent(inode *pb.Inode) []byte {
	if inode.InlineLength == 0 {
		return []byte{}
	}
	return server.view.GetContent(inode.Id)
}

// waitUntilReadable returns the owned fragment once its stored state is current for the read: no
// other mount may have buffered changes that affect it, and no intent may have been committed elsewhere.
func (server *readServer) waitUntilReadable(request *pb.Message) (inode *pb.Inode, intents []*pb.Intent, failure *pb.Reply) {
	id, read, startedAt := request.Fragment, request.GetRead(), server.env.Now()
	if fragment.IsDirectory(id) && len(read.Name) == 0 && !read.List {
		server.resolver.waitForEntryIntents(id)
	}
	for isDraining := false; ; {
		server.waitForLeaderLease()
		inode, intents = server.view.GetHeader(id), server.view.GetIntents(id)
		intent := state.FindReadConflict(intents, read)
		switch {
		case intent != nil:
			if read.List && !isDraining && server.env.Now().Sub(startedAt) > listingStarvationDelay {
				isDraining = true
				defer server.resolver.markDraining(id)()
			}
			if failure := server.resolver.waitForIntent(id, intent); failure != nil {
				return nil, nil, failure
			}
		case inode == nil:
			return nil, nil, makeCode(pb.Code_CODE_NOT_OWNER)
		case server.orphans.isPurging(id), read.NeedsLease && server.grantor.isFrozen(id):
			server.waitForChange(id, livenessPollInterval)
		case inode.Writer == nil && read.MayOmitSlices && inode.OmittedSliceCount > maxUnrequestedSliceCount:
			return inode, intents, nil
		case inode.Writer == nil || inode.Writer.Mount == getReader(request):
			delay := server.nextSliceLoad.Sub(server.env.Now())
			if inode.OmittedSliceCount <= maxUnrequestedSliceCount || delay <= 0 {
				return server.addReplySlices(inode), intents, nil
			}
			server.scheduler.Sleep(delay)
		case read.RequestsRelease:
			if server.fencer.requestRelease(id, inode.Writer); server.fencer.isWatchNeeded(getReleaseKey(id, inode.Writer)) {
				return nil, nil, makeErrno(syscall.EBUSY)
			}
		case request.Class >= pb.Class_CLASS_PREFETCH:
			return nil, nil, makeErrno(syscall.EBUSY) // A prefetch must not interrupt a writer.
		case server.isIndependentOfCreates(id, read):
			server.fencer.startOptionalWatch(getReleaseKey(id, inode.Writer)) // Later walks can then have a lease.
			return inode, intents, nil
		default:
			if failure := server.fencer.recallWriter(id, inode.Writer); failure != nil {
				return nil, nil, failure
			}
		}
	}
}

// isIndependentOfCreates reports whether read is a path walk whose answer no buffered create in the fragment id can change.
// It does not wait for the directory's writer, so a path costs no timeout for each directory of a dead mount.
func (server *readServer) isIndependentOfCreates(id uint64, read *pb.Read) bool {
	return fragment.IsDirectory(id) && read.IsWalk && !read.List && (len(read.Name) == 0 || server.view.GetEntry(id, read.Name).Child != 0)
}

// serveLoad grants what is available. Failures are left to the read that needs the data.
func (server *readServer) serveLoad(request *pb.Message, load *pb.Load) *pb.Reply {
	if len(load.GetFragments()) > lease.MaxLoadCount || len(load.GetKnownDataVersions()) != 0 && len(load.KnownDataVersions) != len(load.Fragments) {
		return makeErrno(syscall.EINVAL)
	}
	reply, holder := new(pb.Reply), getHolder(request.From)
	switch isLocal := request.From.Site == server.config.Site; {
	case !isLocal || load.GetAvoidsWan():
	case load.GetPushedBytes() > 0:
		reply.WanBytes = uint64(server.siteCache.loadOrReceivePushes(load, request.Class))
	default:
		reply.WanBytes = uint64(server.siteCache.loadFromOwners(load, request.Class, maxRestoredBytes, false))
	}
	if load.GetIsForSite() {
		return reply
	}
	server.registry.enrollReader(request)
	server.waitForLeaderLease()
	session := server.registry.getSession(holder)
	if server.prefetch.addGrants(reply, session, load); holder.Mount != 0 {
		for _, peer := range server.peers.all {
			server.peers.addLinkEstimate(reply, peer.site)
		}
	} else {
		server.prefetch.pushBelowGrants(reply.Grants, request.From.Site, int(load.GetPushedBytes()))
		for _, id := range server.view.ListUnowned(slices.DeleteFunc(slices.Clone(load.Fragments), func(id uint64) bool { return !server.isValidID(id) })) {
			reply.Moves = append(reply.Moves, server.locator.locateFragment(id))
		}
	}
	return server.grantor.attachSession(reply, session, request)
}
