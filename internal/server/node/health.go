package node

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

const (
	// handoverDelay is how long a failed write is withheld from its store, which may end the process. The
	// node meanwhile announces the cause and hands over its roles.
	handoverDelay = 500 * time.Millisecond
	// writeFailureDuration is how long a failed write counts. The stores repeat their writes more often.
	writeFailureDuration = 5 * time.Second
	// connListInterval is how often the loss of idle connections is read. Most connections of a large site are idle.
	connListInterval = 3 * health.LossInterval
	// saturatedShare is the share of its processors from which a process is slowed by its own load.
	saturatedShare = 0.6
	// usageInterval is the time over which that share is measured. It is shorter than any stall that degrades a node.
	usageInterval = 250 * time.Millisecond
	// saturationDuration is how long the delays of a saturated process remain in the detector's window.
	saturationDuration = 2 * time.Second
	// From bulkBytesPerSecond of file data, a node is transferring. That lasts for transferDuration, in which
	// its queues drain and the delays leave the detector's window.
	bulkBytesPerSecond = 16 << 20
	transferDuration   = 4 * time.Second
)

// healthMonitor supplies the health.Conditions of the process, and holds the resulting state.
type healthMonitor struct {
	// degradation is nil while the node is healthy. Its delays are those at the last change of the cause.
	degradation atomic.Pointer[pb.Degradation]
	reads       diskio.ReadMeter
	// damage is the first damage of the state database or the extent index, or nil.
	damage atomic.Pointer[error]

	// Only the maintenance goroutine uses these. conns were read at lossTime and listed at listTime.
	lossMeter          health.LossMeter
	conns              map[*transport.Conn]*countedConn
	lossTime, listTime clock.Instant

	mutex     sync.Mutex
	lossRates map[uint32]float64
	// writeFailure is the first of a series of failed writes, which lasted from failureStart to failureEnd.
	writeFailure             error
	failureStart, failureEnd clock.Instant
	// cpuTime was read at usageTime.
	cpuTime        time.Duration
	usageTime      clock.Instant
	saturatedUntil clock.Instant
	// transferredBytes was read at transferTime.
	transferredBytes                int64
	transferTime, transferringUntil clock.Instant
}

// handleWriteFailure is the diskio.FailureHandler of all stores.
func (monitor *healthMonitor) handleWriteFailure(err error) {
	monitor.mutex.Lock()
	now := clock.Now()
	if monitor.writeFailure == nil {
		monitor.writeFailure, monitor.failureStart = err, now
	}
	monitor.failureEnd = now
	delay := monitor.failureStart.Add(handoverDelay).Sub(now)
	monitor.mutex.Unlock()
	time.Sleep(delay)
}

func (monitor *healthMonitor) getConditions() health.Conditions {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := clock.Now()
	if now.Sub(monitor.failureEnd) > writeFailureDuration {
		monitor.writeFailure = nil
	}
	if elapsed := now.Sub(monitor.usageTime); elapsed >= usageInterval {
		cpuTime := readCPUTime()
		if float64(cpuTime-monitor.cpuTime) > saturatedShare*float64(elapsed)*float64(runtime.GOMAXPROCS(0)) {
			monitor.saturatedUntil = now.Add(saturationDuration)
		}
		monitor.cpuTime, monitor.usageTime = cpuTime, now
	}
	damage := diskio.RemoveRemedy(monitor.getDamage())
	return health.Conditions{
		WriteFailure: cmp.Or(damage, monitor.writeFailure), IsDamaged: damage != nil,
		IsSaturated: now < monitor.saturatedUntil, IsTransferring: now < monitor.transferringUntil,
		LossRates: monitor.lossRates, ReadDelay: monitor.reads.TakeDelay(),
	}
}

// recordTransfers takes the total of the file data that the node has moved. Bytes that wait for its link count when they leave.
func (monitor *healthMonitor) recordTransfers(totalBytes int64) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := clock.Now()
	if elapsed := now.Sub(monitor.transferTime); elapsed >= usageInterval {
		if float64(totalBytes-monitor.transferredBytes) > bulkBytesPerSecond*elapsed.Seconds() {
			monitor.transferringUntil = now.Add(transferDuration)
		}
		monitor.transferredBytes, monitor.transferTime = totalBytes, now
	}
}

// countedConn is the last reading of a connection. One that is idle is not read until the next listConns.
type countedConn struct {
	transport.SegmentCounts
	isIdle bool
}

func (monitor *healthMonitor) listConns(endpoint *transport.Endpoint) {
	conns := make(map[*transport.Conn]*countedConn, len(monitor.conns))
	for _, conn := range endpoint.ListSiteConns() {
		if conns[conn] = monitor.conns[conn]; conns[conn] == nil {
			conns[conn] = &countedConn{}
		}
		conns[conn].isIdle = false
	}
	monitor.conns = conns
}

func (monitor *healthMonitor) measureLoss(endpoint *transport.Endpoint) {
	now := clock.Now()
	if now.Sub(monitor.lossTime) < health.LossInterval-maintenanceInterval/2 {
		return
	}
	monitor.lossTime = now
	if now.Sub(monitor.listTime) > connListInterval-maintenanceInterval/2 {
		monitor.listConns(endpoint)
		monitor.listTime = now
	}
	for conn, counted := range monitor.conns {
		if counted.isIdle {
			continue
		}
		current, err := conn.GetSegmentCounts()
		if err != nil {
			counted.isIdle = true // It has been closed.
			continue
		}
		sentCount := int(current.SentCount - counted.SentCount)
		monitor.lossMeter.AddSegments(conn.GetPeerIdentity().Node, sentCount, int(int32(current.LostCount-counted.LostCount)))
		counted.SegmentCounts, counted.isIdle = current, sentCount == 0
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.lossRates = monitor.lossMeter.FinishInterval()
}

func readCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading) // It cannot fail for this clock.
	return time.Duration(reading.Nano())
}

// announceHealth is multiraft.Config.OnHealthChange.
func (node *Node) announceHealth(degradation *pb.Degradation) {
	node.health.degradation.Store(degradation)
	node.announcer.updateAll()
	go node.gateway.AnnounceHealth() // The caller holds Raft's lock.
}

func (node *Node) isDegraded(number uint32) bool {
	if number == node.number {
		return node.health.degradation.Load() != nil
	}
	return node.watcher.IsDegraded(number)
}

// hasSuccessor reports that Raft follows another node. A goroutine that a failing store blocks never learns that.
func (replica *shardReplica) hasSuccessor() bool {
	leader := replica.group.GetLeader()
	return leader != 0 && leader != replica.node.number
}
