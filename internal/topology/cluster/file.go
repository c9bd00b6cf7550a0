package cluster

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
)

// versionedConfig is the top-level table of a cluster file.
type versionedConfig struct {
	Version int `toml:"version"`
	Config
}

func (v *versionedConfig) Validate() error {
	if v.Version == 0 {
		return tomlfile.NewFieldError("version", "is missing or 0; \"roamfs init\" writes a complete file")
	}
	if v.Version != FormatVersion {
		return tomlfile.NewFieldError("version", "is %d, but this program reads only version %d", v.Version, FormatVersion)
	}
	return v.Config.Validate()
}

// Load reads and validates the cluster file at path.
func Load(path string) (*Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return Parse(path, content)
}

// Parse decodes and validates the content of a cluster file. fileName appears only in errors.
func Parse(fileName string, content []byte) (*Config, error) {
	var document versionedConfig
	if err := tomlfile.Decode(fileName, content, &document); err != nil {
		return nil, err
	}
	return &document.Config, nil
}

const headerFormat = `# roamfs cluster file. Every node and every mount needs a copy.

# Format of this file.
version = %d

name = %q

# Shards per site. It cannot change once a node has started.
shard_count = %d

# How long a node is silent before its replicas are rebuilt on the site's other nodes.
replacement_timeout = "%s"

# How long a node waits before each pass that verifies the checksums of all its file data.
scrub_pause = "%s"

# Serial numbers, in hexadecimal, of certificates that must be refused.
revoked_serials = [%s]

# Each [[sites]] table is one site, with:
#   number       Stored in the data: never change or reuse it. Site 1 creates the root directory.
#   name         The site's name in commands and logs.
#   initial_placement  Optional: how the replicas were placed at the first start. Never change it.
#
# Each [[sites.nodes]] table is one storage node of the site above it, with:
#   number       Unique in the cluster and stored in the data: never change or reuse it.
#   name         Unique in the cluster.
#   address      The host:port on which the node listens, and which its own site dials.
#   wan_address  Optional: the host:port that other sites dial, if it differs (NAT, tunnel).
#   rack         Optional: the node's failure domain. The replicas of data go to different racks.
#   initial_rack Optional: its rack at the site's first start. Never change it.
#   added        Optional: true if the node joined after its site first started.
#   removed      Optional: true once the node has left. Keep its table in the file.
#
# A site needs three nodes, on separate machines, to survive the loss of one.
`

// Format returns the commented cluster file of a valid Config.
func (c *Config) Format() []byte {
	var content bytes.Buffer
	serials := make([]string, len(c.RevokedSerials))
	for index, serial := range c.RevokedSerials {
		serials[index] = strconv.Quote(serial)
	}
	fmt.Fprintf(&content, headerFormat, FormatVersion, c.Name, c.ShardCount, c.GetReplacementTimeout(), c.GetScrubPause(), strings.Join(serials, ", "))
	if c.TrashRetention.Duration != 0 {
		fmt.Fprintf(&content, "\n# How long \"roamfs trash restore\" can bring back a removed, replaced or truncated file. \"0s\" turns the trash off.\ntrash_retention = %q\n", c.TrashRetention.Duration)
	}
	if c.Generation != "" {
		fmt.Fprintf(&content, "\n# Written by the last restore. Processes and data directories with another value are refused.\ngeneration = %q\n", c.Generation)
	}
	if c.Placement != "" {
		fmt.Fprintf(&content, "\n# When fragments move: %q, or %q for measurements only.\nplacement = %q\n", PlacementByDemand, PlacementOnAccess, c.Placement)
	}
	writeSites(&content, "sites", c.Sites)
	if len(c.RemovedSites) > 0 {
		content.WriteString("\n# These sites were removed. Keep their tables: their numbers must not be used again.\n")
	}
	writeSites(&content, "removed_sites", c.RemovedSites)
	return content.Bytes()
}

func writeSites(content *bytes.Buffer, table string, sites []Site) {
	for _, site := range sites {
		fmt.Fprintf(content, "\n[[%s]]\nnumber = %d\nname = %q\n", table, site.Number, site.Name)
		if site.InitialPlacement != 0 {
			fmt.Fprintf(content, "initial_placement = %d\n", site.InitialPlacement)
		}
		for _, node := range site.Nodes {
			fmt.Fprintf(content, "\n  [[%s.nodes]]\n  number = %d\n  name = %q\n  address = %q\n", table, node.Number, node.Name, node.Address)
			if node.WANAddress != "" {
				fmt.Fprintf(content, "  wan_address = %q\n", node.WANAddress)
			}
			if node.Rack != "" {
				fmt.Fprintf(content, "  rack = %q\n", node.Rack)
			}
			if node.InitialRack != "" {
				fmt.Fprintf(content, "  initial_rack = %q\n", node.InitialRack)
			}
			if node.IsAdded {
				content.WriteString("  added = true\n")
			}
			if node.IsRemoved {
				content.WriteString("  removed = true\n")
			}
		}
	}
}
