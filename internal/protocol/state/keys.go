package state

import (
	"encoding/binary"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The first byte of a key is its table. These values are part of the disk format.
const (
	tablePinRequest     = 'a' // directory: the log index at which the site last may have lacked a pin on it
	tableEntryCopy      = 'e' // directory -> EntryCopy
	tableFragment       = 'f' // fragment, row kind, suffix: the rows that a handoff carries
	tableGatherRequest  = 'g' // fragment: it arrived on loan, or without some of its extents
	tableOrphanHold     = 'h' // fragment, mount -> OrphanHold
	tableSilentMount    = 'i' // unregistered mount -> the wall time at which its rows of tableOrphanHold expire
	tableChildLink      = 'l' // directory, name, 0, child -> file type: links of owned and pinned fragments
	tableCounter        = 'm' // counter, site -> value
	tableIntent         = 'n' // fragment -> IntentList
	tableMoveOrder      = 'O' // fragment -> MoveOrder
	tableOutbox         = 'o' // destination site, sequence -> Transfer
	tablePointer        = 'p' // fragment -> Pointer
	tableHolderRegistry = 'r' // site, mount
	tableCandidates     = 'R' // -> CandidateList, unless that is empty
	tablePin            = 's' // directory -> Pin
	tableDecisionCopy   = 't' // coordinator's site, shard, transaction -> Decision, at a participant
	tableMount          = 'u' // mount: it may refer to fragments of this shard
	tableExitedMounts   = 'U' // -> the latest mounts whose processes have ended without unmounting, oldest first
	tableMoveLog        = 'v' // sequence -> Pointer
	tableReservation    = 'w' // last reserved sequence -> first reserved sequence
	tableDecision       = 'x' // transaction -> Decision
	tableOrphan         = 'z' // fragment
)

// The tables of sealed trees.
const (
	tableIncompleteCopy   = 'C' // sealed root
	tableExtentHolder     = 'E' // extent, holder: an index of tableReference
	tableFreeze           = 'F' // draft, fragment
	tableProtected        = 'P' // owned directory with a Protection
	tableReference        = 'H' // holder, extent -> Reference
	tablePendingReference = 'Q' // holder, extent -> Reference
)

// The tables of a lender.
const (
	tableLoanBackup = 'B' // fragment, row kind, suffix: its rows of tableFragment when it was lent
	tableLoan       = 'L' // fragment -> Pointer to the borrower
)

// The tables of the trash. An entry is the number of its pb.TrashKey.
const (
	tableTrashName    = 'D' // directory, name, 0, entry
	tableTrashContent = 'K' // entry -> TrashContent, unless that is empty
	tableTrashSharing = 'S' // file -> entry: its inline content is the rowContent of that file
	tableTrash        = 'T' // entry -> TrashEntry
	tableLinkedTrash  = 'V' // file, epoch, data version -> LinkedContent
	tableTrashExtent  = 'X' // extent at this site, entry
	tableForeignTrash = 'Y' // entry: it has an extent at another site
)

// Kinds of rows in tableFragment. rowInode sorts last, so a transfer installs a complete fragment.
const (
	rowEntryChange = 'b' // suffix: name. Only transfers have it, and it sets or deletes a row of rowEntry.
	rowContent     = 'c'
	rowHistory     = 'd' // suffix: mount
	rowEntry       = 'e' // suffix: name -> child, file type
	rowSlicePage   = 'f' // suffix: end offset -> SlicePage
	rowExtentUses  = 'g' // suffix: extent -> number of slices
	rowWorkingSet  = 'h' // suffix: name -> StoredWorkingSet
	rowInode       = 'i'
)

// Counters in tableCounter.
const (
	counterLastSequence = iota + 1
	counterMoveLogEnd
	counterOutboxEnd
	counterOutboxTrimmed
	counterReceived
	counterPulledMoves
	counterLastSealedTree
)

// Counters of the recovery from the loss of a site.
const (
	counterRemovedSites = iota + 64
	counterRepairedSites
	counterPartialFragment
)

// Counters of the trash.
const (
	counterLastTrashEntry = iota + 250
	// No entry up to counterTrashStart exists, so no scan passes their tombstones.
	counterTrashStart
	counterTrashBytes
	counterTrashRowBytes
	counterDiscardedRowBytes
	counterForgottenTrashTime
	// counterPeerTrash has the result of encodePeerTrash for each other site.
	counterPeerTrash
	// counterTrailingSealedEntries counts the entries with TRASH_REASON_SEALED after the last other one.
	counterTrailingSealedEntries
	// counterForeignTrashBytes sums TrashEntry.foreign_bytes for each other site.
	counterForeignTrashBytes
)

// counterFormat holds the result of View.GetFormat, unless that is format.Baseline.
const counterFormat = 128

const (
	numberLength = 8
	// rowKindIndex is the position of the row kind in a key of tableFragment.
	rowKindIndex = 1 + numberLength
)

func makeKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 64), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// getKeyNumber returns the number at position index of a key from makeKey.
func getKeyNumber(key []byte, index int) uint64 {
	return binary.BigEndian.Uint64(key[1+index*numberLength:])
}

func makeRowKey(id uint64, kind byte) []byte { return append(makeKey(tableFragment, id), kind) }

func makeEntryKey(directory uint64, name []byte) []byte {
	return append(makeRowKey(directory, rowEntry), name...)
}

func makeHistoryKey(id, mount uint64) []byte {
	return binary.BigEndian.AppendUint64(makeRowKey(id, rowHistory), mount)
}

// makeLinkPrefix matches the children named link.Name or, if that is empty, all children.
func makeLinkPrefix(link *pb.ParentLink) []byte {
	prefix := makeKey(tableChildLink, link.Directory)
	if len(link.Name) == 0 {
		return prefix
	}
	return append(append(prefix, link.Name...), 0)
}

func makeLinkKey(link *pb.ParentLink, child uint64) []byte {
	return binary.BigEndian.AppendUint64(makeLinkPrefix(link), child)
}

func makeDecisionKey(transaction *pb.TransactionID) []byte {
	return makeKey(tableDecision, transaction.Term, transaction.Sequence)
}

func makeDecisionCopyKey(transaction *pb.TransactionID) []byte {
	return makeKey(tableDecisionCopy, uint64(transaction.GetSite()), uint64(transaction.GetShard()), transaction.GetTerm(), transaction.GetSequence())
}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// fileTypeShift converts between the S_IFMT bits and one byte.
const fileTypeShift = 12

func encodeEntry(entry *pb.Entry) []byte {
	return append(encodeNumber(entry.Child), byte(entry.FileType>>fileTypeShift))
}

func decodeEntry(name, value []byte) *pb.Entry {
	return &pb.Entry{Name: name, Child: binary.BigEndian.Uint64(value), FileType: uint32(value[numberLength]) << fileTypeShift}
}
