package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// getRows returns, for each of ids, its converted row or the zero value. It reads in ID order, in
// which the files of one directory are adjacent.
func getRows[Row any](view View, ids []uint64, getKey func(id uint64) []byte, convert func(value []byte) Row) []Row {
	rows, order, keys := make([]Row, len(ids)), make([]int, len(ids)), make([][]byte, len(ids))
	if len(ids) == 0 {
		return rows
	}
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(ids[a], ids[b]) })
	for keyIndex, index := range order {
		keys[keyIndex] = getKey(ids[index])
	}
	view.rows.GetMany(keys, func(keyIndex int, value []byte) { rows[order[keyIndex]] = convert(value) })
	return rows
}

func isPresent([]byte) bool { return true }

func makeInodeKey(id uint64) []byte { return makeRowKey(id, rowInode) }

// GetInodes is GetInode for each of ids.
func (view View) GetInodes(ids []uint64) []*pb.Inode {
	inodes := view.GetHeaders(ids)
	for _, inode := range inodes {
		view.AddSlices(inode)
	}
	return inodes
}

// GetHeaders is GetHeader for each of ids.
func (view View) GetHeaders(ids []uint64) []*pb.Inode {
	return getRows(view, ids, makeInodeKey, decodeRow[pb.Inode])
}

// ListUnowned returns those of ids that this site does not own.
func (view View) ListUnowned(ids []uint64) (unowned []uint64) {
	for index, isOwned := range getRows(view, ids, makeInodeKey, isPresent) {
		if !isOwned {
			unowned = append(unowned, ids[index])
		}
	}
	return unowned
}

// HaveIntents reports, for each of ids, whether it has a prepared operation.
func (view View) HaveIntents(ids []uint64) []bool {
	return getRows(view, ids, func(id uint64) []byte { return makeKey(tableIntent, id) }, isPresent)
}

// GetContents returns the inline content of each of files, or nil if it has none.
func (view View) GetContents(files []uint64) [][]byte {
	return getRows(view, files, func(id uint64) []byte { return makeRowKey(id, rowContent) }, bytes.Clone)
}

// GetPointers is GetPointer for the fragment of each of moves.
func (view View) GetPointers(moves []*pb.Pointer) []*pb.Pointer {
	ids := make([]uint64, len(moves))
	for index, move := range moves {
		ids[index] = move.Fragment
	}
	return getRows(view, ids, func(id uint64) []byte { return makeKey(tablePointer, id) }, decodeRow[pb.Pointer])
}
