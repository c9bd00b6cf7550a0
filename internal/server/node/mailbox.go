package node

import (
	"runtime"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/netyield"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// priority selects a queue of a mailbox. Each has its own bounds, so that a flood of requests
// cannot displace the messages that keep leases alive or that finish work already admitted.
type priority int

const (
	// priorityLiveness has the messages whose delay makes a peer suspect or gets a mount fenced.
	priorityLiveness priority = iota
	priorityPeerRenewal
	// priorityRenewal has the heartbeats and acknowledgements of mounts, which can be thousands.
	priorityRenewal
	priorityControl
	priorityRead
	// priorityLoad has the short loads for which no application waits. A launch gives each shard thousands.
	priorityLoad
	// priorityBulk has the requests and replies between shards that each cover hundreds of files.
	priorityBulk
	// priorityPrefetch has the messages of unlikely guesses, and the loads of guessed directories with their files. It waits for the node's throttle.
	priorityPrefetch
	// priorityMutation waits while the group's log is congested.
	priorityMutation
	priorityCount
)

const (
	// maxBatchLength limits the messages of one priority between two rounds of applies and timers.
	maxBatchLength = 128
	// A time slice limits them too, because their costs and the node's speed vary a hundredfold. It is as
	// long as the round's heartbeats took, within these bounds, so that those cannot starve the requests.
	minTimeSlice = 2 * time.Millisecond
	maxTimeSlice = 50 * time.Millisecond
	// maxHeartbeatTime is added to the time slices of the priorities up to priorityRenewal.
	maxHeartbeatTime = 200 * time.Millisecond
	// maxHeartbeatWait is how long those priorities wait for the rest of a round. In a starved process each yield takes longer than that,
	// and a round has many.
	maxHeartbeatWait = 100 * time.Millisecond
	// yieldInterval is how long Raft's heartbeats wait for each busy shard. Go preempts only after 10 ms.
	yieldInterval = 500 * time.Microsecond
	// One in networkYieldDivisor of the yields waits for the network, which costs an idle node a wake-up.
	networkYieldDivisor = 4
	// minBulkLength is the number of fragments from which a message has priorityBulk.
	minBulkLength = 32
	// A round takes one bulk message, and one more for each bulkShareDivisor of the messages before it.
	// Other messages and applies then wait for one of a burst, and a flood of them does not starve it.
	bulkShareDivisor = 16
	// maxMutationBatchLength makes the backlog of a saturated shard wait here, where reads pass it.
	maxMutationBatchLength = 16
)

func getPriority(message *pb.Message) priority {
	if message.Class == pb.Class_CLASS_SPECULATIVE || message.GetPush() != nil || message.GetLoad().GetListedFileBytes() > 0 {
		return priorityPrefetch
	}
	if isBulk(message) {
		return priorityBulk
	}
	if message.Class == pb.Class_CLASS_PREFETCH && message.GetLoad() != nil {
		return priorityLoad
	}
	switch body := message.Body.(type) {
	case *pb.Message_Heartbeat, *pb.Message_RecallAck:
		if message.From.GetMount() != 0 {
			return priorityRenewal
		}
		return priorityPeerRenewal
	case *pb.Message_Probe:
		return priorityLiveness
	case *pb.Message_Reply:
		if len(body.Reply.GetGrants())+len(body.Reply.GetMoves())+len(body.Reply.GetEntries()) == 0 {
			return priorityLiveness
		}
		return priorityControl
	case *pb.Message_Read, *pb.Message_ReadPage, *pb.Message_Load, *pb.Message_Inspect, *pb.Message_AuditExtents, *pb.Message_FindChildren, *pb.Message_Trash:
		return priorityRead
	case *pb.Message_Mutation, *pb.Message_Move:
		return priorityMutation
	default:
		return priorityControl
	}
}

func isBulk(message *pb.Message) bool {
	if read := message.GetRead(); read != nil {
		return message.From.GetMount() == 0 && read.BringsNeighbors && fragment.IsDirectory(message.Fragment)
	}
	if message.GetWorkingSet() != nil ||
		len(message.GetLoad().GetFragments())+len(message.GetMove().GetFragments())+len(message.GetInspect().GetFragments()) >= minBulkLength {
		return true
	}
	tree := message.GetTreeRequest()
	return len(message.GetReply().GetGrants())+len(tree.GetFreeze().GetTargets())+len(tree.GetCapture().GetTargets()) >= minBulkLength
}

// mailbox is the input of one goroutine. Any goroutine may add to it without blocking.
type mailbox struct {
	// wake has an element whenever something was added since the consumer last received from it.
	wake chan struct{}
	// These belong to the consumer: when it last let other goroutines run, and the time slice of its round.
	lastYield time.Time
	timeSlice time.Duration
	// hasPrefetched states that it has dispatched a message for which no application waits since lastYield.
	hasPrefetched bool
	yieldCount    int
	// serveHeartbeats, unless it is nil, interrupts a round maxHeartbeatWait after heartbeatsServedAt. It calls runHeartbeats.
	serveHeartbeats    func()
	heartbeatsServedAt time.Time

	mutex sync.Mutex
	// functions are never dropped. Their producers bound them: Raft by its flow control, and the
	// shard's leader by the operations that it has in flight.
	functions []func()
	queues    [priorityCount]messageQueue
}

func newMailbox() *mailbox { return &mailbox{wake: make(chan struct{}, 1)} }

// Post queues function.
func (box *mailbox) Post(function func()) {
	box.mutex.Lock()
	box.functions = append(box.functions, function)
	box.mutex.Unlock()
	sendWakeup(box.wake)
}

func (box *mailbox) addMessage(message *pb.Message, byteCount int) admission {
	queue := &box.queues[getPriority(message)]
	box.mutex.Lock()
	result := queue.addMessage(message, byteCount)
	box.mutex.Unlock()
	sendWakeup(box.wake)
	return result
}

// yieldProcessor lets other goroutines run once per yieldInterval. After a prefetch, those always include the readers of all sockets.
func (box *mailbox) yieldProcessor() {
	if time.Since(box.lastYield) < yieldInterval {
		return
	}
	if box.yieldCount++; box.hasPrefetched || box.yieldCount%networkYieldDivisor == 0 {
		netyield.YieldToNetwork()
	} else {
		runtime.Gosched()
	}
	box.lastYield, box.hasPrefetched = time.Now(), false
}

// runFunctions runs the functions that are queued now.
func (box *mailbox) runFunctions() {
	box.mutex.Lock()
	functions := box.functions
	box.functions = nil
	box.mutex.Unlock()
	for _, function := range functions {
		function()
		box.yieldToHeartbeats()
	}
}

// yieldToHeartbeats is yieldProcessor for a point between two messages or functions.
func (box *mailbox) yieldToHeartbeats() {
	if box.yieldProcessor(); box.serveHeartbeats != nil && time.Since(box.heartbeatsServedAt) >= maxHeartbeatWait {
		box.serveHeartbeats()
	}
}

// runHeartbeats passes the messages up to priorityRenewal to dispatch, for about maxHeartbeatTime. It does not yield, so that
// its caller can publish their renewals at once.
func (box *mailbox) runHeartbeats(isPaused func(priority) bool, dispatch func(*pb.Message)) {
	start, lengths := time.Now(), box.getLengths()
	for queued := priorityLiveness; queued <= priorityRenewal; queued++ {
		for count := 0; count < lengths[queued] && !isPaused(queued) && (count == 0 || time.Since(start) < maxHeartbeatTime); count++ {
			dispatch(box.takeMessage(queued))
		}
	}
	box.heartbeatsServedAt = time.Now()
}

// runRound passes a batch of each priority that is not paused to dispatch. hasBacklog reports that a batch
// left messages, which keeps the mailbox awake. hasSkipped reports messages of paused priorities.
func (box *mailbox) runRound(isPaused func(priority) bool, dispatch func(*pb.Message)) (hasBacklog, hasSkipped bool) {
	roundStart, totalCount := time.Now(), 0
	box.timeSlice = minTimeSlice
	for index, length := range box.getLengths() {
		queued := priority(index)
		if length == 0 {
			continue
		}
		if isPaused(queued) {
			hasSkipped = true
			continue
		}
		count, limit, sliceEnd := 0, min(length, getBatchLimit(queued, totalCount)), time.Since(roundStart)+box.timeSlice
		if queued <= priorityRenewal {
			sliceEnd += maxHeartbeatTime
		}
		for ; count < limit && (count == 0 || time.Since(roundStart) < sliceEnd); count++ {
			message := box.takeMessage(queued)
			box.hasPrefetched = box.hasPrefetched || message.Class == pb.Class_CLASS_PREFETCH || queued == priorityPrefetch
			if dispatch(message); queued <= priorityRenewal {
				box.yieldProcessor()
			} else {
				box.yieldToHeartbeats()
			}
		}
		if queued <= priorityRenewal {
			box.heartbeatsServedAt = time.Now()
			box.timeSlice = min(max(time.Since(roundStart), minTimeSlice), maxTimeSlice)
		}
		totalCount, hasBacklog = totalCount+count, hasBacklog || count < length
	}
	if hasBacklog {
		sendWakeup(box.wake)
	}
	return hasBacklog, hasSkipped
}

// getBatchLimit returns how many messages of a priority a round takes after earlierCount others.
func getBatchLimit(queued priority, earlierCount int) int {
	switch queued {
	case priorityLiveness, priorityRenewal:
		return maxQueuedMessages
	case priorityBulk:
		return 1 + earlierCount/bulkShareDivisor
	case priorityPrefetch:
		return 1
	case priorityMutation:
		return maxMutationBatchLength
	default:
		return maxBatchLength
	}
}

func (box *mailbox) getLengths() (lengths [priorityCount]int) {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	for index := range lengths {
		lengths[index] = box.queues[index].getLength()
	}
	return lengths
}

func (box *mailbox) takeMessage(queued priority) *pb.Message {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	return box.queues[queued].takeMessage()
}

// sendWakeup makes a channel of capacity 1 ready.
func sendWakeup(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
