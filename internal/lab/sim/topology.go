package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// Defaults of a topology.
const (
	DefaultSiteCount  = 6
	DefaultNodeCount  = 3
	DefaultMountCount = 1
	DefaultShardCount = 16
	DefaultMbit       = 1000
	// defaultRTT applies to pairs of sites that defaultRTTMillis does not list.
	defaultRTT = 100 * time.Millisecond
)

const (
	// maxProcessesPerSite limits nodes and mounts each. A node's index is one byte of its address.
	maxProcessesPerSite = 250
	maxDiskCount        = 100
	maxRTT              = time.Minute
	minMbit             = 0.01
	maxMbit             = 1e6
)

var defaultSiteNames = [DefaultSiteCount]string{"vancouver", "tokyo", "london", "montreal", "paris", "seoul"}

// defaultRTTMillis is indexed like defaultSiteNames.
var defaultRTTMillis = [DefaultSiteCount][DefaultSiteCount]int{
	{0, 150, 130, 40, 140, 140},
	{150, 0, 150, 150, 150, 40},
	{130, 150, 0, 80, 40, 150},
	{40, 150, 80, 0, 85, 150},
	{140, 150, 40, 85, 0, 150},
	{140, 40, 150, 150, 150, 0},
}

// Topology is the content of a topology file. A nil field has its default value.
type Topology struct {
	ShardCount uint32 `toml:"shards"`
	// HasLANFaults sends LAN traffic through the emulator too, so that a process can be isolated. It is
	// off because it adds latency, and a socket per process and node. Set it for fault tests of small
	// clusters (journal/simulator.md).
	HasLANFaults bool `toml:"lan_faults"`
	// HasCachedReads starts the mounts with --cached-reads (see mount.Mount.HasCachedReads).
	HasCachedReads bool `toml:"cached_reads"`
	// WaitsForHeal starts the mounts with --on-unreachable=wait (see fusefs.Mount.WaitsForHeal).
	WaitsForHeal bool `toml:"wait_for_heal,omitempty"`
	// HasMetrics starts every process with --metrics-address, which costs a socket each. It is off because that address
	// serves profiles to all local users. Set it to count or profile a workload (journal/regression-suite.md).
	HasMetrics bool `toml:"metrics"`
	// ReplacementTimeout, ScrubPause, TrashRetention and Placement are copied to the cluster file.
	ReplacementTimeout tomlfile.Duration `toml:"replacement_timeout"`
	ScrubPause         tomlfile.Duration `toml:"scrub_pause"`
	TrashRetention     tomlfile.Duration `toml:"trash_retention,omitempty"`
	Placement          string            `toml:"placement,omitempty"`
	// Sites are numbered from 1 in this order.
	Sites []SiteTopology `toml:"sites"`
	// Links lists the links that differ from the default. Every pair of sites has a link.
	Links []LinkTopology `toml:"links,omitempty"`
}

// SiteTopology is one site of a Topology.
type SiteTopology struct {
	Name       string  `toml:"name"`
	NodeCount  *uint32 `toml:"nodes"`
	MountCount *uint32 `toml:"mounts"`
	// RackCount divides the nodes among racks in order. 0 means that they have none.
	RackCount uint32 `toml:"racks,omitempty"`
	// DiskCount gives each node that many data directories, and a separate metadata directory. 0 means one directory for everything.
	DiskCount uint32 `toml:"disks,omitempty"`
	// CapacitiesMiB is empty, or has the capacity of each node.
	CapacitiesMiB []uint32 `toml:"capacities_mib,omitempty"`
}

// LinkTopology sets the shape of the link between the sites A and B. A nil field is unchanged.
type LinkTopology struct {
	A    string             `toml:"a"`
	B    string             `toml:"b"`
	RTT  *tomlfile.Duration `toml:"rtt"`
	Mbit *float64           `toml:"mbit"`
}

// NewTopology returns the default topology with siteCount sites.
func NewTopology(siteCount int) *Topology {
	topology := &Topology{ShardCount: DefaultShardCount}
	topology.SetSiteCount(siteCount)
	return topology
}

// LoadTopology reads and validates a topology file.
func LoadTopology(path string) (*Topology, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read topology file: %w", err)
	}
	topology := NewTopology(0)
	return topology, tomlfile.Decode(path, content, topology)
}

// LoadSavedTopology returns the topology of the directory's last start, or nil if there was none.
func (d Directory) LoadSavedTopology() (*Topology, error) {
	topology, err := LoadTopology(d.getTopologyPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return topology, err
}

// saveTopology fails if the directory holds the data of a cluster with other nodes or shards.
func (d Directory) saveTopology(topology *Topology) error {
	saved, err := d.LoadSavedTopology()
	if err != nil {
		return err
	}
	if saved != nil && saved.describeStorage() != topology.describeStorage() {
		return fmt.Errorf("%q holds a cluster with %s, not %s: omit the flags to restart it, or use another --dir",
			d, saved.describeStorage(), topology.describeStorage())
	}
	content, err := toml.Marshal(topology)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceContent(d.getTopologyPath(), content)
}

// describeStorage returns the properties that cannot change once the cluster has data.
func (t *Topology) describeStorage() string {
	description := fmt.Sprintf("%d shards and nodes", t.ShardCount)
	for _, site := range t.Sites {
		description += fmt.Sprintf(" %s=%d", site.Name, site.getNodeCount())
	}
	return description
}

// SetSiteCount removes sites from the end, or appends default ones.
func (t *Topology) SetSiteCount(siteCount int) {
	t.Sites = t.Sites[:min(siteCount, len(t.Sites))]
	for index := len(t.Sites); index < siteCount; index++ {
		name := fmt.Sprintf("site%d", index+1)
		if index < DefaultSiteCount {
			name = defaultSiteNames[index]
		}
		t.Sites = append(t.Sites, SiteTopology{Name: name})
	}
}

// SetNodeCount gives every site nodeCount nodes.
func (t *Topology) SetNodeCount(nodeCount uint32) {
	for index := range t.Sites {
		t.Sites[index].NodeCount = &nodeCount
	}
}

// SetMountCount gives every site mountCount mounts.
func (t *Topology) SetMountCount(mountCount uint32) {
	for index := range t.Sites {
		t.Sites[index].MountCount = &mountCount
	}
}

// SetRTT gives every link the round-trip time rtt.
func (t *Topology) SetRTT(rtt time.Duration) {
	for index, a := range t.Sites {
		for _, b := range t.Sites[index+1:] {
			t.Links = append(t.Links, LinkTopology{A: a.Name, B: b.Name, RTT: &tomlfile.Duration{Duration: rtt}})
		}
	}
}

// Validate returns a *tomlfile.FieldError for the first invalid field.
func (t *Topology) Validate() error {
	if len(t.Sites) == 0 || len(t.Sites) > fragment.MaxSite {
		return tomlfile.NewFieldError("sites", "needs 1 to %d [[sites]] tables, not %d", fragment.MaxSite, len(t.Sites))
	}
	err := cmp.Or(
		cluster.CheckRange("shards", t.ShardCount, fragment.MaxShardCount),
		cluster.CheckDuration("replacement_timeout", t.ReplacementTimeout),
		cluster.CheckDuration("scrub_pause", t.ScrubPause),
		cluster.CheckTrashRetention("trash_retention", t.TrashRetention),
		cluster.CheckPlacement(t.Placement),
	)
	for index := range t.Sites {
		err = cmp.Or(err, t.checkSite(index))
	}
	for index, link := range t.Links {
		err = cmp.Or(err, t.checkLink(fmt.Sprintf("links[%d].", index), link))
	}
	return err
}

func (t *Topology) checkSite(index int) error {
	site, prefix := t.Sites[index], fmt.Sprintf("sites[%d].", index)
	if t.findSite(site.Name) != index {
		return tomlfile.NewFieldError(prefix+"name", "%q names two sites", site.Name)
	}
	if site.getMountCount() > maxProcessesPerSite {
		return tomlfile.NewFieldError(prefix+"mounts", "must be at most %d, not %d", maxProcessesPerSite, site.getMountCount())
	}
	if site.RackCount > site.getNodeCount() {
		return tomlfile.NewFieldError(prefix+"racks", "must be at most the number of nodes, %d, not %d", site.getNodeCount(), site.RackCount)
	}
	if site.DiskCount > maxDiskCount {
		return tomlfile.NewFieldError(prefix+"disks", "must be at most %d, not %d", maxDiskCount, site.DiskCount)
	}
	if len(site.CapacitiesMiB) > 0 && (len(site.CapacitiesMiB) != int(site.getNodeCount()) || slices.Contains(site.CapacitiesMiB, 0)) {
		return tomlfile.NewFieldError(prefix+"capacities_mib", "must have a positive number for each of the %d nodes, not %v", site.getNodeCount(), site.CapacitiesMiB)
	}
	return cmp.Or(
		cluster.CheckName(prefix+"name", site.Name),
		cluster.CheckRange(prefix+"nodes", site.getNodeCount(), maxProcessesPerSite),
	)
}

func (t *Topology) checkLink(prefix string, link LinkTopology) error {
	switch {
	case link.A == link.B:
		return tomlfile.NewFieldError(prefix+"b", "a link joins two different sites, not %q and itself", link.A)
	case link.RTT != nil && (link.RTT.Duration < 0 || link.RTT.Duration > maxRTT):
		return tomlfile.NewFieldError(prefix+"rtt", "must be from 0s to %s, not %s", maxRTT, link.RTT)
	case link.Mbit != nil && !(*link.Mbit >= minMbit && *link.Mbit <= maxMbit): // This form also rejects NaN.
		return tomlfile.NewFieldError(prefix+"mbit", "must be from %g to %.0f, not %g", minMbit, maxMbit, *link.Mbit)
	}
	return cmp.Or(t.checkSiteName(prefix+"a", link.A), t.checkSiteName(prefix+"b", link.B))
}

func (t *Topology) checkSiteName(field, name string) error {
	if t.findSite(name) < 0 {
		return tomlfile.NewFieldError(field, "unknown site %q; the sites are %v", name, t.GetSiteNames())
	}
	return nil
}

// GetSiteNames returns the names of the sites in order.
func (t *Topology) GetSiteNames() []string {
	names := make([]string, len(t.Sites))
	for index, site := range t.Sites {
		names[index] = site.Name
	}
	return names
}

func (t *Topology) findSite(name string) int { return slices.Index(t.GetSiteNames(), name) }

func (s SiteTopology) getNodeCount() uint32 {
	return *cmp.Or(s.NodeCount, new(cmp.Or(uint32(len(s.CapacitiesMiB)), DefaultNodeCount)))
}

// getRack returns the rack of the node with nodeIndex, counted from 0.
func (s SiteTopology) getRack(nodeIndex int) string {
	if s.RackCount == 0 {
		return ""
	}
	return fmt.Sprint("rack-", uint32(nodeIndex)*s.RackCount/s.getNodeCount()+1)
}

func (s SiteTopology) getMountCount() uint32 {
	return *cmp.Or(s.MountCount, new(uint32(DefaultMountCount)))
}

func getDefaultShape(a, b string) wan.Shape {
	shape := wan.Shape{RTT: defaultRTT, Mbit: DefaultMbit}
	if i, j := slices.Index(defaultSiteNames[:], a), slices.Index(defaultSiteNames[:], b); i >= 0 && j >= 0 {
		shape.RTT = time.Duration(defaultRTTMillis[i][j]) * time.Millisecond
	}
	return shape
}

func (l LinkTopology) applyShape(link *wan.Link) {
	shape := link.GetShape()
	if l.RTT != nil {
		shape.RTT = l.RTT.Duration
	}
	if l.Mbit != nil {
		shape.Mbit = *l.Mbit
	}
	link.SetShape(shape)
}

// FormatProcessID returns the ID of a site's node or mount, with index counted from 1.
func FormatProcessID(site string, index int) string { return fmt.Sprintf("%s-%d", site, index) }
