// Package cluster reads and writes the cluster file, the one TOML file that names a cluster's sites
// and nodes and their addresses.
//
// Site numbers, node numbers and the shard count are part of stored data, so they never change and
// a number is never reused. Addresses are not: two processes of one cluster may hold files with
// different addresses for the same node, and addresses may change between restarts. A process
// therefore takes addresses only from its own file, and never stores them or sends them to a peer.
package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
)

// FormatVersion is the version of the cluster file format.
const FormatVersion = 1

// GenerationLength is the number of hexadecimal digits of a Config.Generation.
const GenerationLength = 32

// RootSite is the number of the site that creates the root directory.
const RootSite = 1

// DefaultReplacementTimeout is long enough for a machine to reboot without a rebuild of its replicas.
const DefaultReplacementTimeout = 10 * time.Minute

// DefaultScrubPause keeps a node with little data from reading it continuously.
const DefaultScrubPause = 10 * time.Minute

// The values of Config.Placement.
const (
	PlacementByDemand = "demand"
	// PlacementOnAccess moves a fragment to any site that touches it. Shared fragments then bounce
	// between sites, so choose it only to measure what the default prevents. See journal/placement.md.
	PlacementOnAccess = "on-access"
)

// Config is the content of a cluster file. It is read-only once validated.
type Config struct {
	Name       string `toml:"name"`
	ShardCount uint32 `toml:"shard_count"`
	// Generation is the random ID that the last restore has given the cluster, or empty.
	Generation string `toml:"generation"`
	// ReplacementTimeout is zero for the default. Read it with GetReplacementTimeout.
	ReplacementTimeout tomlfile.Duration `toml:"replacement_timeout"`
	// ScrubPause is zero for the default. Read it with GetScrubPause.
	ScrubPause tomlfile.Duration `toml:"scrub_pause"`
	// TrashRetention is how long removed and replaced files can be restored. With zero there is no trash.
	TrashRetention tomlfile.Duration `toml:"trash_retention"`
	// Placement is PlacementOnAccess, or PlacementByDemand or empty for the default.
	Placement string `toml:"placement"`
	// RevokedSerials are the hexadecimal serial numbers of the certificates that are refused.
	RevokedSerials []string `toml:"revoked_serials"`
	Sites          []Site   `toml:"sites"`
	// RemovedSites were declared lost. They reserve their site and node numbers, but not their names.
	RemovedSites []Site `toml:"removed_sites"`
}

// Site is a group of nodes on one LAN.
type Site struct {
	// Number is between 1 and fragment.MaxSite, and unique in the cluster.
	Number uint32 `toml:"number"`
	Name   string `toml:"name"`
	// InitialPlacement selects the assignment of replicas at the site's first start: 0 or InitialPlacementSpread.
	InitialPlacement uint32 `toml:"initial_placement"`
	Nodes            []Node `toml:"nodes"`
}

// InitialPlacementSpread separates the replicas by Node.InitialRack, and spreads the extents over all pairs of nodes.
// With 0, the replicas start on neighbouring node numbers, and the site moves them afterwards.
const InitialPlacementSpread = 1

// Node is one storage process with one data directory.
type Node struct {
	// Number is at least 1, and unique in the cluster.
	Number uint32 `toml:"number"`
	// Name is unique in the cluster.
	Name string `toml:"name"`
	// Address is the host:port on which the node listens, and which its own site dials.
	Address string `toml:"address"`
	// WANAddress is the host:port that other sites dial. If it is empty, they dial Address.
	WANAddress string `toml:"wan_address"`
	// Rack is the node's failure domain within its site, or empty.
	Rack string `toml:"rack"`
	// InitialRack is Rack at the site's first start. It never changes, which keeps the initial assignment computable.
	InitialRack string `toml:"initial_rack"`
	// IsAdded marks a node that joined after its site first started, and so is not part of the
	// site's initial assignment of replicas.
	IsAdded bool `toml:"added"`
	// IsRemoved marks a node that has left. Its entry reserves its number and keeps the initial
	// assignment computable.
	IsRemoved bool `toml:"removed"`
}

// GetReplacementTimeout returns how long a node is silent before its replicas are rebuilt elsewhere.
func (c *Config) GetReplacementTimeout() time.Duration {
	return cmp.Or(c.ReplacementTimeout.Duration, DefaultReplacementTimeout)
}

// GetScrubPause returns how long a node waits before each pass that verifies all its extents.
func (c *Config) GetScrubPause() time.Duration {
	return cmp.Or(c.ScrubPause.Duration, DefaultScrubPause)
}

// GetSite returns the site with the given number, or nil.
func (c *Config) GetSite(number uint32) *Site {
	return findElement(c.Sites, func(site Site) bool { return site.Number == number })
}

// GetSiteByName returns the site with the given name, or nil.
func (c *Config) GetSiteByName(name string) *Site {
	return findElement(c.Sites, func(site Site) bool { return site.Name == name })
}

// GetNode returns the node with the given number and its site, or nil for both.
func (c *Config) GetNode(number uint32) (*Node, *Site) {
	return c.findNode(func(node Node) bool { return node.Number == number })
}

// GetNodeByName returns the node with the given name and its site, or nil for both.
func (c *Config) GetNodeByName(name string) (*Node, *Site) {
	return c.findNode(func(node Node) bool { return node.Name == name })
}

// GetSiteNumbers returns the numbers of all sites in ascending order.
func (c *Config) GetSiteNumbers() []uint32 {
	numbers := make([]uint32, len(c.Sites))
	for index, site := range c.Sites {
		numbers[index] = site.Number
	}
	slices.Sort(numbers)
	return numbers
}

// GetDialAddress returns the address at which a node or mount of fromSite reaches the node toNode.
// It returns "" if the cluster has no such node.
func (c *Config) GetDialAddress(fromSite, toNode uint32) string {
	node, site := c.GetNode(toNode)
	if node == nil {
		return ""
	}
	if site.Number != fromSite && node.WANAddress != "" {
		return node.WANAddress
	}
	return node.Address
}

func (c *Config) findNode(matches func(Node) bool) (*Node, *Site) {
	for index := range c.Sites {
		site := &c.Sites[index]
		if node := findElement(site.Nodes, matches); node != nil {
			return node, site
		}
	}
	return nil, nil
}

func findElement[T any](elements []T, matches func(T) bool) *T {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return &elements[index]
	}
	return nil
}

// GetSiteName returns the name of a site, or its number if the cluster lacks it.
func (c *Config) GetSiteName(number uint32) string {
	if site := c.GetSite(number); site != nil {
		return site.Name
	}
	if site := c.GetRemovedSite(number); site != nil && site.Name != "" {
		return site.Name + " (removed)"
	}
	return fmt.Sprintf("site %d", number)
}

// NameSites returns counts, whose keys are site numbers, with the sites' names as keys.
func (c *Config) NameSites(counts map[uint32]uint64) map[string]uint64 {
	named := make(map[string]uint64, len(counts))
	for site, count := range counts {
		named[c.GetSiteName(site)] = count
	}
	return named
}

// FindSiteNumber returns the number of the site with the given name, or an error that lists the
// sites and wraps syscall.EINVAL.
func (c *Config) FindSiteNumber(name string) (uint32, error) {
	if site := c.GetSiteByName(name); site != nil {
		return site.Number, nil
	}
	return 0, fmt.Errorf("unknown site %q: the sites are %s: %w", name, strings.Join(c.GetSiteNames(), ", "), syscall.EINVAL)
}

// GetSiteNames returns the names of all sites in the order of the file.
func (c *Config) GetSiteNames() []string {
	names := make([]string, len(c.Sites))
	for index, site := range c.Sites {
		names[index] = site.Name
	}
	return names
}

// FindSiteNumbers is FindSiteNumber for each of names.
func (c *Config) FindSiteNumbers(names []string) ([]uint32, error) {
	numbers := make([]uint32, len(names))
	for index, name := range names {
		var err error
		if numbers[index], err = c.FindSiteNumber(name); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// ListSiteNames is GetSiteName for each of numbers. The result is not nil.
func (c *Config) ListSiteNames(numbers []uint32) []string {
	names := make([]string, len(numbers))
	for index, number := range numbers {
		names[index] = c.GetSiteName(number)
	}
	return names
}
