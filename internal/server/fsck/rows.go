package fsck

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxPageBytes is the size at which a scan ends a page. A directory is never split.
const maxPageBytes = 1 << 20

const movePageLength = 4096

// ReadPage answers read from a snapshot of a shard's rows. It runs in a node.
func ReadPage(rows kv.Reader, read *pb.FsckRead) *pb.FsckPage {
	view := state.NewView(rows)
	if after := read.GetAfterReference(); after != nil {
		return readReferences(view, after)
	}
	if read != nil && read.AfterTrash != nil {
		return readTrash(view, read.GetAfterTrash())
	}
	if read != nil && read.AfterMove != nil {
		moves, last := view.ListMoves(read.GetAfterMove(), movePageLength)
		return &pb.FsckPage{Moves: moves, MoveSequence: last, HasMore: len(moves) == movePageLength}
	}
	transfers := map[uint64][]*pb.FsckTransfer{}
	view.ScanOutboxes(func(destination uint32, sequence uint64, inode *pb.Inode) {
		transfers[inode.Id] = append(transfers[inode.Id], &pb.FsckTransfer{DestinationSite: destination, Sequence: sequence})
	})
	page := &pb.FsckPage{MoveSequence: view.GetMoveLogEnd()}
	for site := range uint32(fragment.MaxSite + 1) {
		page.Received = append(page.Received, view.GetReceived(site))
	}
	for _, key := range read.GetKeys() {
		page.Records = append(page.Records, lookUpKey(view, key, transfers[key.Fragment]))
	}
	if len(read.GetKeys()) == 0 {
		page.Records, page.LastScanned = scanRecords(view, read, transfers)
		page.HasMore = page.LastScanned != 0
	}
	return page
}

func lookUpKey(view state.View, key *pb.FsckKey, transfers []*pb.FsckTransfer) *pb.FsckRecord {
	record := &pb.FsckRecord{Fragment: key.Fragment}
	if inode := view.GetInode(key.Fragment); inode != nil {
		seal := inode.Seal.CloneVT()
		if record = buildRecord(inode); key.IncludesManifest {
			record.Seal = seal
		}
		if len(key.Name) > 0 {
			record.Entries = []*pb.Entry{view.GetEntry(key.Fragment, key.Name)}
		}
	}
	record.Transfers, record.Pointer, record.HasIntent = transfers, view.GetPointer(key.Fragment), len(view.GetIntents(key.Fragment)) > 0
	pin := view.GetPin(key.Fragment)
	record.Pin, record.RevokedPin = pin.GetInode(), pin.GetRevokedInode()
	return record
}

// scanRecords returns the records of one page, and the result of View.ScanFragments.
func scanRecords(view state.View, read *pb.FsckRead, transfers map[uint64][]*pb.FsckTransfer) (_ []*pb.FsckRecord, last uint64) {
	records, byteCount := map[uint64]*pb.FsckRecord{}, 0
	removedSites := view.GetRemovedSites()
	last = view.ScanFragments(read.GetAfterFragment(), func(inode *pb.Inode, entries []*pb.Entry) bool {
		record := buildRecord(inode)
		record.DependsOnRemovedSite = state.DependsOnSites(inode, removedSites)
		record.Entries, record.Damage = entries, findDamage(view, read.GetShard(), inode, entries)
		records[inode.Id] = record
		byteCount += record.SizeVT()
		return byteCount < maxPageBytes
	})
	for _, id := range view.ListIntentFragments(read.GetAfterFragment(), math.MaxInt) {
		if record := records[id]; record != nil {
			for _, intent := range view.GetIntents(id) {
				record.IntentSites |= 1 << intent.Prepare.GetTransaction().GetSite()
			}
		}
	}
	for id, copies := range transfers {
		if id > read.GetAfterFragment() && (last == 0 || id <= last) {
			records[id] = cmp.Or(records[id], &pb.FsckRecord{Fragment: id})
			records[id].Transfers = copies
		}
	}
	return slices.SortedFunc(maps.Values(records), func(left, right *pb.FsckRecord) int {
		return cmp.Compare(left.Fragment, right.Fragment)
	}), last
}

func buildRecord(inode *pb.Inode) *pb.FsckRecord {
	record := &pb.FsckRecord{Fragment: inode.Id, Epoch: inode.Epoch, Version: inode.Version, Links: inode.Links, Mode: inode.Mode, Uid: inode.Uid, IsRetired: state.HasRetiredLink(inode), Seal: summarizeSeal(inode.Seal)}
	isListed := map[extentID]bool{}
	for _, slice := range inode.Slices {
		if id := getExtentID(slice.Extent); !isListed[id] {
			isListed[id] = true
			record.Extents = append(record.Extents, slice.Extent)
		}
	}
	return record
}

// summarizeSeal returns seal, which may be nil, without its manifest.
func summarizeSeal(seal *pb.Seal) *pb.Seal {
	if seal != nil {
		seal.InlineManifest, seal.ManifestExtents = nil, nil
	}
	return seal
}

// findDamage returns how the rows of one fragment contradict each other, or "".
func findDamage(view state.View, shard uint32, inode *pb.Inode, entries []*pb.Entry) string {
	switch {
	case fragment.GetShard(inode.Id) != shard:
		return fmt.Sprintf("it is stored in shard %d", shard)
	case fragment.IsDirectory(inode.Id) != (inode.Mode&syscall.S_IFMT == syscall.S_IFDIR):
		return fmt.Sprintf("its mode is %#o", inode.Mode)
	case inode.EntryCount != uint64(len(entries)):
		return fmt.Sprintf("its entry count is %d, and it has %d entries", inode.EntryCount, len(entries))
	case inode.Protection != nil && !view.IsProtectionIndexed(inode.Id):
		return "its protection policy is not in the index, so no node takes its snapshots"
	case fragment.IsDirectory(inode.Id):
		return findLinkDamage(inode)
	}
	if inode.InlineLength > 0 {
		if length := len(view.GetContent(inode.Id)); length != int(inode.InlineLength) {
			return fmt.Sprintf("its inline length is %d, and its inline content has %d bytes", inode.InlineLength, length)
		}
	}
	var end uint64
	for _, slice := range inode.Slices {
		if slice.FileOffset < end || uint64(slice.ExtentOffset)+uint64(slice.Length) > uint64(slice.Extent.GetLength()) {
			return fmt.Sprintf("its slice at offset %d overlaps another or exceeds its extent", slice.FileOffset)
		}
		end = slice.FileOffset + uint64(slice.Length)
	}
	return ""
}

// HashRows reads every row of a replica. Replicas that have applied the same log have the same hash.
func HashRows(rows kv.Reader) uint64 {
	var digest [24]byte
	rows.Scan(nil, nil, func(key, value []byte) bool {
		binary.BigEndian.PutUint64(digest[8:], xxh3.Hash(key))
		binary.BigEndian.PutUint64(digest[16:], xxh3.Hash(value))
		binary.BigEndian.PutUint64(digest[:8], xxh3.Hash(digest[:]))
		return true
	})
	return binary.BigEndian.Uint64(digest[:8])
}
