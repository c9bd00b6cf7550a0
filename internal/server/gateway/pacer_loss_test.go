package gateway

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	bufferDuration = 50 * time.Millisecond
	// lossDetectionDelay is what TCP needs beyond one round trip to retransmit a packet.
	lossDetectionDelay = 30 * time.Millisecond
)

// lossyLink is a bottleneck with a drop-tail buffer of bufferDuration.
type lossyLink struct {
	mbit float64
	rtt  time.Duration
	// lossRate is the probability that a packet is dropped, in each direction.
	lossRate float64
	// All packets are dropped for outageDuration, at random times with a mean distance of one second.
	outageDuration time.Duration
	// At the start of each outage, the bottleneck also stops for stallDuration.
	stallDuration time.Duration
	// schedulingDelay is the greatest extra delay of the receiving host, which is drawn anew every 50 ms.
	schedulingDelay time.Duration
	// packetJitter is the greatest extra delay of each packet. Packets keep their order, so it raises the delay of all.
	packetJitter time.Duration
}

type packet struct {
	length      int64
	probeNumber int64
	isDelivered bool
	echoedTime  time.Duration
	echoedBytes int64
}

// tcpStream delivers its packets in order, so a loss holds back those behind it.
type tcpStream struct {
	pending            []*packet
	isReverse          bool
	retransmittedBytes int64
	onDeliver          func(*packet)
}

type event struct {
	time time.Duration
	run  func()
}

// tcpSimulation runs a pacer whose lanes retransmit what lossyLink drops.
type tcpSimulation struct {
	lossyLink
	random                        *rand.Rand
	pacer                         pacer
	now, emptyTime, outageEndTime time.Duration
	hostDelay, lastArrivalTime    time.Duration
	events                        []event
	bulkLanes                     [bulkLaneCount]tcpStream
	probeLanes, echoLanes         [len(probeLanes)]tcpStream
	chunkCount                    int
	// arrivedBytes includes what waits for the retransmission of an earlier packet.
	arrivedBytes, receivedBytes int64
}

func newTCPSimulation(link lossyLink, seed uint64) *tcpSimulation {
	s := &tcpSimulation{lossyLink: link, random: rand.New(rand.NewPCG(seed, 1)), pacer: newPacer(initialRate)}
	for index := range s.bulkLanes {
		s.bulkLanes[index].onDeliver = func(p *packet) { s.receivedBytes += p.length }
	}
	for index := range s.probeLanes {
		s.echoLanes[index] = tcpStream{isReverse: true, onDeliver: func(p *packet) {
			s.pacer.noteEcho(s.now, p.probeNumber, p.echoedTime, p.echoedBytes, s.probeLanes[index].retransmittedBytes)
		}}
		s.probeLanes[index].onDeliver = func(p *packet) {
			s.sendPacket(&s.echoLanes[index], &packet{probeNumber: p.probeNumber, echoedTime: s.now, echoedBytes: s.receivedBytes})
		}
	}
	s.runFor(time.Second, false)
	return s
}

func (s *tcpSimulation) scheduleEvent(eventTime time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(s.events, eventTime+1, func(e event, target time.Duration) int { return cmp.Compare(e.time, target) })
	s.events = slices.Insert(s.events, index, event{eventTime, run})
}

func (s *tcpSimulation) sendPacket(stream *tcpStream, p *packet) {
	stream.pending = append(stream.pending, p)
	s.transmitPacket(stream, p)
}

func (s *tcpSimulation) transmitPacket(stream *tcpStream, p *packet) {
	departureTime := s.now
	if !stream.isReverse {
		departureTime = max(s.emptyTime, s.now)
	}
	// A full buffer may still have room for a probe.
	isBufferFull := departureTime-s.now > bufferDuration && (p.length > 0 || s.random.IntN(2) == 0)
	if isBufferFull || s.now < s.outageEndTime || s.random.Float64() < s.lossRate {
		s.scheduleEvent(departureTime+s.rtt+lossDetectionDelay, func() {
			stream.retransmittedBytes += max(p.length, 1)
			if p.length > 0 {
				s.pacer.noteRetransmitted(s.now, p.length)
			}
			s.transmitPacket(stream, p)
		})
		return
	}
	if departureTime += getTransmissionTime(p.length, s.mbit*1e6/8); !stream.isReverse {
		s.emptyTime = departureTime
	}
	arrivalTime := departureTime + s.rtt/2
	if !stream.isReverse {
		arrivalTime = max(arrivalTime+s.hostDelay+time.Duration(s.random.Int64N(int64(s.packetJitter)+1)), s.lastArrivalTime)
		s.lastArrivalTime = arrivalTime
	}
	s.scheduleEvent(arrivalTime, func() {
		s.arrivedBytes += p.length
		for p.isDelivered = true; len(stream.pending) > 0 && stream.pending[0].isDelivered; stream.pending = stream.pending[1:] {
			stream.onDeliver(stream.pending[0])
		}
	})
}

// isWindowOpen stands for the congestion windows of the bulk lanes, which hold twice what the path does.
// The acknowledgement of a byte takes half a round trip after its arrival.
func (s *tcpSimulation) isWindowOpen() bool {
	return getTransmissionTime(s.pacer.sentBytes-s.arrivedBytes, s.mbit*1e6/8) < 2*s.rtt-s.rtt/2
}

// runFor returns the share of the link that was delivered, and the 90th percentile of its queueing delay.
func (s *tcpSimulation) runFor(duration time.Duration, hasData bool) (utilisation float64, queueDelay time.Duration) {
	var delays []time.Duration
	startBytes := s.receivedBytes
	for endTime := s.now + duration; s.now < endTime; s.now += simulationStep {
		for len(s.events) > 0 && s.events[0].time <= s.now {
			next := s.events[0]
			s.events = s.events[1:]
			next.run()
		}
		if hasData && s.random.Float64() < simulationStep.Seconds() {
			s.outageEndTime, s.emptyTime = s.now+s.outageDuration, max(s.emptyTime, s.now)+s.stallDuration
		}
		if s.schedulingDelay > 0 && s.now%(50*time.Millisecond) == 0 {
			s.hostDelay = time.Duration(s.random.Int64N(int64(s.schedulingDelay)))
		}
		if (hasData && s.pacer.isProbeDue(s.now)) || s.now%(idleProbeTicks*tickInterval) == 0 {
			lane := &s.probeLanes[s.pacer.probeCount%int64(len(s.probeLanes))]
			s.sendPacket(lane, &packet{probeNumber: s.pacer.noteProbe(s.now, lane.retransmittedBytes)})
		}
		for hasData && s.pacer.getSendDelay(s.now) <= 0 && s.isWindowOpen() {
			chunk := &packet{length: int64(s.pacer.getChunkLength())}
			s.pacer.noteSent(s.now, chunk.length)
			s.chunkCount++
			s.sendPacket(&s.bulkLanes[s.chunkCount%bulkLaneCount], chunk)
		}
		delays = append(delays, max(s.emptyTime-s.now, 0))
	}
	slices.Sort(delays)
	return getTransmissionTime(s.receivedBytes-startBytes, s.mbit*1e6/8).Seconds() / duration.Seconds(), delays[len(delays)*9/10]
}

func TestPacerKeepsALossyLinkFull(t *testing.T) {
	for name, test := range map[string]struct {
		link           lossyLink
		minUtilisation float64
		maxQueueDelay  time.Duration
	}{
		"no-loss":            {lossyLink{}, 0.98, 12 * time.Millisecond},
		"1%-loss":            {lossyLink{lossRate: 0.01}, 0.98, 15 * time.Millisecond},
		"3%-loss":            {lossyLink{lossRate: 0.03}, 0.95, 20 * time.Millisecond},
		"short-outages":      {lossyLink{outageDuration: 10 * time.Millisecond}, 0.95, 25 * time.Millisecond},
		"long-outages":       {lossyLink{outageDuration: 50 * time.Millisecond}, 0.84, 20 * time.Millisecond},
		"jitter-and-loss":    {lossyLink{lossRate: 0.03, schedulingDelay: 40 * time.Millisecond}, 0.85, 40 * time.Millisecond},
		"jitter-and-outages": {lossyLink{outageDuration: 20 * time.Millisecond, schedulingDelay: 30 * time.Millisecond}, 0.8, 40 * time.Millisecond},
		"packet-jitter":      {lossyLink{lossRate: 0.02, packetJitter: 20 * time.Millisecond}, 0.75, 25 * time.Millisecond},
		"stalls-and-loss":    {lossyLink{lossRate: 0.01, outageDuration: 20 * time.Millisecond, stallDuration: 40 * time.Millisecond}, 0.85, bufferDuration},
	} {
		t.Run(name, func(t *testing.T) {
			for seed, mbit := range []float64{1000, 100, 1000} {
				test.link.mbit, test.link.rtt = mbit, 150*time.Millisecond
				s := newTCPSimulation(test.link, uint64(seed))
				s.runFor(3*time.Second, true)
				if utilisation, queueDelay := s.runFor(time.Minute, true); utilisation < test.minUtilisation || queueDelay > test.maxQueueDelay {
					t.Errorf("%g Mbit/s: utilisation %.2f and p90 queueing delay %s, expected at least %g and at most %s",
						mbit, utilisation, queueDelay, test.minUtilisation, test.maxQueueDelay)
				}
			}
		})
	}
}

func TestRecoveryRateFollowsALinkThatBecomesSlower(t *testing.T) {
	for _, mbit := range []float64{900, 700, 400, 100} {
		s := newTCPSimulation(lossyLink{mbit: 1000, rtt: 150 * time.Millisecond}, 1)
		s.runFor(3*time.Second, true)
		s.mbit = mbit
		s.runFor(5*time.Second, true)
		if utilisation, queueDelay := s.runFor(5*time.Second, true); utilisation < 0.95 || queueDelay > 15*time.Millisecond {
			t.Errorf("%g Mbit/s: utilisation %.2f and p90 queueing delay %s, expected at least 0.95 and at most 15 ms", mbit, utilisation, queueDelay)
		}
	}
}

func TestEchoOfAnOvertakenProbeIsIgnored(t *testing.T) {
	p := newPacer(initialRate)
	for number := range int64(3) {
		p.noteProbe(time.Duration(number)*probeInterval, 0)
	}
	if !p.noteEcho(100*time.Millisecond, 1, 0, 20, 0) || !p.noteEcho(time.Second, 0, 0, 10, 0) || p.noteEcho(time.Second, 3, 0, 30, 0) {
		t.Error("expected the echoes of probes 1 and 0 to be accepted, and that of the unsent probe 3 to be refused")
	}
	if p.confirmedBytes != 20 || p.roundTripTime != 100*time.Millisecond-probeInterval {
		t.Errorf("%d bytes are confirmed and the round trip is %s, expected the values of probe 1", p.confirmedBytes, p.roundTripTime)
	}
}
