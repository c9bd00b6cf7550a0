package fsck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const nodePollInterval = time.Second

// absentNodeSet has the nodes that were seen down or starting during a repair. A cached extent is on
// one node only, so the search for the extents of a removed site may have missed it.
type absentNodeSet struct {
	client *admin.Client

	mutex sync.Mutex
	names map[string]bool
	// searchCounts has the latest IncompleteSearchCount of each node. Its change shows an outage between two polls.
	searchCounts        map[string]uint64
	hasIncompleteSearch bool
}

func newAbsentNodeSet(client *admin.Client) *absentNodeSet {
	return &absentNodeSet{client: client, names: map[string]bool{}, searchCounts: map[string]uint64{}}
}

func (set *absentNodeSet) addAbsentNodes(sites []admin.SiteStatus) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, site := range sites {
		for _, node := range site.Nodes {
			if node.State == "down" || node.State == "starting" {
				set.names[node.Name] = true
			}
			if previous, exists := set.searchCounts[node.Name]; exists && previous != node.IncompleteSearchCount {
				set.hasIncompleteSearch = true
			}
			set.searchCounts[node.Name] = node.IncompleteSearchCount
		}
	}
}

// pollNodes returns at the end of ctx.
func (set *absentNodeSet) pollNodes(ctx context.Context) {
	for clock.SleepFor(ctx, nodePollInterval) == nil {
		set.addAbsentNodes(set.client.GetStatus(ctx).Sites)
	}
}

// checkEmpty polls once more, and fails if a node has been absent. A nil set is empty.
func (set *absentNodeSet) checkEmpty(ctx context.Context) error {
	if set == nil {
		return nil
	}
	set.addAbsentNodes(set.client.GetStatus(ctx).Sites)
	return set.getError()
}

func (set *absentNodeSet) getError() error {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	switch {
	case len(set.names) > 0:
		return fmt.Errorf("the names are repaired, but some files lack bytes that may be cached on the nodes %q, which did not answer: "+
			"start or remove those nodes, and repeat the repair before you delete any file", slices.Sorted(maps.Keys(set.names)))
	case set.hasIncompleteSearch:
		return errors.New("the names are repaired, but a node did not answer a search for missing bytes: repeat the repair before you delete any file")
	}
	return nil
}
