package shard

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// scanBatchSize is the number of rows that background work reads at a time.
const scanBatchSize = 256

// termContext is what all components of a Leader share: the clock, the applied state, the log and the network.
type termContext struct {
	// onTrashAdded follows each command that has added an entry to an empty trash.
	onTrashAdded func()

	config    Config
	env       Environment
	view      state.View
	scheduler *task.Scheduler
	random    *rand.Rand
	status    Status
	isStopped bool
	// isReady is false while the leader creates the root directory.
	isReady bool
	// changed is notified for a fragment when it is changed, moved, thawed, recalled or cached.
	changed        task.SignalMap[uint64]
	entryWatches   entryWatchSet
	captureWatches captureWatchSet
	proposals      proposalQueue
	// resumeTasks runs the tasks that a callback of env has woken.
	resumeTasks func()
	// nextSliceLoad is when a read may next load the slices of a large file. Other requests run until then.
	nextSliceLoad clock.Instant
}

// leaderLeasePollInterval applies only while the leader lease has lapsed.
const leaderLeasePollInterval = 5 * time.Millisecond

// counterMap counts the tasks that have marked a fragment.
type counterMap map[uint64]int

// scanBatches calls visit, which may wait, for consecutive batches of the IDs that list returns.
func scanBatches(list func(after uint64, limit int) []uint64, visit func(ids []uint64)) {
	for ids := list(0, scanBatchSize); len(ids) > 0; {
		last := ids[len(ids)-1]
		visit(ids)
		ids = list(last, scanBatchSize)
	}
}

// runPipelined calls run for the indices below count, in order and on up to taskCount tasks. It starts none after the first failure.
func (term *termContext) runPipelined(count, taskCount int, run func(index int) (failure *pb.Reply)) (failure *pb.Reply) {
	nextIndex := 0
	term.scheduler.RunAll(min(count, taskCount), func(int) {
		for nextIndex < count && failure == nil {
			nextIndex++
			if result := run(nextIndex - 1); failure == nil {
				failure = result
			}
		}
	})
	return failure
}

// isValidID reports whether id can be a fragment of this shard.
func (term *termContext) isValidID(id uint64) bool {
	return fragment.GetShard(id) == term.config.Shard && fragment.GetHome(id) != 0
}

func (term *termContext) getOwnAddress() *pb.Address { return term.getPeerAddress(term.config.Site) }

func (term *termContext) getPeerAddress(site uint32) *pb.Address {
	return &pb.Address{Site: site, Shard: term.config.Shard}
}

// getLocalAddress returns the shard of id at this site.
func (term *termContext) getLocalAddress(id uint64) *pb.Address {
	return &pb.Address{Site: term.config.Site, Shard: fragment.GetShard(id)}
}

func (term *termContext) sendOneWay(to *pb.Address, message *pb.Message) {
	message.From, message.To = term.getOwnAddress(), to
	if message.GetStage() != nil || message.GetDeliver() != nil || message.GetCopyEntries() != nil {
		term.status.HandoffBytes += uint64(message.SizeVT())
	}
	term.sendWithFormat(message)
}

func (term *termContext) sendReply(request *pb.Message, reply *pb.Reply) {
	if reply.Code == pb.Code_CODE_UNREACHABLE && request.From.Mount != 0 {
		term.status.RefusalCount++
	}
	class := request.Class
	if len(reply.Grants)+len(reply.Moves)+len(reply.Entries) == 0 && reply.WorkingSet == nil {
		class = pb.Class_CLASS_CONTROL
	}
	term.sendOneWay(request.From, &pb.Message{
		RequestId: request.RequestId, SentAtNs: request.SentAtNs, Class: class, IsPeriodic: request.IsPeriodic, Body: &pb.Message_Reply{Reply: reply},
	})
}

// formatSites returns the names of sites, without repetitions.
func (term *termContext) formatSites(sites ...uint32) string {
	var names []string
	for _, site := range slices.Compact(slices.Sorted(slices.Values(sites))) {
		names = append(names, term.config.GetSiteName(site))
	}
	return strings.Join(names, ", ")
}

func (term *termContext) getHolderAddress(holder lease.Holder) *pb.Address {
	return &pb.Address{Site: holder.Site, Shard: term.config.Shard, Mount: holder.Mount}
}

func newLRU[Key comparable, Value any](size int) *simplelru.LRU[Key, Value] {
	cache, _ := simplelru.NewLRU[Key, Value](size, nil) // Fails only for a size below 1.
	return cache
}

// sleepUntilTick sleeps for about duration. All shards of a site wake at the same wall times, one
// lease.RenewalInterval apart, so their periodic work shares wake-ups, system calls and packets.
func (term *termContext) sleepUntilTick(duration time.Duration) {
	tickTime := clock.GetSiteTickTime(term.env.GetWallTime(), term.config.Site)
	term.scheduler.Sleep((tickTime + duration).Round(lease.RenewalInterval) - tickTime)
}

// awaitCallback calls start and waits until the function that it gets is called. If the term ends first,
// the task is unwound.
func (term *termContext) awaitCallback(start func(finish func())) {
	term.awaitCallbackUntil(task.Never, start)
}

// awaitCallbackUntil is awaitCallback that also returns at deadline.
func (term *termContext) awaitCallbackUntil(deadline clock.Instant, start func(finish func())) {
	var finished task.Signal
	start(func() {
		if !term.isStopped {
			finished.Notify()
			term.resumeTasks()
		}
	})
	term.scheduler.Wait(&finished, deadline)
}

// waitForLeaderLease returns when the applied state is the shard's current state.
func (term *termContext) waitForLeaderLease() {
	for !term.isReady || !term.env.HasLeaderLease() {
		term.scheduler.Sleep(leaderLeasePollInterval)
	}
}

// waitForChange waits until id changes, or at most for timeout.
func (term *termContext) waitForChange(id uint64, timeout time.Duration) {
	term.changed.Wait(term.scheduler, id, term.env.Now().Add(timeout))
}

// drawDuration returns a random duration in [0, limit].
func (term *termContext) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(term.random.Int64N(int64(limit) + 1))
}

// markFragment increments the count of id and returns the function that decrements it.
func (counts counterMap) markFragment(id uint64) (unmark func()) {
	counts[id]++
	return func() {
		if counts[id]--; counts[id] == 0 {
			delete(counts, id)
		}
	}
}

// recordFailure stores failure as the outcome of run.
func (term *termContext) recordFailure(run *execution, failure *pb.Reply) (*state.Result, *pb.Reply) {
	result := term.proposeCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{
		Origin: run.origin, TimeNs: run.timeNs, Operations: []*pb.Operation{{Fragment: run.operations[0].Fragment}},
		Failure: &pb.Outcome{Code: failure.Code, Errno: failure.Errno},
	}}})
	if result.Code == pb.Code_CODE_NOT_OWNER {
		return nil, makeCode(result.Code)
	}
	return result, nil
}

func (term *termContext) listShards() []uint32 {
	shards := make([]uint32, term.config.ShardCount)
	for index := range shards {
		shards[index] = uint32(index)
	}
	return shards
}

func (term *termContext) createRoot() {
	isHome := term.config.Site == fragment.GetHome(fragment.RootID) && term.config.Shard == fragment.GetShard(fragment.RootID)
	if isHome && !term.view.IsOwned(fragment.RootID) && term.view.GetPointer(fragment.RootID) == nil {
		term.recordActiveFormat(term.config.Formats.GetLatest()) // A new cluster has no older program to go back to.
		term.proposeCommand(&pb.Command{Kind: &pb.Command_CreateRoot{CreateRoot: &pb.CreateRoot{TimeNs: term.env.GetWallTime()}}})
	}
	term.isReady = true
}
