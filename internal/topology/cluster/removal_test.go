package cluster

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestRemovedSiteReservesItsNumbersButNotItsNames(t *testing.T) {
	buildSite := func(number uint32, name string) Site {
		return Site{Number: number, Name: name, Nodes: []Node{{Number: 10 * number, Name: name + "-1", Address: "127.0.0.1:7400"}}}
	}
	original := &Config{Name: "studio", ShardCount: 1, Sites: []Site{buildSite(1, "london"), buildSite(2, "tokyo"), buildSite(3, "paris")}}
	config := *original
	config.RemoveSites(1<<1 | 1<<3)
	if len(original.Sites) != 3 || original.Sites[0].Name != "london" {
		t.Errorf("the sites of a copy changed to %v", original.Sites)
	}
	if site, node := config.GetNextSiteNumber(), config.GetNextNodeNumber(); site != 4 || node != 31 {
		t.Errorf("the next numbers are site %d and node %d, expected 4 and 31", site, node)
	}
	config.Sites = append(config.Sites, buildSite(4, "london"))
	parsed, err := Parse("cluster.toml", config.Format())
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff([][]Site{config.Sites, config.RemovedSites}, [][]Site{parsed.Sites, parsed.RemovedSites}); difference != "" {
		t.Errorf("the parsed sites differ:\n%s", difference)
	}
	if name := parsed.GetSiteName(1); name != "london (removed)" {
		t.Errorf("site 1 has the name %q", name)
	}
	config.Sites = append(config.Sites, buildSite(3, "seoul"))
	if err := config.Validate(); err == nil || !strings.Contains(err.Error(), "site number 3 is already used") {
		t.Errorf("the reuse of a number gives %v", err)
	}
}
