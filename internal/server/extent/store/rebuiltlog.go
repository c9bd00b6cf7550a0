package store

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// rebuiltLog is the log of one group up to lastSequence, as its replica rows gave it. It may have replicas that were freed since.
type rebuiltLog struct {
	lastSequence uint64
	// replicas is sorted by sequence.
	replicas []*pb.ExtentReplica
}

// rebuiltLogs stands in for the logs with a damaged row. A node that is being rebuilt needs them to the end.
type rebuiltLogs struct {
	mutex   sync.Mutex
	byGroup map[uint32]rebuiltLog
}

// listRebuiltLog replaces the content of page by the entries after the sequence start, whatever their age.
func (store *Store) listRebuiltLog(page *pb.ExtentLogPage, start uint64) error {
	logs, group := &store.rebuiltLogs, page.Cursor.Group
	lastSequence := store.GetState().LastSequence
	logs.mutex.Lock()
	defer logs.mutex.Unlock()
	log := logs.byGroup[group]
	if start >= log.lastSequence {
		log = rebuiltLog{lastSequence: lastSequence}
		err := rows.Visit(store.index, rows.MakeKey(prefixReplica), rows.MakeKey(prefixReplica+1), func(_ []byte, replica *pb.ExtentReplica) bool {
			if !replica.IsDemoted && replica.Sequence <= lastSequence && block.DecodeGroup(group, store.config.ShardCount).Contains(block.GetID(replica.Claim.Extent)) {
				log.replicas = append(log.replicas, replica)
			}
			return true
		})
		if err != nil {
			return err
		}
		slices.SortFunc(log.replicas, func(a, b *pb.ExtentReplica) int { return cmp.Compare(a.Sequence, b.Sequence) })
		if logs.byGroup == nil {
			logs.byGroup = map[uint32]rebuiltLog{}
		}
		logs.byGroup[group] = log
	}
	remaining := log.replicas[sort.Search(len(log.replicas), func(index int) bool { return log.replicas[index].Sequence > start }):]
	page.Claims, page.Cursor.Sequence = nil, log.lastSequence
	if len(remaining) > maxPageLength {
		remaining = remaining[:maxPageLength]
		page.Cursor.Sequence = remaining[maxPageLength-1].Sequence
	}
	for _, replica := range remaining {
		page.Claims = append(page.Claims, replica.Claim)
	}
	page.HasMore = page.Cursor.Sequence < lastSequence
	return nil
}
