package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxGrantedBytes bounds the entries and the content of one Load, besides its first listing.
	maxGrantedBytes = 8 << 20
	// fileBatchLength is the number of a directory's files that are read together, and bounds those read in vain.
	fileBatchLength    = 64
	expectedEntryBytes = 48
)

// prefetchServer builds the grants that no read has asked for by name: those of a Load, and pushed directories.
type prefetchServer struct {
	*termContext
	table   *lease.Table
	cache   *lease.Cache
	peers   *peerSet
	sharing *mutatorTracker
	grantor *grantor
	orphans *orphanTracker

	delayedPushLocks task.MutexMap[pushKey]
}

func newPrefetchServer(
	term *termContext, table *lease.Table, cache *lease.Cache, peers *peerSet, sharing *mutatorTracker, grantor *grantor,
	orphans *orphanTracker,
) *prefetchServer {
	return &prefetchServer{termContext: term, table: table, cache: cache, peers: peers, sharing: sharing, grantor: grantor, orphans: orphans}
}

// addGrants adds to reply a lease of session, which may be nil, on each fragment of load that is available now. It never waits.
func (server *prefetchServer) addGrants(reply *pb.Reply, session *lease.Session, load *pb.Load) {
	if session == nil {
		return
	}
	budget := maxGrantedBytes
	for _, grant := range server.buildGrants(load, session, &budget) {
		if reply.Grants = append(reply.Grants, grant); budget > 0 {
			budget -= server.addListedFiles(reply, session, grant.Entries, load.MaxContent, min(int(load.ListedFileBytes), budget))
		}
	}
	server.setOutboxEnd(reply, session)
}

func (server *prefetchServer) setOutboxEnd(reply *pb.Reply, session *lease.Session) {
	if session != nil && session.Holder.Site != server.config.Site {
		_, reply.OutboxEnd = server.view.GetOutboxRange(session.Holder.Site)
	}
}

// addListedFiles adds about maxBytes of leases on those of entries that are files of this shard, and returns their size.
// The holder of a lease has the file, or asks for it by name.
func (server *prefetchServer) addListedFiles(reply *pb.Reply, session *lease.Session, entries []*pb.Entry, maxContent uint32, maxBytes int) int {
	budget := maxBytes
	for batch := range slices.Chunk(entries, fileBatchLength) {
		if session == nil || budget <= 0 {
			break
		}
		load := &pb.Load{MaxContent: maxContent}
		for _, entry := range batch {
			if entry.Child != 0 && !fragment.IsDirectory(entry.Child) && session.GetSerial(entry.Child) == 0 && !slices.Contains(load.Fragments, entry.Child) {
				load.Fragments = append(load.Fragments, entry.Child)
			}
		}
		reply.Grants = append(reply.Grants, server.buildGrants(load, session, &budget)...)
	}
	return maxBytes - budget
}

// buildGrants returns the leases of addGrants without the listed files. Entries and content are included
// while they fit into budget, which it reduces by the size of the result.
func (server *prefetchServer) buildGrants(load *pb.Load, session *lease.Session, budget *int) (grants []*pb.Grant) {
	var stored []*pb.Grant
	var storedFiles []uint64
	for index, grant := range server.loadInodes(load.GetFragments(), session.Holder) {
		if grant == nil || grant.Inode.Writer != nil {
			continue
		}
		inode := grant.Inode
		if server.grantor.leaseGrant(grant, session, session.Holder.Mount); grant.Serial == 0 {
			continue
		}
		server.orphans.recordRead(inode, session.Holder.Mount)
		grants = append(grants, grant)
		*budget -= grant.SizeVT()
		isKnown := len(load.KnownDataVersions) > 0 && load.KnownDataVersions[index] == inode.DataVersion
		if length := getDataLength(inode); isKnown || !lease.IncludesData(load, inode) || length > max(*budget, 0) && len(grants) > 1 {
			continue
		}
		*budget -= getDataLength(inode)
		switch isOwned := grant.OwnerSite == server.config.Site; {
		case fragment.IsDirectory(inode.Id) && isOwned:
			grant.Entries, grant.HasAllEntries = server.view.ListEntries(inode.Id), true
		case fragment.IsDirectory(inode.Id):
			entries, expiry := server.cache.ListEntries(inode.Id, server.env.Now())
			grant.Entries, grant.HasAllEntries = entries, expiry != 0
		case inode.InlineLength == 0:
			grant.InlineContent = []byte{}
		case isOwned:
			stored, storedFiles = append(stored, grant), append(storedFiles, inode.Id)
		default:
			grant.InlineContent, _ = server.cache.GetContent(inode.Id, inode.DataVersion)
		}
	}
	for index, content := range server.view.GetContents(storedFiles) {
		stored[index].InlineContent = content
	}
	return grants
}

// loadInodes returns a grant without data for each of ids that is owned or, for a mount, cached. The others,
// and those with an intent or with very many slices, have nil.
func (server *prefetchServer) loadInodes(ids []uint64, holder lease.Holder) []*pb.Grant {
	grants, now := make([]*pb.Grant, len(ids)), server.env.Now()
	var uncachedIndices []int
	var uncached []uint64
	for index, id := range ids {
		if inode, ownerSite, expiry := server.cache.GetInode(id, now); expiry != 0 && holder.Mount != 0 {
			grants[index] = &pb.Grant{Inode: inode, OwnerSite: ownerSite}
		} else if server.isValidID(id) {
			uncachedIndices, uncached = append(uncachedIndices, index), append(uncached, id)
		}
	}
	haveIntents := server.view.HaveIntents(uncached)
	for index, inode := range server.view.GetHeaders(uncached) {
		if inode != nil && !haveIntents[index] && !server.orphans.isPurging(inode.Id) && inode.OmittedSliceCount <= maxUnrequestedSliceCount {
			grants[uncachedIndices[index]] = &pb.Grant{Inode: server.view.AddSlices(inode), OwnerSite: server.config.Site}
		}
	}
	return grants
}
