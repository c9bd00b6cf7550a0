package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxGrantedBytes bounds the entries and the content of one Load, besides its first listing.
	maxGrantedBytes = 8 << 20
	// fileBatchLength is the number of a directory's files that are read together, and bounds those read in vain.
	fileBatchLength    = 64
	expectedEntryBytes = 48
)

// addGrants adds to reply a lease of session, which may be nil, on each fragment of load that is available now. It never waits.
func (leader *Leader) addGrants(reply *pb.Reply, session *lease.Session, load *pb.Load) {
	if session == nil {
		return
	}
	budget := maxGrantedBytes
	for _, grant := range leader.buildGrants(load, session, &budget) {
		if reply.Grants = append(reply.Grants, grant); budget > 0 {
			budget -= leader.addListedFiles(reply, session, grant.Entries, load.MaxContent, min(int(load.ListedFileBytes), budget))
		}
	}
	leader.setOutboxEnd(reply, session)
}

func (leader *Leader) setOutboxEnd(reply *pb.Reply, session *lease.Session) {
	if session != nil && session.Holder.Site != leader.config.Site {
		_, reply.OutboxEnd = leader.view.GetOutboxRange(session.Holder.Site)
	}
}

// addListedFiles adds about maxBytes of leases on those of entries that are files of this shard, and returns their size.
// The holder of a lease has the file, or asks for it by name.
func (leader *Leader) addListedFiles(reply *pb.Reply, session *lease.Session, entries []*pb.Entry, maxContent uint32, maxBytes int) int {
	budget := maxBytes
	for batch := range slices.Chunk(entries, fileBatchLength) {
		if session == nil || budget <= 0 {
			break
		}
		load := &pb.Load{MaxContent: maxContent}
		for _, entry := range batch {
			if entry.Child != 0 && !fragment.IsDirectory(entry.Child) && session.GetSerial(entry.Child) == 0 {
				load.Fragments = append(load.Fragments, entry.Child)
			}
		}
		reply.Grants = append(reply.Grants, leader.buildGrants(load, session, &budget)...)
	}
	return maxBytes - budget
}

// buildGrants returns the leases of addGrants without the listed files. Entries and content are included
// while they fit into budget, which it reduces by the size of the result.
func (leader *Leader) buildGrants(load *pb.Load, session *lease.Session, budget *int) (grants []*pb.Grant) {
	var stored []*pb.Grant
	var storedFiles []uint64
	for index, grant := range leader.loadInodes(load.GetFragments(), session.Holder) {
		if grant == nil || grant.Inode.Writer != nil {
			continue
		}
		inode := grant.Inode
		if leader.leaseGrant(grant, session, session.Holder.Mount); grant.Serial == 0 {
			continue
		}
		leader.recordRead(inode, session.Holder.Mount)
		grants = append(grants, grant)
		*budget -= grant.SizeVT()
		isKnown := len(load.KnownDataVersions) > 0 && load.KnownDataVersions[index] == inode.DataVersion
		if length := getDataLength(inode); isKnown || !includesData(load, inode) || length > max(*budget, 0) && len(grants) > 1 {
			continue
		}
		*budget -= getDataLength(inode)
		switch isOwned := grant.OwnerSite == leader.config.Site; {
		case fragment.IsDirectory(inode.Id) && isOwned:
			grant.Entries, grant.HasAllEntries = leader.view.ListEntries(inode.Id), true
		case fragment.IsDirectory(inode.Id):
			entries, expiry := leader.cache.ListEntries(inode.Id, leader.env.Now())
			grant.Entries, grant.HasAllEntries = entries, expiry != 0
		case inode.InlineLength == 0:
			grant.InlineContent = []byte{}
		case isOwned:
			stored, storedFiles = append(stored, grant), append(storedFiles, inode.Id)
		default:
			grant.InlineContent, _ = leader.cache.GetContent(inode.Id, inode.DataVersion)
		}
	}
	for index, content := range leader.view.GetContents(storedFiles) {
		stored[index].InlineContent = content
	}
	return grants
}

// loadInodes returns a grant without data for each of ids that is owned or, for a mount, cached. The others,
// and those with an intent, have nil.
func (leader *Leader) loadInodes(ids []uint64, holder lease.Holder) []*pb.Grant {
	grants, now := make([]*pb.Grant, len(ids)), leader.env.Now()
	var uncachedIndices []int
	var uncached []uint64
	for index, id := range ids {
		if inode, ownerSite, expiry := leader.cache.GetInode(id, now); expiry != 0 && holder.Mount != 0 {
			grants[index] = &pb.Grant{Inode: inode, OwnerSite: ownerSite}
		} else if leader.isValidID(id) {
			uncachedIndices, uncached = append(uncachedIndices, index), append(uncached, id)
		}
	}
	haveIntents := leader.view.HaveIntents(uncached)
	for index, inode := range leader.view.GetInodes(uncached) {
		if inode != nil && !haveIntents[index] && leader.orphans.purging[inode.Id] == 0 {
			grants[uncachedIndices[index]] = &pb.Grant{Inode: inode, OwnerSite: leader.config.Site}
		}
	}
	return grants
}
