package kernelcache

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
)

func TestAttributeChangeKeepsTheKernelSize(t *testing.T) {
	const resultSize = 50
	for name, test := range map[string]struct {
		announced, expected uint64
		pendingLookupCount  int
	}{
		"newer size":          {announced: 100, expected: 100},
		"older size":          {announced: 10, expected: resultSize},
		"marker":              {announced: SizeMarker, expected: SizeMarker},
		"marker with lookups": {announced: SizeMarker, pendingLookupCount: 1, expected: SizeMarker},
	} {
		t.Run(name, func(t *testing.T) {
			file := openLeasedFile(100)
			file.cache.updateNode(file.id, func(node *node) {
				node.pages.handleEvent(coherence.SizeImposed{Size: test.announced})
				node.pages.size.pendingLookupCount = test.pendingLookupCount
			})
			if size := file.cache.keepKernelSize(file.id, new(LockedCall), resultSize); size != test.expected {
				t.Errorf("the reply has size %d, expected %d", size, test.expected)
			}
			file.cache.updateNode(file.id, func(node *node) {
				if areLookupsDelayed := node.pages.size.misplacedAt != 0; areLookupsDelayed != (test.expected == SizeMarker) {
					t.Errorf("lookups wait for the reply: %t, expected that only for the marker", areLookupsDelayed)
				}
			})
		})
	}
}

func TestImposedSizeIsTheMarkerIfTheKernelIsLikelyToHaveAnotherSize(t *testing.T) {
	const size = 100
	for name, test := range map[string]struct {
		updateNode func(*node)
		expected   uint64
	}{
		"read-only file":    {func(*node) {}, size},
		"file with stores":  {func(node *node) { node.pages.storerCount = 1 }, size},
		"file with appends": {func(node *node) { ignoreDecrease(node); node.pages.restoration.appenderCount = 1 }, size},
		"contended file":    {func(node *node) { node.contendedUntil = getNow().addDuration(time.Hour) }, SizeMarker},
		"ignored decrease":  {ignoreDecrease, SizeMarker},
	} {
		t.Run(name, func(t *testing.T) {
			file := openLeasedFile(size)
			file.fillFirstPage(t, func() {})
			file.cache.updateNode(file.id, test.updateNode)
			attributes, dropCount := file.buildAttributes(), file.dropCount.Load()
			file.cache.PrepareImposedSize(&attributes, &LockedCall{thread: 1})
			if isDropped := file.dropCount.Load() > dropCount; attributes.Size != test.expected || isDropped != (test.expected == SizeMarker) {
				t.Errorf("the reply has size %d with isDropped %t, expected %d, and a drop only for the marker", attributes.Size, isDropped, test.expected)
			}
		})
	}
}

func TestImposedMarkerFollowsAWaitingFill(t *testing.T) {
	file := openLeasedFile(100)
	waiting := &fill{waitingSince: getNow(), wakeup: make(chan struct{}, 1)}
	file.cache.updateNode(file.id, func(node *node) { node.pages.handleEvent(coherence.MarkerSet{}); node.pages.fills = []*fill{waiting} })
	file.cache.PrepareImposedSize(new(file.buildAttributes()), new(LockedCall))
	file.cache.updateNode(file.id, func(node *node) {
		if delay := time.Duration(node.pages.size.misplacedAt - waiting.waitingSince); delay < fillTimeout {
			t.Errorf("the reply delayed the lookups of an unfinished READ after %v, expected at least %v", delay, fillTimeout)
		}
	})
}

func (file *leasedFile) UseInode(_ uint64, _ func() bool, use func(func() (uint64, error))) error {
	use(func() (uint64, error) { return file.size.Load(), nil })
	return nil
}

func (*leasedFile) RaiseSize(uint64, uint64) error { return nil }

// ignoreDecrease records that the kernel may still have the marker.
func ignoreDecrease(node *node) { node.pages.handleEvent(coherence.RaiseSent{Size: SizeMarker}) }

func TestLookupWithTheMarkerDoesNotHideAStalledCall(t *testing.T) {
	file, stalled, lookup := openLeasedFile(100), new(LockedCall), new(LockedCall)
	lookup.hasEnded.Store(true)
	file.cache.reportEvent(file.id, coherence.MarkerSet{})
	file.cache.keepKernelSize(file.id, stalled, 100)
	file.cache.keepKernelSize(file.id, lookup, 100)
	file.cache.updateNode(file.id, func(node *node) {
		if node.pages.size.misplacedCall != stalled {
			t.Error("the size may be lowered before the stalled call has stored the marker, expected a wait for that call")
		}
	})
}
