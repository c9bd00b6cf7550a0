package wan

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueueDelay is the size of a bottleneck's buffer. Senders that do not pace themselves fill
	// it, and so add this delay to all other traffic in that direction.
	maxQueueDelay = 50 * time.Millisecond
	// segmentDuration is the transmission time of the largest segment, which arrives as a whole.
	segmentDuration  = 2 * time.Millisecond
	minSegmentLength = 1500
	maxSegmentLength = 256 << 10
	// receiveWindow is how many bytes a connection holds for a receiver that does not read, beyond
	// those that the link itself holds.
	receiveWindow = 4 << 20
)

// Link joins two sites, A and B.
type Link struct {
	AToB, BToA Direction
}

// Shape is the latency and the bandwidth of a link.
type Shape struct {
	RTT time.Duration
	// Mbit is the bandwidth of each direction in Mbit/s. Zero means unlimited.
	Mbit float64
}

// NewLink returns a link that is up.
func NewLink(shape Shape) *Link {
	link := &Link{}
	link.SetShape(shape)
	return link
}

// SetShape changes the link for the bytes sent from now on.
func (l *Link) SetShape(shape Shape) {
	l.AToB.shape.Store(&shape)
	l.BToA.shape.Store(&shape)
}

// GetShape returns the link's current shape.
func (l *Link) GetShape() Shape { return l.AToB.getShape() }

// SetDown cuts or restores both directions.
func (l *Link) SetDown(isDown bool) {
	l.AToB.SetDown(isDown)
	l.BToA.SetDown(isDown)
}

// Direction is one direction of a Link.
type Direction struct {
	gate      Gate
	shape     atomic.Pointer[Shape]
	byteCount atomic.Int64

	mutex sync.Mutex
	// idleTime is when the bottleneck will have serialized all bytes scheduled so far.
	idleTime time.Time
}

// SetDown cuts or restores this direction.
func (d *Direction) SetDown(isDown bool) { d.gate.SetClosed(isDown) }

// IsDown reports whether this direction is cut.
func (d *Direction) IsDown() bool { return d.gate.IsClosed() }

// GetByteCount returns the number of TCP payload bytes that have arrived in this direction.
func (d *Direction) GetByteCount() int64 { return d.byteCount.Load() }

func (d *Direction) getShape() Shape { return *d.shape.Load() }

// scheduleSegment queues length bytes at the bottleneck. It returns when they will have left it,
// and when they arrive.
func (d *Direction) scheduleSegment(length int) (departureTime, arrivalTime time.Time) {
	shape := d.getShape()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); d.idleTime.Before(now) {
		d.idleTime = now
	}
	d.idleTime = d.idleTime.Add(shape.GetTransmissionTime(int64(length)))
	return d.idleTime, d.idleTime.Add(shape.RTT / 2)
}

// GetTransmissionTime returns the time that one direction needs to serialize byteCount bytes.
func (s Shape) GetTransmissionTime(byteCount int64) time.Duration {
	if s.Mbit == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) * 8 / s.Mbit * float64(time.Microsecond))
}

// getBytesPer returns the number of bytes serialized in duration, or 0 without a bandwidth limit.
func (s Shape) getBytesPer(duration time.Duration) int {
	return int(s.Mbit * 1e6 / 8 * duration.Seconds())
}

func (s Shape) getSegmentLength() int {
	if s.Mbit == 0 {
		return maxSegmentLength
	}
	return min(max(s.getBytesPer(segmentDuration), minSegmentLength), maxSegmentLength)
}

// getWindow bounds the bytes that the emulator holds for one direction of one connection.
func (s Shape) getWindow() int {
	return s.getBytesPer(s.RTT/2+maxQueueDelay) + receiveWindow
}
