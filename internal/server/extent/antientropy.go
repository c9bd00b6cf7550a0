package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// maxCursorCount limits the groups of one list_logs request.
	maxCursorCount = 64
	// catchUpRetryInterval separates the attempts of CatchUp.
	catchUpRetryInterval = 250 * time.Millisecond
	// indexCallTimeout ends the wait for the index of a node whose disk stalls.
	indexCallTimeout = 10 * time.Second
)

var errUnreadDisks = errors.New("a disk that is offline or has not been read yet may have the last replica of an extent")

// pollSiblings starts to copy the extents that other members of this node's groups have logged since the last poll.
// No sibling waits for another. Without new entries it costs one request per sibling and no disk write.
// It leaves a group to a running CatchUp, whose paced copies would delay the other groups of that sibling.
func (service *Service) pollSiblings(ctx context.Context) error {
	groupsByNode := map[uint32][]uint32{}
	for group := range service.listGroups() {
		if set := service.config.Shards.GetReplicas(group); extentrpc.IsMember(set, service.config.Node) && !service.rebuilds.hasGroup(group) {
			for _, node := range extentrpc.ListMembers(set) {
				groupsByNode[node] = append(groupsByNode[node], group)
			}
		}
	}
	delete(groupsByNode, service.config.Node)
	for node, groups := range groupsByNode {
		if service.polls[node] == nil {
			service.polls[node] = new(siblingPoll)
		}
		if poll := service.polls[node]; !poll.isRunning.Swap(true) {
			service.workers.Go(func() {
				defer poll.isRunning.Store(false)
				poll.wasFailing = service.logTaskError("anti-entropy", service.pollSibling(ctx, node, groups), poll.wasFailing)
			})
		}
	}
	return service.skipUnneededReplays()
}

// skipUnneededReplays records that mayLackLogEntries has ended for all groups of the node, so that a restart does not begin it again.
func (service *Service) skipUnneededReplays() error {
	if !service.store.HasUnreplayedDisks() {
		return nil
	}
	isVoter := false
	for group := range service.listGroups() {
		set := service.config.Shards.GetReplicas(group)
		if len(set.Voters) == 0 || slices.Contains(set.Learners, service.config.Node) || service.mayLackLogEntries(group) {
			return nil
		}
		isVoter = isVoter || slices.Contains(set.Voters, service.config.Node)
	}
	if !isVoter {
		return nil
	}
	return service.store.SkipReplays()
}

// siblingPoll is the state of the polls of one node. wasFailing belongs to the one that runs.
type siblingPoll struct {
	isRunning  atomic.Bool
	wasFailing bool
}

// pollSibling includes the recent entries once after a learner has been added, so that copyGroup can do without the sibling.
// It does the same for mayLackLogEntries.
func (service *Service) pollSibling(ctx context.Context, node uint32, groups []uint32) (err error) {
	for groups := range slices.Chunk(groups, maxCursorCount) {
		includeRecent := slices.ContainsFunc(groups, func(group uint32) bool {
			log, set := siblingLog{group, node}, service.config.Shards.GetReplicas(group)
			isNeededForReplay := service.store.HasUnreplayedDisks() && !service.lag.hasCopied(log)
			return slices.Contains(set.Voters, node) && (service.lag.getCopiedVersion(log) < set.LearnerVersion || isNeededForReplay)
		})
		err = errors.Join(err, service.copyLogs(ctx, node, groups, includeRecent, func(*pb.ExtentLogPage) error { return nil }))
	}
	return err
}

// CatchUp returns nil once this node, a learner or a voter that lost its disk, has every extent that
// was durable in group when the voters learnt of it. It retries until then, or until ctx ends.
// An extent that is damaged on all reachable voters does not block it, and stays queued for repair.
// One that only an offline or unread disk of a voter may have does, until that disk has returned or has been replaced.
func (service *Service) CatchUp(ctx context.Context, group uint32) error {
	return service.runUnlessClosed(ctx, func(ctx context.Context) error {
		defer service.rebuilds.beginGroup(group)()
		for {
			err := service.copyGroup(ctx, group)
			if err == nil {
				err = service.restoreQueuedReplicas(ctx, group)
			}
			if err == nil {
				return nil
			}
			if clock.SleepFor(ctx, catchUpRetryInterval) != nil {
				return fmt.Errorf("catch up with extent group %d: %w; last attempt: %w", group, ctx.Err(), err)
			}
		}
	})
}

// LoadCatchUps returns the last value of StoreCatchUps, or nil. It is lost if the replicas are.
func (service *Service) LoadCatchUps() (*pb.ExtentCatchUps, error) {
	return service.store.GetCatchUps()
}

// StoreCatchUps makes catchUps durable. It must return before Close is called.
func (service *Service) StoreCatchUps(catchUps *pb.ExtentCatchUps) error {
	return service.store.SetCatchUps(catchUps)
}

// copyGroup copies the logs of the other voters. A majority that has caught up intersects every write
// quorum. If fewer have, the logs of all voters together still have each extent that any voter has.
//
// A learner also counts a voter whose log another has copied since the first knew of the learner. The earlier
// extents of the first are then in the other's log. A later put needs three of the four members, so it has
// reached this learner or that other voter.
//
// The logs of uncopied voters are not needed if another voter has caught up, because those nodes put their extents themselves.
func (service *Service) copyGroup(ctx context.Context, group uint32) error {
	set := service.config.Shards.GetReplicas(group)
	if !extentrpc.IsMember(set, service.config.Node) {
		return fmt.Errorf("node %d is no replica in site map version %d", service.config.Node, set.Version)
	}
	var failures, uncopiedFailures []error
	if service.mayLackLogEntries(group) {
		failures = append(failures, errUnreadDisks)
	}
	isCovered, newestVersion := map[uint32]bool{}, set.Version
	for _, node := range set.Voters {
		if node == service.config.Node {
			continue
		}
		isCaughtUp, hasUnreadDisks, copiedVersions := true, false, map[uint32]uint64(nil)
		err := service.copyLogs(ctx, node, []uint32{group}, true, func(page *pb.ExtentLogPage) error {
			if page.MapVersion < set.Version {
				return fmt.Errorf("node %d has site map version %d, not yet %d", node, page.MapVersion, set.Version)
			}
			isCaughtUp, newestVersion = isCaughtUp && page.IsCaughtUp, max(newestVersion, page.MapVersion)
			hasUnreadDisks, copiedVersions = page.HasUnreadDisks, page.CopiedVersions
			return nil
		})
		if err == nil && hasUnreadDisks {
			err = fmt.Errorf("node %d: %w", node, errUnreadDisks)
		}
		switch {
		case err != nil && slices.Contains(set.UncopiedVoters, node):
			uncopiedFailures = append(uncopiedFailures, err)
		case err != nil:
			failures = append(failures, err)
		case isCaughtUp:
			isCovered[node] = true
			for voter, version := range copiedVersions {
				isCovered[voter] = isCovered[voter] || slices.Contains(set.Learners, service.config.Node) && set.LearnerVersion != 0 && version >= set.LearnerVersion
			}
		}
	}
	// A node with an empty or outdated disk may have read the logs of former voters.
	if current := service.config.Shards.GetReplicas(group); current.Version < newestVersion || !extentrpc.HasSameRoles(current, set) {
		return fmt.Errorf("the extent set of site map version %d may be outdated in version %d", set.Version, max(newestVersion, current.Version))
	}
	if extentrpc.IsMajority(set.Voters, func(node uint32) bool { return isCovered[node] }) {
		return nil
	}
	if len(isCovered) == 0 {
		failures = append(failures, uncopiedFailures...)
	}
	return errors.Join(failures...)
}

// mayLackLogEntries reports whether this node is a voter of group whose disks may have acknowledged replicas that its log lacks.
// It has lost its index and has not read all of its disks, or it has started without a disk and has not yet copied the complete
// logs of the other voters, one of which has each such replica too.
func (service *Service) mayLackLogEntries(group uint32) bool {
	if !service.store.HasUnreadDisks() {
		return false
	}
	voters := service.config.Shards.GetReplicas(group).Voters
	isUncopied := func(node uint32) bool {
		return node != service.config.Node && !service.lag.hasCopied(siblingLog{group, node})
	}
	return slices.Contains(voters, service.config.Node) &&
		(!service.config.IsCaughtUp(group) || service.store.HasUnreplayedDisks() && slices.ContainsFunc(voters, isUncopied))
}

// copyLogs copies the logs of groups at node to their ends.
func (service *Service) copyLogs(ctx context.Context, node uint32, groups []uint32, includeRecent bool, checkPage func(*pb.ExtentLogPage) error) (err error) {
	for len(groups) > 0 {
		var pageErr error
		groups, pageErr = service.copyLogPages(ctx, node, groups, includeRecent, checkPage)
		err = cmp.Or(err, pageErr)
	}
	return err
}

// copyLogPages copies one page of each log, and returns the groups that have more and have not failed.
func (service *Service) copyLogPages(ctx context.Context, node uint32, groups []uint32, includeRecent bool, checkPage func(*pb.ExtentLogPage) error) (remaining []uint32, err error) {
	dropCounts := service.drops.getDropCounts(groups)
	list := &pb.ExtentListLogs{IncludeRecent: includeRecent}
	if list.Cursors, err = service.loadCursors(node, groups); err != nil {
		return nil, err
	}
	received, err := service.callIndex(ctx, node, &pb.ExtentRequest{Kind: &pb.ExtentRequest_ListLogs{ListLogs: list}})
	if err != nil {
		return nil, err
	}
	var failures []error
	for index, page := range received.Pages {
		err := checkPage(page)
		if err == nil {
			err = service.copyLogPage(ctx, node, list.Cursors[index], page, dropCounts[index])
		}
		switch {
		case err != nil:
		case page.HasMore:
			remaining = append(remaining, groups[index])
		default:
			service.lag.recordCopy(siblingLog{groups[index], node}, page)
		}
		failures = append(failures, err)
	}
	return remaining, errors.Join(failures...)
}

func (service *Service) loadCursors(node uint32, groups []uint32) (cursors []*pb.ExtentLogCursor, err error) {
	cursors = make([]*pb.ExtentLogCursor, len(groups))
	for index, group := range groups {
		if cursors[index], err = service.store.GetCursor(group, node); err != nil {
			return nil, err
		}
	}
	return cursors, nil
}

// callIndex sends a request that node answers from its index. The wait is limited, because other work follows it.
func (service *Service) callIndex(ctx context.Context, node uint32, request *pb.ExtentRequest) (extentrpc.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, indexCallTimeout)
	defer cancel()
	return service.client.CallNode(ctx, node, extentrpc.LaneWrite, request, extentrpc.EncodeMessage(request, nil))
}

func (service *Service) copyLogPage(ctx context.Context, node uint32, previous *pb.ExtentLogCursor, page *pb.ExtentLogPage, dropCount uint64) error {
	if err := extentrpc.ValidateClaims(page.Claims); err != nil {
		return err
	}
	if err := service.restoreMissingReplicas(ctx, previous.Group, page.Claims); err != nil {
		return err
	}
	next := &pb.ExtentLogCursor{Group: previous.Group, Incarnation: page.Cursor.GetIncarnation(), Sequence: page.Cursor.GetSequence()}
	return service.drops.runUnlessDropped(next.Group, dropCount, func() error {
		if next.Incarnation == previous.Incarnation && next.Sequence == previous.Sequence {
			return nil
		}
		return service.store.SetCursor(node, next)
	})
}

func (service *Service) handleListLogs(list *pb.ExtentListLogs) (extentrpc.Response, error) {
	if len(list.GetCursors()) > maxCursorCount {
		return extentrpc.Response{}, fmt.Errorf("%w: %d cursors exceed the limit of %d", extentrpc.ErrInvalid, len(list.Cursors), maxCursorCount)
	}
	minAge := service.config.Intervals.AntiEntropy
	if list.GetIncludeRecent() {
		minAge = 0
	}
	result := &pb.ExtentResponse{}
	for _, cursor := range list.GetCursors() {
		if !block.IsGroupNumber(cursor.Group, service.config.ShardCount) {
			return extentrpc.Response{}, fmt.Errorf("%w: %d is no extent group of %d shards", extentrpc.ErrInvalid, cursor.Group, service.config.ShardCount)
		}
		set, copiedVersions := service.config.Shards.GetReplicas(cursor.Group), map[uint32]uint64{}
		for _, voter := range set.Voters {
			if version := service.lag.getCopiedVersion(siblingLog{cursor.Group, voter}); version > 0 && len(set.Learners) > 0 {
				copiedVersions[voter] = version
			}
		}
		isCaughtUp := list.IncludeRecent && service.isCaughtUpVoter(cursor.Group)
		hasUnreadDisks := list.IncludeRecent && service.mayLackLogEntries(cursor.Group)
		page, err := service.store.ListLog(cursor, minAge)
		if err != nil {
			return extentrpc.Response{}, err
		}
		page.MapVersion, page.IsCaughtUp, page.HasUnreadDisks, page.CopiedVersions = set.Version, isCaughtUp, hasUnreadDisks, copiedVersions
		result.Pages = append(result.Pages, page)
	}
	return extentrpc.Response{ExtentResponse: result}, nil
}
