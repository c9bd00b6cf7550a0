package kernelcache

import "testing"

func TestAttributeChangeKeepsTheKernelSize(t *testing.T) {
	const resultSize = 50
	for name, test := range map[string]struct {
		announced, expected uint64
		pendingLookupCount  int
	}{
		"newer size":          {announced: 100, expected: 100},
		"older size":          {announced: 10, expected: resultSize},
		"marker":              {announced: SizeMarker, expected: SizeMarker},
		"marker with lookups": {announced: SizeMarker, pendingLookupCount: 1, expected: resultSize},
	} {
		t.Run(name, func(t *testing.T) {
			file := openLeasedFile(100)
			file.cache.updateNode(file.id, func(node *node) {
				node.pages.size.announced, node.pages.size.pendingLookupCount = test.announced, test.pendingLookupCount
			})
			if size := file.cache.KeepKernelSize(file.id, 0, resultSize); size != test.expected {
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
