package shard

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	trashExpiryInterval = 2 * time.Second
	// An orphan that outlasts maxOrphanDeletionTime is open, or waits for a silent mount or site.
	maxOrphanDeletionTime = fragment.OrphanTimeout + 2*orphanScanInterval + referenceQueryInterval
	// These bound one reply, and so the time for which other requests wait.
	maxListedTrashDirectories = 1024
	maxListedTrashBytes       = 128 << 10
	maxOldestTrashCount       = 1024
	// maxDiscardedBytes is the file data at which one command takes no further entry. It costs a row for each extent.
	maxDiscardedBytes = 16 << 30
)

// trashManager lists and discards the shard's trash, and keeps its extents. state/trash.go has the invariants.
type trashManager struct {
	*termContext
	peers    *peerSet
	rpc      *rpcClient
	resolver *intentResolver

	expiryLock task.Mutex
	// The entries up to observedNumber existed at observedAt.
	observedNumber uint64
	observedAt     clock.Instant

	// candidates is nil unless a node has lacked space within candidateIndexLifetime. candidateLock excludes a discard from its extension.
	candidates    *candidateIndex
	candidateLock task.Mutex

	// announcedSites has a bit set of the sites that have last confirmed, in this term, an empty trash, and one of those for a nonempty one.
	announcedSites    struct{ empty, nonempty uint32 }
	announcementLocks task.MutexMap[uint32]
}

func (term *termContext) getTrashRetentionNs() int64 {
	if term.config.GetTrashRetention == nil {
		return 0
	}
	return int64(term.config.GetTrashRetention())
}

// addTrashFields gives run, which changes directory, what format 5 records of a removal, a replacement or a new name.
func (term *termContext) addTrashFields(run *execution, directory uint64, mutation *pb.Mutation) {
	isRemoval := mutation.GetRemove() != nil
	if run.origin.TrashRetentionNs == 0 || !isRemoval && mutation.GetRename() == nil && mutation.GetLink() == nil || !term.IsFormatActive(format.Version5) {
		return
	}
	if run.origin.DirectoryVersion = term.view.GetHeader(directory).GetDataVersion() + 1; isRemoval {
		run.operations[0].GetSetEntry().IsRemoval = true
	}
	for _, operation := range run.operations {
		if change := operation.GetChangeLink(); change.GetAdded().GetDirectory() == directory && !fragment.IsDirectory(operation.Fragment) {
			change.NameVersion = run.origin.DirectoryVersion
		}
	}
}

func (trash *trashManager) serveTrashRequest(message *pb.Message, request *pb.TrashRequest) *pb.Reply {
	switch request.GetKind().(type) {
	case *pb.TrashRequest_ListDirectories, *pb.TrashRequest_ListEntries, *pb.TrashRequest_ReadContent, nil:
	case *pb.TrashRequest_Announce:
		return trash.serveAnnouncement(message.From, request.GetAnnounce())
	default:
		if message.From.Mount != 0 {
			return makeErrno(syscall.EPERM)
		}
	}
	if request.GetSite() == trash.config.Site {
		return trash.serveLocalRequest(request, message.From.Site)
	}
	if message.From.Site != trash.config.Site || trash.peers.getPeer(request.GetSite()) == nil {
		return makeErrno(syscall.EINVAL)
	}
	return trash.callPeer(request)
}

func (trash *trashManager) callPeer(request *pb.TrashRequest) *pb.Reply {
	return trash.rpc.callShard(trash.getPeerAddress(request.Site), &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Trash{Trash: request}})
}

func (trash *trashManager) serveLocalRequest(request *pb.TrashRequest, senderSite uint32) *pb.Reply {
	reply := new(pb.TrashReply)
	switch kind := request.Kind.(type) {
	case *pb.TrashRequest_ListDirectories:
		if failure := trash.waitForRemovals(); failure != nil {
			return failure
		}
		reply.TimeNs = trash.env.GetWallTime()
		reply.Directories = trash.view.ListTrashDirectories(min(kind.ListDirectories, math.MaxUint64-1), maxListedTrashDirectories)
		reply.HasMore, reply.ForgottenTimeNs = len(reply.Directories) == maxListedTrashDirectories, trash.view.GetForgottenTrashTime()
	case *pb.TrashRequest_ListEntries:
		trash.listEntries(kind.ListEntries, reply)
	case *pb.TrashRequest_ReadContent:
		if trash.view.GetTrashEntry(kind.ReadContent) == nil {
			return makeErrno(syscall.ENOENT)
		}
		reply.Content = trash.view.GetTrashContent(kind.ReadContent)
	case *pb.TrashRequest_ListOldest:
		trash.listOldest(kind.ListOldest, reply)
	case *pb.TrashRequest_DiscardThrough:
		reply.Extents = trash.discardOldest(func(entry *pb.TrashEntry) bool { return entry.Key.Number <= kind.DiscardThrough })
	case *pb.TrashRequest_ListUsage:
		reply.Usage = append(trash.updateCandidates().listUsage(), trash.listForeignUsage()...)
	case *pb.TrashRequest_ListCandidates:
		switch site := kind.ListCandidates.GetSite(); {
		case site == 0:
			trash.listCandidates(kind.ListCandidates, reply)
		case site == trash.config.Site:
			trash.listForeignCandidates(kind.ListCandidates, senderSite, reply)
		case trash.peers.getPeer(site) != nil && senderSite == trash.config.Site:
			return trash.callPeer(&pb.TrashRequest{Site: site, Kind: kind})
		}
	case *pb.TrashRequest_FindExisting:
		reply.ExistingNumbers = slices.DeleteFunc(slices.Clone(kind.FindExisting.GetNumbers()), func(number uint64) bool { return trash.view.GetTrashEntry(number) == nil })
	case *pb.TrashRequest_CountContents:
		for _, extent := range kind.CountContents.GetExtents() {
			reply.ContentCounts = append(reply.ContentCounts, trash.view.CountTrashContents(extent))
		}
	case *pb.TrashRequest_Discard:
		if !trash.IsFormatActive(format.Version5) {
			return makeErrno(syscall.ENOSYS)
		}
		reply.Extents = trash.discardEntries(kind.Discard)
		trash.discardForeignEntries(request.ForeignDiscards)
	default:
		return makeErrno(syscall.ENOSYS)
	}
	return &pb.Reply{Trash: reply}
}

// waitForRemovals waits for the prepared removals of names. Their calls return at the decision, before this shard adds their entries.
func (trash *trashManager) waitForRemovals() (failure *pb.Reply) {
	isRemoval := func(operation *pb.Operation) bool {
		return operation.GetChangeLink() != nil && operation.GetChangeLink().Added == nil
	}
	for _, id := range trash.view.ListIntentFragments(0, math.MaxInt) {
		for _, intent := range trash.view.GetIntents(id) {
			if failure == nil && slices.ContainsFunc(intent.Prepare.Operations, isRemoval) {
				failure = trash.resolver.waitForIntent(id, intent)
			}
		}
	}
	return failure
}

func (trash *trashManager) listEntries(list *pb.ListTrash, reply *pb.TrashReply) {
	byteCount, now := 0, trash.env.GetWallTime()
	trash.view.ScanTrashNames(list, func(entry *pb.TrashEntry, cursor []byte) bool {
		if entry.ExpiryTimeNs > now && (!entry.IsDiscarded || list.IncludesTombstones) {
			reply.Entries = append(reply.Entries, entry)
		}
		byteCount += entry.SizeVT()
		reply.Cursor, reply.HasMore = cursor, byteCount >= maxListedTrashBytes
		return !reply.HasMore
	})
}

// listOldest serves the nodes until format 5 is active.
func (trash *trashManager) listOldest(maxBytes uint64, reply *pb.TrashReply) {
	var byteCount uint64
	for after := uint64(0); !reply.HasMore; {
		entries := trash.view.ListTrashEntries(after, len(reply.Entries)+1)
		if len(entries) == 0 {
			return
		}
		for _, entry := range entries {
			if reply.HasMore = byteCount >= maxBytes || len(reply.Entries) == maxOldestTrashCount; reply.HasMore {
				break
			}
			summary := &pb.TrashEntry{Key: entry.Key, TimeNs: entry.TimeNs, ExtentBytes: entry.ExtentBytes, Inode: &pb.Inode{InlineLength: entry.Inode.InlineLength}}
			reply.Entries, after = append(reply.Entries, summary), entry.Key.Number
			if byteCount += fragment.GetTrashEntryBytes(entry); trash.isHeldByOrphan(entry) {
				reply.HasMore, reply.IsLastHeld = true, true
				return
			}
		}
	}
}

// isHeldByOrphan reports whether the extents or the inline content of entry are still those of its removed file, which is not old enough to be deleted.
func (trash *trashManager) isHeldByOrphan(entry *pb.TrashEntry) bool {
	hasBytesOfFile := entry.ExtentBytes > 0 || trash.view.HasSharedContent(entry)
	if !hasBytesOfFile || entry.Reason == pb.TrashReason_TRASH_REASON_TRUNCATED || !trash.isRecent(entry) {
		return false
	}
	file := trash.view.GetHeader(entry.Inode.Id)
	return file != nil && len(file.Links) == 0
}

func (trash *trashManager) isRecent(entry *pb.TrashEntry) bool {
	return time.Duration(trash.env.GetWallTime()-entry.TimeNs).Abs() <= maxOrphanDeletionTime
}

// discardOldest discards entries up to the first for which isDue is false, and returns their extents at this site.
func (trash *trashManager) discardOldest(isDue func(*pb.TrashEntry) bool) (extents []*pb.Extent) {
	for {
		if oldest := trash.view.ListTrashEntries(0, 1); len(oldest) == 0 || !isDue(oldest[0]) {
			return extents
		}
		var numbers []uint64
		var byteCount uint64
		for _, entry := range trash.view.ListTrashEntries(0, scanBatchSize) {
			if !isDue(entry) || byteCount >= maxDiscardedBytes {
				break
			}
			numbers, byteCount = append(numbers, entry.Key.Number), byteCount+entry.Inode.Size
		}
		extents = append(extents, trash.discardEntries(&pb.DiscardTrash{Numbers: numbers})...)
	}
}

// discardEntries returns their extents at this site.
func (trash *trashManager) discardEntries(command *pb.DiscardTrash) (extents []*pb.Extent) {
	defer trash.candidateLock.Lock(trash.scheduler)()
	result := trash.proposeCommand(&pb.Command{Kind: &pb.Command_DiscardTrash{DiscardTrash: command}})
	trash.candidates.recordDiscards(trash.view, result.DiscardedTrash)
	for _, claim := range result.Unreferenced {
		if claim.Extent.Site == trash.config.Site {
			extents = append(extents, claim.Extent)
		}
	}
	return extents
}

// startExpiry discards the entries that have expired.
func (trash *trashManager) startExpiry() {
	if report := trash.config.ReportTrashBytes; report != nil {
		extentBytes := trash.view.GetTrashBytes()
		for _, usage := range trash.listForeignUsage() {
			extentBytes += usage.ExtentBytes
		}
		report(extentBytes, trash.view.GetTrashRowBytes())
	}
	trash.dropIdleCandidates()
	trash.startAnnouncements()
	oldest := trash.view.ListTrashEntries(0, 1)
	if len(oldest) == 0 {
		return
	}
	if oldest[0].Key.Number > trash.observedNumber {
		trash.observedNumber, trash.observedAt = trash.view.GetLastTrashNumber(), trash.env.Now()
	}
	trash.expiryLock.TryGo(trash.scheduler, func() {
		trash.discardOldest(trash.hasExpired)
		trash.discardLegacyForeignEntry()
		trash.sleepUntilTick(trashExpiryInterval)
	})
}

// hasExpired also counts the time for which this leader has seen entry. One from a clock that was far ahead would otherwise hold back all later ones.
func (trash *trashManager) hasExpired(entry *pb.TrashEntry) bool {
	hasLasted := entry.Key.Number <= trash.observedNumber && trash.env.Now().Sub(trash.observedAt) >= time.Duration(entry.ExpiryTimeNs-entry.TimeNs)
	return hasLasted || entry.ExpiryTimeNs <= trash.env.GetWallTime()
}

// keepLocalExtents overrules the verdicts that release an extent of this shard's trash. It must follow them: the log entry that
// ends a file's use of an extent also adds the trash entry, and the audits of this site pass this shard wherever that file is now.
func (trash *trashManager) keepLocalExtents(claims []*pb.ExtentClaim, verdicts []pb.ExtentVerdict) {
	for index, claim := range claims {
		if isReleased(verdicts[index]) && trash.view.IsInTrash(claim.Extent) {
			verdicts[index] = pb.ExtentVerdict_EXTENT_VERDICT_KEEP
		}
	}
}
