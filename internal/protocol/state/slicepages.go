package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A file with many slices stores them in pages instead of its inode row, so that a change costs only the
// pages that it touches. See journal/slice-pages.md.
//
// Invariants:
//   - The key of a page is the end offset of its last slice. That of the last page, which alone may be empty,
//     is lastPageKey. A range of the file therefore starts in the first page with a higher key.
//   - An extent has a rowExtentUses, with the number of its slices in all pages, exactly if that is not 0.
const (
	maxUnpagedSliceCount = 256
	maxPageSliceCount    = 64
	lastPageKey          = math.MaxUint64
)

func makePageKey(file, end uint64) []byte {
	return binary.BigEndian.AppendUint64(makeRowKey(file, rowSlicePage), end)
}

func makeExtentUsesKey(file uint64, id fragment.ExtentID) []byte {
	return append(append(makeRowKey(file, rowExtentUses), encodeNumber(id.Mount)...), encodeNumber(id.Sequence)...)
}

func decodePage(encoded []byte) []*pb.Slice { return decodeRow[pb.SlicePage](encoded).Slices }

// GetHeader is GetInode without the slices that are stored in pages. Its cost does not depend on their number.
func (view View) GetHeader(id uint64) *pb.Inode { return getMessage[pb.Inode](view, makeInodeKey(id)) }

// AddSlices completes and returns header, which is nil or a result of GetHeader for the current rows.
func (view View) AddSlices(header *pb.Inode) *pb.Inode {
	if header.GetOmittedSliceCount() > 0 {
		header.Slices, header.OmittedSliceCount = make([]*pb.Slice, 0, header.OmittedSliceCount), 0
		view.rows.Scan(makeRowKey(header.Id, rowSlicePage), nil, func(_, value []byte) bool {
			header.Slices = append(header.Slices, decodePage(value)...)
			return true
		})
	}
	return header
}

// AddEncodedSlices is AddSlices for a header with pages that is only sent. It copies the stored bytes into the raw fields
// of header, so Inode.Slices is empty until the receiver decodes it.
func (view View) AddEncodedSlices(header *pb.Inode) *pb.Inode {
	const typicalSliceBytes = 48
	message := header.ProtoReflect()
	field, encoded := message.Descriptor().Fields().ByName("slices").Number(), make([]byte, 0, typicalSliceBytes*header.OmittedSliceCount)
	view.rows.Scan(makeRowKey(header.Id, rowSlicePage), nil, func(_, page []byte) bool {
		for len(page) > 0 {
			number, _, length := protowire.ConsumeField(page)
			if length < 0 {
				panic(fmt.Errorf("decode a stored slice page: %w", protowire.ParseError(length))) // As in decodeRow.
			}
			encoded, page = append(protowire.AppendTag(encoded, field, protowire.BytesType), page[protowire.SizeTag(number):length]...), page[length:]
		}
		return true
	})
	message.SetUnknown(append(encoded, message.GetUnknown()...))
	header.OmittedSliceCount = 0
	return header
}

// ListPagedSlices returns the slices in up to maxPageCount pages of file, from the page of offset on.
func (view View) ListPagedSlices(file, offset uint64, maxPageCount int) (listed []*pb.Slice) {
	view.rows.Scan(makeRowKey(file, rowSlicePage), makePageKey(file, offset+1), func(_, value []byte) bool {
		listed = append(listed, decodePage(value)...)
		maxPageCount--
		return maxPageCount > 0
	})
	return listed
}

// MayUseExtent returns false only if no slice of the file with header names the extent id.
func (view View) MayUseExtent(header *pb.Inode, id fragment.ExtentID) bool {
	return header.OmittedSliceCount == 0 || view.getExtentUses(header.Id, id) > 0
}

func (view View) getExtentUses(file uint64, id fragment.ExtentID) int {
	encoded, _ := view.rows.Get(makeExtentUsesKey(file, id))
	count, _ := binary.Uvarint(encoded)
	return int(count)
}

// sliceEdit is the part of a change that concerns the slices of one file. During the change, Inode.slices has
// the content of the loaded pages, and Inode.omitted_slice_count counts the rest.
type sliceEdit struct {
	loadedKeys map[uint64]bool
	// loadedUses counts the slices of each extent that the loaded pages had.
	loadedUses map[fragment.ExtentID]int
	// patch is the only change of the slices so far, or nil. isPatchable is false after any other.
	patch       *pb.SlicePatch
	isPatchable bool
}

// getSliceEdit returns nil unless the stored slices of inode are in pages.
func (edit *change) getSliceEdit(inode *pb.Inode) *sliceEdit {
	if inode.OmittedSliceCount > 0 && edit.sliceEdits[inode.Id] == nil {
		if edit.sliceEdits == nil {
			edit.sliceEdits = map[uint64]*sliceEdit{}
		}
		edit.sliceEdits[inode.Id] = &sliceEdit{isPatchable: true, loadedKeys: map[uint64]bool{}, loadedUses: map[fragment.ExtentID]int{}}
	}
	return edit.sliceEdits[inode.Id]
}

// loadPages adds to inode the pages that cover ranges, which is sorted, and the offsets from tailStart on.
func (edit *change) loadPages(inode *pb.Inode, ranges []*pb.Slice, tailStart uint64) {
	pages := edit.getSliceEdit(inode)
	if pages == nil {
		return
	}
	var coveredEnd uint64
	loadRange := func(start, end uint64) {
		edit.state.rows.Scan(makeRowKey(inode.Id, rowSlicePage), makePageKey(inode.Id, start+1), func(key, value []byte) bool {
			if coveredEnd = binary.BigEndian.Uint64(key[rowKindIndex+1:]); !pages.loadedKeys[coveredEnd] {
				pages.loadedKeys[coveredEnd] = true
				for _, slice := range decodePage(value) {
					pages.loadedUses[fragment.GetExtentID(slice.Extent)]++
					inode.Slices = append(inode.Slices, slice)
					inode.OmittedSliceCount--
				}
			}
			return coveredEnd < end
		})
	}
	for _, slice := range ranges {
		if end := fragment.GetSliceEnd(slice); end > coveredEnd {
			loadRange(slice.FileOffset, end)
		}
	}
	if tailStart < inode.Size {
		loadRange(tailStart, lastPageKey)
	}
	slices.SortFunc(inode.Slices, func(a, b *pb.Slice) int { return cmp.Compare(a.FileOffset, b.FileOffset) })
}

// loadAllSlices lets the change read and modify all of inode.Slices.
func (edit *change) loadAllSlices(inode *pb.Inode) {
	edit.loadPages(inode, nil, 0)
	if pages := edit.sliceEdits[inode.Id]; pages != nil {
		pages.isPatchable = false
	}
}

// patchSlices applies patch to inode, whose size is still that of its current slices.
func (edit *change) patchSlices(inode *pb.Inode, patch *pb.SlicePatch) error {
	edit.loadPages(inode, patch.Slices, patch.RetainedSize)
	previous := inode.Slices
	inode.Slices = fragment.PatchSlices(previous, patch)
	if len(inode.Slices)+int(inode.OmittedSliceCount) > fragment.MaxSliceCount {
		return syscall.EFBIG
	}
	dropped := subtractExtents(previous, inode.Slices)
	if pages := edit.sliceEdits[inode.Id]; pages != nil {
		pages.patch, pages.isPatchable = patch, pages.isPatchable && pages.patch == nil
		dropped = slices.DeleteFunc(dropped, func(slice *pb.Slice) bool {
			id := fragment.GetExtentID(slice.Extent)
			return inode.OmittedSliceCount > 0 && edit.state.getExtentUses(inode.Id, id) > pages.loadedUses[id]
		})
	}
	edit.unreferenced = append(edit.unreferenced, listClaims(inode.Id, dropped)...)
	return nil
}

// recordSlicePatch adds inode to result.SlicePatches if it belongs there.
func (edit *change) recordSlicePatch(inode *changedInode, result *Result) {
	pages := edit.getSliceEdit(inode.Inode)
	if pages == nil || !pages.isPatchable {
		return
	}
	patch := &pb.SlicePatch{BaseVersion: inode.baseVersion, Version: inode.Version, RetainedSize: fragment.MaxFileSize}
	if pages.patch != nil {
		patch.RetainedSize, patch.Slices = pages.patch.RetainedSize, pages.patch.Slices
	}
	if result.SlicePatches == nil {
		result.SlicePatches = map[uint64]*pb.SlicePatch{}
	}
	result.SlicePatches[inode.Id] = patch
}

// storeSlices writes the changed pages of inode, and turns it into the header to store.
func (edit *change) storeSlices(inode *pb.Inode) {
	pages, store := edit.getSliceEdit(inode), edit.state.store
	isSmall := inode.OmittedSliceCount == 0 && len(inode.Slices) <= maxUnpagedSliceCount
	if pages == nil {
		if isSmall || !edit.allowsPaging {
			return
		}
		pages = &sliceEdit{loadedKeys: map[uint64]bool{lastPageKey: true}}
	}
	keys := slices.Sorted(maps.Keys(pages.loadedKeys))
	for _, key := range keys {
		store.Delete(makePageKey(inode.Id, key))
	}
	remaining := inode.Slices
	if isSmall {
		store.Delete(makePageKey(inode.Id, lastPageKey))
		edit.storeExtentUses(inode.Id, pages.loadedUses, nil)
		return
	}
	edit.storeExtentUses(inode.Id, pages.loadedUses, remaining)
	inode.Slices, inode.OmittedSliceCount = nil, inode.OmittedSliceCount+uint32(len(remaining))
	for _, key := range keys {
		count := sort.Search(len(remaining), func(index int) bool { return fragment.GetSliceEnd(remaining[index]) > key })
		edit.storePages(inode.Id, remaining[:count], key == lastPageKey)
		remaining = remaining[count:]
	}
}

// storePages divides adjacent slices evenly into as few pages as possible.
func (edit *change) storePages(file uint64, adjacent []*pb.Slice, isLast bool) {
	pageCount := (len(adjacent) + maxPageSliceCount - 1) / maxPageSliceCount
	if isLast {
		pageCount = max(pageCount, 1)
	}
	for index := range pageCount {
		page, key := adjacent[index*len(adjacent)/pageCount:(index+1)*len(adjacent)/pageCount], uint64(lastPageKey)
		if !isLast || index < pageCount-1 {
			key = fragment.GetSliceEnd(page[len(page)-1])
		}
		edit.state.store.Set(makePageKey(file, key), Encode(&pb.SlicePage{Slices: page}))
	}
}

// storeExtentUses records that the pages which had previousUses now have current.
func (edit *change) storeExtentUses(file uint64, previousUses map[fragment.ExtentID]int, current []*pb.Slice) {
	deltas := make(map[fragment.ExtentID]int, len(previousUses))
	for id, count := range previousUses {
		deltas[id] = -count
	}
	for _, slice := range current {
		deltas[fragment.GetExtentID(slice.Extent)]++
	}
	for id, delta := range deltas { // Each row is independent, so the order has no effect.
		if delta == 0 {
			continue
		}
		if key, count := makeExtentUsesKey(file, id), edit.state.getExtentUses(file, id)+delta; count == 0 {
			edit.state.store.Delete(key)
		} else {
			edit.state.store.Set(key, binary.AppendUvarint(nil, uint64(count)))
		}
	}
}
