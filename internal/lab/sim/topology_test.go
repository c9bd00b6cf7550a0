package sim

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
)

const topologyFile = `[[sites]]
name = "berlin"
nodes = 5
mounts = 0
[[sites]]
name = "sydney"
[[links]]
a = "sydney"
b = "berlin"
rtt = "280ms"
mbit = 500
`

func parseTopology(content string) (*Topology, error) {
	topology := NewTopology(0)
	return topology, tomlfile.Decode("topology.toml", []byte(content), topology)
}

func TestDefaultLinksAreSymmetricAndFollowContinents(t *testing.T) {
	continents := map[string]string{
		"vancouver": "America", "montreal": "America", "london": "Europe", "paris": "Europe", "tokyo": "Asia", "seoul": "Asia",
	}
	for a := range continents {
		for b := range continents {
			shape := getDefaultShape(a, b)
			minimum, maximum := 80*time.Millisecond, 150*time.Millisecond
			if continents[a] == continents[b] {
				minimum, maximum = 40*time.Millisecond, 40*time.Millisecond
			}
			if a != b && (shape != getDefaultShape(b, a) || shape.RTT < minimum || shape.RTT > maximum) {
				t.Errorf("%s-%s: got %+v, expected a symmetric RTT from %s to %s", a, b, shape, minimum, maximum)
			}
		}
	}
}

func TestTopologyErrorsNameLineAndField(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"nodes = 5", "nodes = 0", ":3: sites[0].nodes: "},
		{"mounts = 0", "mounts = 999", ":4: sites[0].mounts: "},
		{`name = "sydney"`, `name = "berlin"`, ":6: sites[1].name: "},
		{`a = "sydney"`, `a = "perth"`, `:8: links[0].a: unknown site "perth"`},
		{`b = "berlin"`, `b = "sydney"`, ":9: links[0].b: "},
		{"280ms", "-1ms", ":10: links[0].rtt: "},
		{"500", "nan", ":11: links[0].mbit: "},
	} {
		_, err := parseTopology(strings.Replace(topologyFile, test.original, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: got error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestSavedTopologyFixesNodesAndShards(t *testing.T) {
	directory := Directory(t.TempDir())
	topology, err := parseTopology(topologyFile)
	if err == nil {
		err = directory.saveTopology(topology)
	}
	if err != nil {
		t.Fatal(err)
	}
	saved, err := directory.LoadSavedTopology()
	if difference := cmp.Diff(topology, saved); err != nil || difference != "" {
		t.Fatalf("got error %v and difference %s", err, difference)
	}
	topology.SetMountCount(2)
	if err := directory.saveTopology(topology); err != nil {
		t.Fatal(err)
	}
	topology.SetNodeCount(4)
	if err := directory.saveTopology(topology); err == nil || !strings.Contains(err.Error(), "berlin=5 sydney=3") {
		t.Fatalf("got error %v, expected the existing node counts", err)
	}
}

func TestDirectoryResolvesLinksAboveMissingPath(t *testing.T) {
	target, err := filepath.EvalSymlinks(t.TempDir())
	link := filepath.Join(t.TempDir(), "link")
	if err == nil {
		err = os.Symlink(target, link)
	}
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := resolveDirectory(link + "/a/b"); err != nil || string(actual) != target+"/a/b" {
		t.Fatalf("got %q and error %v, expected %s/a/b", actual, err, target)
	}
}

func FuzzParseTopology(f *testing.F) {
	f.Add(topologyFile)
	f.Fuzz(func(t *testing.T, content string) {
		if topology, err := parseTopology(content); err == nil && len(topology.Sites) == 0 {
			t.Fatal("accepted a topology without sites")
		}
	})
}
