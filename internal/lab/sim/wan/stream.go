package wan

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// stream is one direction of one connection. One goroutine reads and schedules its segments, and
// another delivers them.
type stream struct {
	source, target *net.TCPConn
	direction      *Direction
	gates          gateSet
	extraDelayNs   *atomic.Int64
	// segmentAdded and windowReleased each wake the other goroutine, and hold at most one signal.
	segmentAdded, windowReleased chan struct{}

	mutex sync.Mutex
	// queue holds the segments in transit in the order read. Only its last one can have an error.
	queue []segment
	// heldBytes counts the bytes that were read and not yet written.
	heldBytes int
}

func newStream(source, target *net.TCPConn, direction *Direction, routeGates gateSet, extraDelayNs *atomic.Int64) *stream {
	return &stream{
		source:         source,
		target:         target,
		direction:      direction,
		gates:          slices.Concat(gateSet{&direction.gate}, routeGates),
		extraDelayNs:   cmp.Or(extraDelayNs, new(atomic.Int64)),
		segmentAdded:   make(chan struct{}, 1),
		windowReleased: make(chan struct{}, 1),
	}
}

// readSegments queues what the source sends, up to and including the end of the stream.
func (s *stream) readSegments(ctx context.Context) {
	for {
		next := readSegment(s.source, s.direction)
		if s.gates.waitUntilOpen(ctx) != nil {
			return
		}
		departureTime := s.addSegment(next)
		if next.err != nil || sleepUntil(ctx, departureTime.Add(-maxQueueDelay)) != nil {
			return
		}
		for s.isWindowFull() {
			if waitForSignal(ctx, s.windowReleased) != nil {
				return
			}
		}
	}
}

// deliverSegments writes each segment at its arrival time. It returns an error if the connection
// must be reset, and nil once this direction alone has ended.
func (s *stream) deliverSegments(ctx context.Context) error {
	for {
		if err := s.waitForArrival(ctx); err != nil {
			return err
		}
		arrived := s.takeArrivedSegments()
		end := arrived[len(arrived)-1].err
		byteCount, err := writeSegments(s.target, arrived, &s.direction.byteCount)
		s.releaseWindow(byteCount)
		switch {
		case err != nil:
			// The opposite stream reports the closed target, after its last bytes and the delay.
			return nil
		case errors.Is(end, io.EOF):
			_ = s.target.CloseWrite() // This fails only for a closed target.
			return nil
		case end != nil:
			return end
		}
	}
}

// waitForArrival returns nil once the first queued segment has arrived.
func (s *stream) waitForArrival(ctx context.Context) error {
	for {
		arrivalTime, ok := s.getFirstArrivalTime()
		if !ok {
			if err := waitForSignal(ctx, s.segmentAdded); err != nil {
				return err
			}
			continue
		}
		if err := sleepUntil(ctx, arrivalTime); err != nil || s.gates.isOpen() {
			return err
		}
		if err := s.gates.waitUntilOpen(ctx); err != nil {
			return err
		}
		s.retransmitSegments()
	}
}

func (s *stream) addSegment(next segment) (departureTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	departureTime, next.arrivalTime = s.direction.scheduleSegment(len(next.data))
	next.arrivalTime = next.arrivalTime.Add(time.Duration(s.extraDelayNs.Load()))
	s.queue = append(s.queue, next)
	s.heldBytes += len(next.data)
	sendSignal(s.segmentAdded)
	return departureTime
}

func (s *stream) retransmitSegments() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.queue {
		_, s.queue[index].arrivalTime = s.direction.scheduleSegment(len(s.queue[index].data))
	}
}

func (s *stream) getFirstArrivalTime() (arrivalTime time.Time, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		return time.Time{}, false
	}
	return s.queue[0].arrivalTime, true
}

// takeArrivedSegments removes the first segment, and the following ones that have arrived too.
func (s *stream) takeArrivedSegments() []segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, now := 1, time.Now()
	for count < len(s.queue) && !s.queue[count].arrivalTime.After(now) {
		count++
	}
	arrived := s.queue[:count:count]
	s.queue = s.queue[count:]
	return arrived
}

func (s *stream) releaseWindow(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heldBytes -= byteCount
	sendSignal(s.windowReleased)
}

func (s *stream) isWindowFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.heldBytes >= s.direction.getShape().getWindow()
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
