package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// View reads the state of one shard. Each call returns new messages, which the caller may change.
type View struct{ rows kv.Reader }

// NewView returns a view of rows.
func NewView(rows kv.Reader) View { return View{rows} }

type message[T any] interface {
	*T
	UnmarshalVT([]byte) error
}

// decodeRow panics on invalid input, because the stores below verify checksums and a replica must not
// continue with a state that it cannot read.
func decodeRow[T any, P message[T]](encoded []byte) P {
	decoded := P(new(T))
	if err := decoded.UnmarshalVT(encoded); err != nil {
		panic(fmt.Errorf("decode stored %T: %w", decoded, err))
	}
	return decoded
}

// Encode returns the wire form of value.
func Encode(value interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := value.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return encoded
}

func getMessage[T any, P message[T]](view View, key []byte) P {
	value, found := view.rows.Get(key)
	if !found {
		return nil
	}
	return decodeRow[T, P](value)
}

// listMessages returns up to limit rows with prefix, from start on.
func listMessages[T any, P message[T]](view View, prefix, start []byte, limit int) []P {
	var messages []P
	view.rows.Scan(prefix, start, func(_, value []byte) bool {
		messages = append(messages, decodeRow[T, P](value))
		return len(messages) < limit
	})
	return messages
}

// listIDs returns the first number of up to limit keys of table, for numbers above after.
func (view View) listIDs(table byte, after uint64, limit int) []uint64 {
	var ids []uint64
	view.rows.Scan(makeKey(table), makeKey(table, after+1), func(key, _ []byte) bool {
		ids = append(ids, getKeyNumber(key, 0))
		return len(ids) < limit
	})
	return ids
}

func (view View) getCounter(counter uint64, site uint32) uint64 {
	if value, found := view.rows.Get(makeKey(tableCounter, counter, uint64(site))); found {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// GetInode returns the inode of id, or nil if this site does not own it.
func (view View) GetInode(id uint64) *pb.Inode { return view.AddSlices(view.GetHeader(id)) }

// IsOwned reports whether this site owns id.
func (view View) IsOwned(id uint64) bool {
	_, found := view.rows.Get(makeRowKey(id, rowInode))
	return found
}

// GetContent returns the inline content of an owned file. It is immutable and never nil.
func (view View) GetContent(file uint64) []byte {
	if content, found := view.rows.Get(makeRowKey(file, rowContent)); found {
		return content
	}
	return []byte{}
}

// GetEntry returns the entry of name in an owned directory. Its child is 0 if there is none.
func (view View) GetEntry(directory uint64, name []byte) *pb.Entry {
	if value, found := view.rows.Get(makeEntryKey(directory, name)); found {
		return decodeEntry(name, value)
	}
	return &pb.Entry{Name: name}
}

// ListEntries returns the entries of an owned directory, sorted by name.
func (view View) ListEntries(directory uint64) []*pb.Entry {
	return view.ListEntriesAfter(directory, nil, math.MaxInt)
}

// ListEntriesAfter returns up to limit of those entries whose names are above after.
func (view View) ListEntriesAfter(directory uint64, after []byte, limit int) (entries []*pb.Entry) {
	prefix := makeRowKey(directory, rowEntry)
	view.rows.Scan(prefix, append(makeEntryKey(directory, after), 0), func(key, value []byte) bool {
		entries = append(entries, decodeEntry(bytes.Clone(key[len(prefix):]), value))
		return len(entries) < limit
	})
	return entries
}

// ScanChildren calls visit, until it returns false, for the owned and pinned fragments of this
// shard that have link. An empty link.Name matches every name.
func (view View) ScanChildren(link *pb.ParentLink, visit func(*pb.Entry) bool) {
	view.scanChildren(link, nil, visit)
}

// ListChildren returns up to limit of the children that ScanChildren finds for directory, after the one in after, which may be nil.
func (view View) ListChildren(directory uint64, after *pb.Entry, limit int) (children []*pb.Entry) {
	start := makeLinkKey(&pb.ParentLink{Directory: directory, Name: after.GetName()}, after.GetChild()+1)
	view.scanChildren(&pb.ParentLink{Directory: directory}, start, func(child *pb.Entry) bool {
		children = append(children, child)
		return len(children) < limit
	})
	return children
}

func (view View) scanChildren(link *pb.ParentLink, start []byte, visit func(*pb.Entry) bool) {
	view.rows.Scan(makeLinkPrefix(link), start, func(key, value []byte) bool {
		childIndex := len(key) - numberLength
		return visit(&pb.Entry{
			Name:     bytes.Clone(key[1+numberLength : childIndex-1]),
			Child:    binary.BigEndian.Uint64(key[childIndex:]),
			FileType: uint32(value[0]) << fileTypeShift,
		})
	})
}

// GetIntents returns the prepared operations on id.
func (view View) GetIntents(id uint64) []*pb.Intent {
	return getMessage[pb.IntentList](view, makeKey(tableIntent, id)).GetIntents()
}

// ListIntentFragments returns up to limit fragments above after that have an intent.
func (view View) ListIntentFragments(after uint64, limit int) []uint64 {
	return view.listIDs(tableIntent, after, limit)
}

// GetDecision returns the record of a transaction that this shard committed, or nil.
func (view View) GetDecision(transaction *pb.TransactionID) *pb.Decision {
	return getMessage[pb.Decision](view, makeDecisionKey(transaction))
}

// ListDecisions returns up to limit committed transactions that have unconfirmed participants.
func (view View) ListDecisions(limit int) []*pb.Decision {
	return listMessages[pb.Decision](view, makeKey(tableDecision), nil, limit)
}

// GetPointer returns the stored location of a fragment that this site released or deleted, or nil.
func (view View) GetPointer(id uint64) *pb.Pointer {
	return getMessage[pb.Pointer](view, makeKey(tablePointer, id))
}

// GetPin returns this site's pin record for directory, or nil.
func (view View) GetPin(directory uint64) *pb.Pin {
	return getMessage[pb.Pin](view, makeKey(tablePin, directory))
}

// ListPins returns up to limit directories above after that have a pin record.
func (view View) ListPins(after uint64, limit int) []uint64 {
	return view.listIDs(tablePin, after, limit)
}

// ListPinRequests returns up to limit directories above after that this site may need to pin.
func (view View) ListPinRequests(after uint64, limit int) []uint64 {
	return view.listIDs(tablePinRequest, after, limit)
}

// GetPinRequestIndex returns the log index of the latest request to pin directory, or 0.
func (view View) GetPinRequestIndex(directory uint64) uint64 {
	value, _ := view.rows.Get(makeKey(tablePinRequest, directory))
	index, _ := binary.Uvarint(value)
	return index
}

// ListGatherRequests returns up to limit fragments above after that arrived on loan, or without some of their extents.
func (view View) ListGatherRequests(after uint64, limit int) []uint64 {
	return view.listIDs(tableGatherRequest, after, limit)
}

// ListOrphans returns up to limit owned fragments above after that have no link.
func (view View) ListOrphans(after uint64, limit int) []uint64 {
	return view.listIDs(tableOrphan, after, limit)
}

// ScanHolderRegistry calls visit for each holder that may have read leases.
func (view View) ScanHolderRegistry(visit func(site uint32, mount uint64)) {
	view.rows.Scan(makeKey(tableHolderRegistry), nil, func(key, _ []byte) bool {
		visit(uint32(getKeyNumber(key, 0)), getKeyNumber(key, 1))
		return true
	})
}

// ListMounts returns the registered mounts of this site.
func (view View) ListMounts() []uint64 { return view.listIDs(tableMount, 0, math.MaxInt) }

// IsRegistered reports whether mount is in ListMounts.
func (view View) IsRegistered(mount uint64) bool {
	_, isRegistered := view.rows.Get(makeKey(tableMount, mount))
	return isRegistered
}

// IsReserved reports whether the holder of a directory's write lease may still create the file
// with this sequence number.
func (view View) IsReserved(sequence uint64) bool {
	isReserved := false
	view.rows.Scan(makeKey(tableReservation), makeKey(tableReservation, sequence), func(_, value []byte) bool {
		isReserved = binary.BigEndian.Uint64(value) <= sequence
		return false
	})
	return isReserved
}

// ListOwned returns the owned fragments among the next limit above after that have rows. last is the last of those, or 0 at the
// end of the table. It reads no entries.
func (view View) ListOwned(after uint64, limit int) (ids []uint64, last uint64) {
	for range limit {
		next := view.listIDs(tableFragment, after, 1)
		if len(next) == 0 {
			return ids, 0
		}
		if after = next[0]; view.IsOwned(after) {
			ids = append(ids, after)
		}
	}
	return ids, after
}

// maxScannedContentBytes bounds the inline content that one call of ScanFragments passes. That of the trash has no inode, and so no visit.
const maxScannedContentBytes = 64 << 20

// ScanFragments calls visit for the owned fragments above after, in ID order, until it returns
// false or the scan has passed maxScannedContentBytes. entries is complete for a directory. last is the
// fragment after which to continue, or 0 at the end of the table.
func (view View) ScanFragments(after uint64, visit func(inode *pb.Inode, entries []*pb.Entry) bool) (last uint64) {
	var contentBytes int
	var entries []*pb.Entry
	var paged []*pb.Slice
	var entriesOwner uint64
	view.rows.Scan(makeKey(tableFragment), makeKey(tableFragment, after+1), func(key, value []byte) bool {
		if id := getKeyNumber(key, 0); id != entriesOwner {
			if contentBytes >= maxScannedContentBytes {
				last = entriesOwner
				return false
			}
			entries, paged, entriesOwner = nil, nil, id
		}
		switch key[rowKindIndex] {
		case rowContent:
			contentBytes += len(value)
		case rowEntry:
			entries = append(entries, decodeEntry(bytes.Clone(key[rowKindIndex+1:]), value))
		case rowSlicePage:
			paged = append(paged, decodePage(value)...)
		case rowInode:
			inode := decodeRow[pb.Inode](value)
			inode.Slices, inode.OmittedSliceCount = append(inode.Slices, paged...), 0
			if !visit(inode, entries) {
				last = inode.Id
			}
		}
		return last == 0
	})
	return last
}
