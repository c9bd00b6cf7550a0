package extent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxListedRepairCount bounds the part of the repair queue that ListCurrentGroups reads.
	maxListedRepairCount = 4096
	// arrivalPollInterval separates the checks for extents whose puts may be in flight.
	arrivalPollInterval = 20 * time.Millisecond
)

// siblingLog is one node's log of one group.
type siblingLog struct{ group, node uint32 }

// lagTracker holds the results of anti-entropy and repair that are not in the index.
type lagTracker struct {
	mutex sync.Mutex
	// copiedVersions has ExtentLogPage.copied_versions of all groups.
	copiedVersions map[siblingLog]uint64
	// lostExtents has the queued extents of which no voter had a good copy.
	lostExtents       sync.Map
	lostExtentCount   atomic.Int64
	queuedRepairCount atomic.Int64
}

// recordCopy follows the copy of page, which is the last of log. It has is_caught_up only if it includes the recent entries.
func (lag *lagTracker) recordCopy(log siblingLog, page *pb.ExtentLogPage) {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	if page.IsCaughtUp {
		lag.copiedVersions[log] = max(lag.copiedVersions[log], page.MapVersion)
	}
}

// hasCopied reports whether this process has copied log to its end while that node was caught up.
func (lag *lagTracker) hasCopied(log siblingLog) bool {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	_, isCopied := lag.copiedVersions[log]
	return isCopied
}

func (lag *lagTracker) getCopiedVersion(log siblingLog) uint64 {
	lag.mutex.Lock()
	defer lag.mutex.Unlock()
	return lag.copiedVersions[log]
}

// ListCurrentGroups returns the groups for which this node is a voter with a good replica of each extent that another voter
// had when the call began. It copies nothing, and waits for puts in flight. A group that is not confirmed when ctx ends is omitted.
func (service *Service) ListCurrentGroups(ctx context.Context) []uint32 {
	groupsByNode, unconfirmedCounts := map[uint32][]uint32{}, map[uint32]int{}
	for group := range service.listGroups() {
		if voters := service.config.Shards.GetReplicas(group).Voters; slices.Contains(voters, service.config.Node) && service.isCaughtUpVoter(group) {
			unconfirmedCounts[group] = len(voters)
			for _, node := range voters {
				groupsByNode[node] = append(groupsByNode[node], group)
			}
		}
	}
	var mutex sync.Mutex
	var currentGroups []uint32
	confirmGroup := func(group uint32) {
		mutex.Lock()
		defer mutex.Unlock()
		if unconfirmedCounts[group]--; unconfirmedCounts[group] == 0 {
			currentGroups = append(currentGroups, group)
		}
	}
	// A stalled disk blocks this goroutine beyond the end of ctx. An error leaves its groups unconfirmed.
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = service.runUnlessClosed(ctx, func(ctx context.Context) error { return service.compareSiblings(ctx, groupsByNode, confirmGroup) })
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Sorted(slices.Values(currentGroups))
}

// compareSiblings calls confirmGroup once for each node and group of groupsByNode of which this node lacks nothing.
func (service *Service) compareSiblings(ctx context.Context, groupsByNode map[uint32][]uint32, confirmGroup func(uint32)) (err error) {
	cursorsByNode := map[uint32][]*pb.ExtentLogCursor{}
	for node, groups := range groupsByNode {
		if node == service.config.Node {
			continue
		}
		if cursorsByNode[node], err = service.loadCursors(node, groups); err != nil {
			return err
		}
	}
	hasUnqueuedRepairs := service.store.HasUnqueuedRepairs()
	// A cursor passes a missing extent only after its repair is queued, so the queue is read after the cursors.
	queued, err := service.store.ListRepairs(maxListedRepairCount)
	if err != nil {
		return err
	}
	service.lag.queuedRepairCount.Store(int64(len(queued)))
	if hasUnqueuedRepairs {
		return nil
	}
	hasRepair := map[uint32]bool{}
	var lostCount int64
	for _, id := range queued {
		if _, isLost := service.lag.lostExtents.Load(id); isLost {
			lostCount++
		} else {
			hasRepair[service.getGroup(&pb.Extent{Mount: id.Mount, Sequence: id.Sequence})] = true
		}
	}
	service.lag.lostExtentCount.Store(lostCount)
	for _, group := range groupsByNode[service.config.Node] {
		if !hasRepair[group] {
			confirmGroup(group)
		}
	}
	var comparisons sync.WaitGroup
	for node, cursors := range cursorsByNode {
		for cursors := range slices.Chunk(cursors, maxCursorCount) {
			comparisons.Go(func() { _ = service.compareLogs(ctx, node, cursors, confirmGroup) })
		}
	}
	comparisons.Wait()
	return nil
}

// compareLogs reads the logs of node from cursors to their ends, and calls confirmGroup for each once this node has its extents.
func (service *Service) compareLogs(ctx context.Context, node uint32, cursors []*pb.ExtentLogCursor, confirmGroup func(uint32)) error {
	missingByGroup := map[uint32][]*pb.ExtentClaim{}
	for len(cursors) > 0 || len(missingByGroup) > 0 {
		var err error
		if len(cursors) > 0 {
			cursors, err = service.addLogPages(ctx, node, cursors, missingByGroup)
		} else {
			err = clock.SleepFor(ctx, arrivalPollInterval)
		}
		if err != nil {
			return err
		}
		for group, claims := range missingByGroup {
			isDurable, err := service.findDurableReplicas(claims)
			if err != nil {
				return err
			}
			missingByGroup[group] = selectClaims(claims, isDurable, false)
			if len(missingByGroup[group]) == 0 && !slices.ContainsFunc(cursors, func(cursor *pb.ExtentLogCursor) bool { return cursor.Group == group }) {
				delete(missingByGroup, group)
				confirmGroup(group)
			}
		}
	}
	return nil
}

// addLogPages adds one page of each log to claimsByGroup, and returns the cursors of the logs that have more. It removes a
// group whose log may be incomplete, because node is being rebuilt or has left the set.
func (service *Service) addLogPages(
	ctx context.Context, node uint32, cursors []*pb.ExtentLogCursor, claimsByGroup map[uint32][]*pb.ExtentClaim,
) (remaining []*pb.ExtentLogCursor, err error) {
	received, err := service.callIndex(ctx, node, &pb.ExtentRequest{Kind: &pb.ExtentRequest_ListLogs{ListLogs: &pb.ExtentListLogs{IncludeRecent: true, Cursors: cursors}}})
	if err != nil {
		return nil, err
	}
	for index, page := range received.Pages {
		group := cursors[index].Group
		if !page.IsCaughtUp || extentrpc.ValidateClaims(page.Claims) != nil {
			delete(claimsByGroup, group)
			continue
		}
		if claimsByGroup[group] = append(claimsByGroup[group], page.Claims...); page.HasMore {
			remaining = append(remaining, &pb.ExtentLogCursor{Group: group, Incarnation: page.Cursor.GetIncarnation(), Sequence: page.Cursor.GetSequence()})
		}
	}
	return remaining, nil
}
