package cluster

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

const validFile = `version = 1
name = "studio"
shard_count = 16
replacement_timeout = "30s"
revoked_serials = ["0a:1B"]
[[sites]]
number = 2
name = "tokyo"
[[sites.nodes]]
number = 7
name = "tokyo-1"
address = "10.0.0.1:7400"
wan_address = "tokyo.example:7401"
[[sites]]
number = 1
name = "london"
nodes = [
  {number = 1, name = "london-1", address = "10.0.0.1:7400", removed = true},
  {number = 2, name = "london-2", address = "[fd00::2]:7400", added = true},
]
`

func parseValidFile(t *testing.T, content string) *Config {
	t.Helper()
	config, err := Parse("cluster.toml", []byte(content))
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestLookups(t *testing.T) {
	config := parseValidFile(t, validFile)
	node, site := config.GetNodeByName("london-2")
	actual := []any{
		node.Number, site.Name, config.GetSiteByName("tokyo").Number, config.GetSiteNumbers(), config.GetReplacementTimeout(),
		config.GetDialAddress(2, 7), config.GetDialAddress(1, 7), config.GetDialAddress(2, 2), config.GetDialAddress(1, 99),
	}
	expected := []any{
		uint32(2), "london", uint32(2), []uint32{1, 2}, 30 * time.Second,
		"10.0.0.1:7400", "tokyo.example:7401", "[fd00::2]:7400", "",
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatal(difference)
	}
}

func TestErrorsNameLineAndField(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"version = 1", "version = 2", "cluster.toml:1: version: is 2"},
		{"shard_count = 16", "shard_count = 0", "cluster.toml:3: shard_count: "},
		{"shard_count = 16", `shard_count = "16"`, `cluster.toml:3: in "shard_count = `},
		{`"30s"`, `"30"`, `cluster.toml:4: in "replacement_timeout = `},
		{`"30s"`, `"-1s"`, "cluster.toml:4: replacement_timeout: "},
		{`"0a:1B"`, `"xyz"`, "cluster.toml:5: revoked_serials[0]: "},
		{`name = "tokyo"`, `name = "tokyo`, `cluster.toml:8: in "name = `},
		{`name = "tokyo"`, `name = "../tokyo"`, "cluster.toml:8: sites[0].name: "},
		{"number = 7\n", "", "cluster.toml:9: sites[0].nodes[0].number: must be set"},
		{"wan_address", "wan_host", "cluster.toml:13: sites.nodes.wan_host: unknown field"},
		{":7401", "", "cluster.toml:13: sites[0].nodes[0].wan_address: "},
		{"number = 1\n", "number = 2\n", "cluster.toml:15: sites[1].number: site number 2 is already used by sites[0].number"},
		{"number = 1\n", "number = 3\n", "sites: no site has number 1"},
		{"london-2", "tokyo-1", "cluster.toml:19: sites[1].nodes[1].name: node name tokyo-1 is already used"},
	} {
		content := strings.Replace(validFile, test.original, test.replacement, 1)
		for _, variant := range []string{content, convertToWindowsText(content)} {
			if _, err := Parse("cluster.toml", []byte(variant)); err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("with %q: got error %v, expected %q", test.replacement, err, test.expected)
			}
		}
	}
}

func convertToWindowsText(content string) string {
	return "\uFEFF" + strings.ReplaceAll(content, "\n", "\r\n")
}

func TestWindowsTextIsAccepted(t *testing.T) {
	if difference := cmp.Diff(parseValidFile(t, validFile), parseValidFile(t, convertToWindowsText(validFile))); difference != "" {
		t.Fatal(difference)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(validFile)
	f.Fuzz(func(t *testing.T, content string) {
		config, err := Parse("cluster.toml", []byte(content))
		if err != nil {
			return
		}
		config.ReplacementTimeout.Duration, config.ScrubPause.Duration = config.GetReplacementTimeout(), config.GetScrubPause()
		config.RevokedSerials = append([]string{}, config.RevokedSerials...)
		if difference := cmp.Diff(config, parseValidFile(t, string(config.Format()))); difference != "" {
			t.Fatal(difference)
		}
	})
}
