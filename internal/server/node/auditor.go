package node

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	maxAuditsInFlight   = 64
	auditResendInterval = time.Second
	auditTimeout        = 2 * fragment.RefusalTimeout
)

// auditor asks the owners of files what must happen to extents.
type auditor struct {
	from        *pb.Address
	sendMessage func(*pb.Message)
	slots       *semaphore.Weighted

	mutex sync.Mutex
	// lastRequestID starts at a random value, so that a reply to an earlier process matches nothing.
	lastRequestID uint64
	pending       map[uint64]chan *pb.Reply
}

func newAuditor(site, node uint32, sendMessage func(*pb.Message)) *auditor {
	return &auditor{
		from: &pb.Address{Site: site, Node: node}, sendMessage: sendMessage, slots: semaphore.NewWeighted(maxAuditsInFlight),
		lastRequestID: rand.Uint64() >> 1, pending: map[uint64]chan *pb.Reply{},
	}
}

// auditItem is a claim and the element of the result that belongs to it.
type auditItem struct {
	claim   *pb.ExtentClaim
	verdict *pb.ExtentVerdict
}

// auditClaims is an extent.Auditor. The verdict stays UNKNOWN if the owner of the claim's file gave
// no answer, so that one unreachable site does not stop the collection of other sites' files.
func (auditor *auditor) auditClaims(ctx context.Context, claims []*pb.ExtentClaim) ([]pb.ExtentVerdict, error) {
	return auditor.collectVerdicts(ctx, claims, false)
}

// collectVerdicts is auditClaims with AuditExtents.ignores_trash.
func (auditor *auditor) collectVerdicts(ctx context.Context, claims []*pb.ExtentClaim, ignoresTrash bool) ([]pb.ExtentVerdict, error) {
	verdicts := make([]pb.ExtentVerdict, len(claims))
	itemsByShard := map[uint32][]auditItem{}
	for index, claim := range claims {
		shard := fragment.GetShard(claim.File)
		itemsByShard[shard] = append(itemsByShard[shard], auditItem{claim, &verdicts[index]})
	}
	var group sync.WaitGroup
	for _, items := range itemsByShard {
		slices.SortFunc(items, func(left, right auditItem) int { return cmp.Compare(left.claim.File, right.claim.File) })
		group.Go(func() { auditor.auditItems(ctx, items, ignoresTrash) })
	}
	group.Wait()
	return verdicts, ctx.Err()
}

// auditItems asks the owner of the first item's file about all items. It divides those that this
// owner does not know into two concurrent halves, so N deleted files cost log N round trips.
func (auditor *auditor) auditItems(ctx context.Context, items []auditItem, ignoresTrash bool) {
	if len(items) == 0 {
		return
	}
	routingFile := items[0].claim.File
	reply, err := auditor.requestVerdicts(ctx, items, ignoresTrash)
	if err != nil {
		return // A leader always answers, so the shard has none and the other items would wait in vain too.
	}
	var remaining []auditItem
	for index, item := range items {
		switch {
		case reply.Code == pb.Code_CODE_OK && len(reply.Verdicts) == len(items):
			*item.verdict = reply.Verdicts[index]
		case reply.Code == pb.Code_CODE_GONE && item.claim.File == routingFile:
			*item.verdict = pb.ExtentVerdict_EXTENT_VERDICT_FREE
		}
		if *item.verdict == pb.ExtentVerdict_EXTENT_VERDICT_UNKNOWN && item.claim.File != routingFile {
			remaining = append(remaining, item)
		}
	}
	var group sync.WaitGroup
	group.Go(func() { auditor.auditItems(ctx, remaining[:len(remaining)/2], ignoresTrash) })
	auditor.auditItems(ctx, remaining[len(remaining)/2:], ignoresTrash)
	group.Wait()
}

func (auditor *auditor) requestVerdicts(ctx context.Context, items []auditItem, ignoresTrash bool) (*pb.Reply, error) {
	if err := auditor.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer auditor.slots.Release(1)
	file, audit := items[0].claim.File, &pb.AuditExtents{Site: auditor.from.Site, IgnoresTrash: ignoresTrash}
	for _, item := range items {
		audit.Claims = append(audit.Claims, item.claim)
	}
	message := &pb.Message{Class: pb.Class_CLASS_PREFETCH, Fragment: file, Body: &pb.Message_AuditExtents{AuditExtents: audit}}
	return auditor.callShard(ctx, fragment.GetShard(file), message, auditTimeout)
}

// callShard addresses message to shard at this site, and repeats it until it has the reply.
func (auditor *auditor) callShard(ctx context.Context, shard uint32, message *pb.Message, timeout time.Duration) (*pb.Reply, error) {
	requestID, replies := auditor.addRequest()
	defer auditor.removeRequest(requestID)
	message.From, message.To, message.RequestId = auditor.from, &pb.Address{Site: auditor.from.Site, Shard: shard}, requestID
	for range timeout / auditResendInterval {
		auditor.sendMessage(message)
		select {
		case reply := <-replies:
			return reply, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(auditResendInterval):
		}
	}
	return nil, fmt.Errorf("no reply from shard %d within %v", shard, timeout)
}

func (auditor *auditor) addRequest() (uint64, chan *pb.Reply) {
	auditor.mutex.Lock()
	defer auditor.mutex.Unlock()
	auditor.lastRequestID++
	replies := make(chan *pb.Reply, 1)
	auditor.pending[auditor.lastRequestID] = replies
	return auditor.lastRequestID, replies
}

func (auditor *auditor) removeRequest(requestID uint64) {
	auditor.mutex.Lock()
	defer auditor.mutex.Unlock()
	delete(auditor.pending, requestID)
}

func (auditor *auditor) receiveReply(message *pb.Message) {
	auditor.mutex.Lock()
	defer auditor.mutex.Unlock()
	if replies, isPending := auditor.pending[message.RequestId]; isPending && message.GetReply() != nil {
		delete(auditor.pending, message.RequestId)
		replies <- message.GetReply()
	}
}
