package gateway

import (
	"maps"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// maxPriorityCount bounds Gateway.priorities. An evicted call keeps its class.
const maxPriorityCount = 1 << 15

// classRanks orders the classes. Rank 0 is sent first.
var classRanks = [classCount]int{
	pb.Class_CLASS_CONTROL: 0, pb.Class_CLASS_DEMAND: 1, pb.Class_CLASS_PREFETCH: 2, pb.Class_CLASS_SPECULATIVE: 3, pb.Class_CLASS_MIGRATION: 4,
}

func isHigherClass(class, other pb.Class) bool { return classRanks[class] < classRanks[other] }

// Priority is the class of one or more calls. It can rise while they run.
type Priority struct {
	mutex    sync.Mutex
	class    pb.Class
	watchers map[*func(pb.Class)]struct{}
}

// NewPriority returns a Priority of the given class.
func NewPriority(class pb.Class) *Priority { return &Priority{class: clampClass(class)} }

// GetClass returns the current class.
func (p *Priority) GetClass() pb.Class {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.class
}

// Promote moves the queued requests and responses of the calls to class, if that is a higher one.
// It never blocks.
func (p *Priority) Promote(class pb.Class) {
	class = clampClass(class)
	var watchers []*func(pb.Class)
	p.mutex.Lock()
	if isHigherClass(class, p.class) {
		p.class, watchers = class, slices.Collect(maps.Keys(p.watchers))
	}
	p.mutex.Unlock()
	for _, watcher := range watchers {
		(*watcher)(class)
	}
}

// watchClass returns the current class and calls watcher for later promotions, in any order, until stop.
func (p *Priority) watchClass(watcher func(pb.Class)) (class pb.Class, stop func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.watchers == nil {
		p.watchers = map[*func(pb.Class)]struct{}{}
	}
	p.watchers[&watcher] = struct{}{}
	return p.class, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.watchers, &watcher)
	}
}

// promoteCall returns the Priority of a call that another node sent, raised to at least class. It
// serves both the request and its promotions, which can arrive in either order.
func (g *Gateway) promoteCall(id uint64, class pb.Class) *Priority {
	priority := NewPriority(class)
	if existing, found, _ := g.priorities.PeekOrAdd(id, priority); found {
		existing.Promote(class)
		return existing
	}
	return priority
}

func newPromotionSignal(id uint64, class pb.Class) *pb.GatewaySignal {
	return &pb.GatewaySignal{Body: &pb.GatewaySignal_Promotion{Promotion: &pb.GatewayPromotion{Call: id, Class: class}}}
}
