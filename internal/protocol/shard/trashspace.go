package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A shard's part in the discard of trash for lack of space. Package discard has the rules.

const (
	candidateIndexLifetime = 5 * time.Minute
	// maxCandidateExtentCount bounds DiscardCandidate.extents.
	maxCandidateExtentCount = 4096
	// discardReportTimeout is how long a full node may take to report that the trash will give it space.
	// Until format 5 is active, it may be a program that never reports that.
	discardReportTimeout, legacyDiscardTimeout = 3 * time.Second, 30 * time.Second
	// maxDiscardWaitTime bounds the wait of one request for that space.
	maxDiscardWaitTime = 2 * time.Minute
)

// spaceFailure is an ENOSPC of waitForFreeSpace.
type spaceFailure struct {
	validUntil clock.Instant
	// trashNumber is that of the shard's last entry at that time.
	trashNumber uint64
}

// waitForFreeSpace reports whether the shard has space for rows. It waits while the trash can provide that.
func (server *mutationServer) waitForFreeSpace() bool {
	startTime := server.env.Now()
	for !server.env.HasFreeSpace() {
		now, failure, reportTimeout := server.env.Now(), &server.lastSpaceFailure, discardReportTimeout
		if !server.IsFormatActive(format.Version5) {
			reportTimeout = legacyDiscardTimeout
		}
		current := spaceFailure{now.Add(reportTimeout), server.view.GetLastTrashNumber()}
		isRepetition := now < failure.validUntil && failure.trashNumber == current.trashNumber
		mayLackReport := server.getTrashRetentionNs() != 0 && now.Sub(startTime) < reportTimeout && !isRepetition
		awaitsDiscard := server.config.AwaitsDiscard != nil && server.config.AwaitsDiscard() && now.Sub(startTime) < maxDiscardWaitTime
		if !mayLackReport && !awaitsDiscard {
			*failure = current
			return false
		}
		server.scheduler.Sleep(livenessPollInterval)
	}
	return true
}

// candidateIndex orders the shard's trash for the discard. It is in the leader's memory, so a removal writes no row for it.
//
// Invariant, while trashManager.candidateLock is free: it has a record for each row of the trash up to lastNumber.
type candidateIndex struct {
	lastNumber uint64
	usedAt     clock.Instant
	users      map[uint32]*userCandidates
	// newestNumbers maps the result of hashLink to the newest entry with that link.
	newestNumbers map[uint64]uint64
}

type userCandidates struct {
	// These are the fields of pb.TrashUsage.
	extentBytes, rowBytes, maxExtentBytes uint64
	// records is sorted by number. deletedCount of them have isDeleted.
	records      []candidateRecord
	deletedCount int
}

type candidateRecord struct {
	number                                          uint64
	hasExtents, hasContent, isSuperseded, isDeleted bool
}

func (record candidateRecord) getClass() pb.DiscardClass {
	switch {
	case record.isSuperseded:
		return pb.DiscardClass_DISCARD_CLASS_SUPERSEDED
	case record.hasContent:
		return pb.DiscardClass_DISCARD_CLASS_LAST_VERSION
	}
	return pb.DiscardClass_DISCARD_CLASS_WITHOUT_CONTENT
}

func hashLink(link *pb.ParentLink) uint64 {
	hash := fnv.New64a()
	hash.Write(append(binary.BigEndian.AppendUint64(nil, link.Directory), link.Name...))
	return hash.Sum64()
}

// getChargedBytes returns the parts of entry in the fields of pb.TrashUsage. They do not change until its discard.
func getChargedBytes(entry *pb.TrashEntry) (extentBytes, rowBytes uint64) {
	if extentBytes = entry.ExtentBytes; !entry.TracksReferences {
		extentBytes -= entry.SharedBytes
	}
	return extentBytes, cmp.Or(entry.RowBytes, fragment.GetTrashEntryBytes(entry)-entry.ExtentBytes)
}

// findRecord returns the index of the first record whose number is at least number.
func (user *userCandidates) findRecord(number uint64) int {
	position, _ := slices.BinarySearchFunc(user.records, number, func(record candidateRecord, number uint64) int { return cmp.Compare(record.number, number) })
	return position
}

func (user *userCandidates) chargeEntry(entry *pb.TrashEntry) {
	extentBytes, rowBytes := getChargedBytes(entry)
	user.extentBytes, user.rowBytes, user.maxExtentBytes = user.extentBytes+extentBytes, user.rowBytes+rowBytes, user.maxExtentBytes+entry.ExtentBytes
}

func (index *candidateIndex) addEntry(view state.View, entry *pb.TrashEntry) {
	user, nameHash := index.users[entry.Uid], hashLink(entry.Link)
	if user == nil {
		user = new(userCandidates)
		index.users[entry.Uid] = user
	}
	user.chargeEntry(entry)
	hasContent := !entry.IsDiscarded && entry.Inode.Size > 0 && !fragment.IsDirectory(entry.Inode.Id)
	user.records = append(user.records, candidateRecord{number: entry.Key.Number, hasExtents: entry.ExtentBytes > 0, hasContent: hasContent})
	if number := index.newestNumbers[nameHash]; number != 0 {
		if previous := view.GetTrashRow(number); entry.Reason != pb.TrashReason_TRASH_REASON_SEALED &&
			previous.Link.Directory == entry.Link.Directory && bytes.Equal(previous.Link.Name, entry.Link.Name) {
			previousUser := index.users[previous.Uid]
			previousUser.records[previousUser.findRecord(number)].isSuperseded = !fragment.IsDirectory(previous.Inode.Id) // Other entries are below a directory.
		}
	}
	index.newestNumbers[nameHash], index.lastNumber = entry.Key.Number, entry.Key.Number
}

// updateCandidates adds the new entries to the index, and returns that.
func (trash *trashManager) updateCandidates() *candidateIndex {
	defer trash.candidateLock.Lock(trash.scheduler)()
	if trash.candidates == nil {
		trash.candidates = &candidateIndex{users: map[uint32]*userCandidates{}, newestNumbers: map[uint64]uint64{}}
	}
	for index := trash.candidates; ; trash.scheduler.Yield() {
		entries := trash.view.ListTrashEntries(index.lastNumber, scanBatchSize)
		for _, entry := range entries {
			index.addEntry(trash.view, entry)
		}
		if index.usedAt = trash.env.Now(); len(entries) < scanBatchSize {
			return index
		}
	}
}

func (trash *trashManager) dropIdleCandidates() {
	if trash.candidates != nil && trash.env.Now().Sub(trash.candidates.usedAt) >= candidateIndexLifetime {
		trash.candidates = nil
	}
}

// recordDiscards follows the command that has deleted or emptied entries. index may be nil.
func (index *candidateIndex) recordDiscards(view state.View, entries []*pb.TrashEntry) {
	if index == nil {
		return
	}
	for _, entry := range entries {
		number, user := entry.Key.Number, index.users[entry.Uid]
		if number > index.lastNumber {
			continue
		}
		extentBytes, rowBytes := getChargedBytes(entry)
		user.extentBytes, user.rowBytes, user.maxExtentBytes = user.extentBytes-extentBytes, user.rowBytes-rowBytes, user.maxExtentBytes-entry.ExtentBytes
		record := &user.records[user.findRecord(number)]
		record.hasExtents, record.hasContent = false, false
		if tombstone := view.GetTrashRow(number); tombstone != nil {
			user.chargeEntry(tombstone)
			continue
		}
		if nameHash := hashLink(entry.Link); index.newestNumbers[nameHash] == number {
			delete(index.newestNumbers, nameHash)
		}
		if record.isDeleted, user.deletedCount = true, user.deletedCount+1; 2*user.deletedCount >= len(user.records) {
			user.records, user.deletedCount = slices.DeleteFunc(user.records, func(record candidateRecord) bool { return record.isDeleted }), 0
		}
		if len(user.records) == 0 {
			delete(index.users, entry.Uid)
		}
	}
}

func (index *candidateIndex) listUsage() (usage []*pb.TrashUsage) {
	for _, uid := range slices.Sorted(maps.Keys(index.users)) {
		user := index.users[uid]
		usage = append(usage, &pb.TrashUsage{Uid: uid, ExtentBytes: user.extentBytes, RowBytes: user.rowBytes, MaxExtentBytes: user.maxExtentBytes})
	}
	return usage
}

func (trash *trashManager) listCandidates(list *pb.ListDiscardCandidates, reply *pb.TrashReply) {
	user, byteCount := trash.updateCandidates().users[list.GetUid()], 0
	if user == nil {
		return
	}
	for _, record := range user.records[user.findRecord(list.GetAfter()+1):] {
		if record.isDeleted || record.getClass() != list.GetClass() || list.GetRequiresExtents() && !record.hasExtents {
			continue
		}
		if reply.HasMore = len(reply.Candidates) >= max(1, int(list.GetMaxCount())) || byteCount >= maxListedTrashBytes; reply.HasMore {
			return
		}
		candidate := trash.describeCandidate(trash.view.GetTrashRow(record.number), list.GetClass())
		reply.Candidates, byteCount = append(reply.Candidates, candidate), byteCount+candidate.SizeVT()
	}
}

func (trash *trashManager) describeCandidate(entry *pb.TrashEntry, class pb.DiscardClass) *pb.DiscardCandidate {
	candidate := &pb.DiscardCandidate{Number: entry.Key.Number, TimeNs: entry.TimeNs, IsRecent: trash.isRecent(entry) && entry.SharedBytes < entry.ExtentBytes}
	candidate.ExtentBytes, candidate.RowBytes = getChargedBytes(entry)
	candidate.IsShared = entry.SharedBytes > 0
	if class == pb.DiscardClass_DISCARD_CLASS_LAST_VERSION {
		candidate.RowBytes -= min(candidate.RowBytes, state.MakeTombstone(entry).RowBytes)
	}
	if trash.view.HasSharedContent(entry) && trash.view.IsOwned(entry.Inode.Id) {
		if candidate.AreRowsHeld = trash.isRecent(entry); !candidate.AreRowsHeld {
			candidate.RowBytes = 0 // The file is open, or waits for a silent mount or site.
		}
	}
	candidate.Extents, candidate.KeepsOrphan = trash.listCandidateExtents(entry, trash.config.Site), keepsOrphan(entry)
	return candidate
}

func (trash *trashManager) listCandidateExtents(entry *pb.TrashEntry, site uint32) []*pb.Extent {
	extents := slices.DeleteFunc(trash.view.ListTrashExtents(entry), func(extent *pb.Extent) bool { return extent.Site != site })
	return extents[:min(len(extents), maxCandidateExtentCount)]
}
