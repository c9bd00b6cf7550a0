package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

type simUpOptions struct {
	siteCount, nodeCount, mountCount, shardCount uint32
	topologyPath, placement                      string
	replacementTimeout                           time.Duration
	hasLANFaults, hasCachedReads, isDetached     bool
	onUnreachable                                unreachablePolicy
	trashRetention                               time.Duration
	hasMetrics                                   bool
}

func newSimUpCommand() *cobra.Command {
	var options simUpOptions
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster, or restart it with its data",
		Long: `Start a cluster, or restart it with its data. Every node and mount is its own process.
Without --detach, the cluster runs until Ctrl-C or "sim down".

A restart uses the previous topology, changed by the flags that are given. The sites,
nodes and shards of an existing cluster cannot change.

A topology file is TOML. Only the site names are required; flags override it:

  shards = 16

  [[sites]]
  name = "berlin"
  nodes = 6
  mounts = 2
  racks = 3
  capacities_mib = [200, 800, 200, 800, 200, 800]

  [[sites]]
  name = "sydney"

  [[links]]
  a = "berlin"
  b = "sydney"
  rtt = "280ms"
  mbit = 500`,
		Example: `  roamfs sim up --detach
  roamfs sim up --sites 3 --mounts-per-site 2 --lan-faults --dir /tmp/small`,
		Args: cobra.NoArgs,
		RunE: runWithSimulation(options.startSimulation),
	}
	flags := command.Flags()
	flags.Uint32Var(&options.siteCount, "sites", sim.DefaultSiteCount, "number of sites")
	flags.Uint32Var(&options.nodeCount, "nodes-per-site", sim.DefaultNodeCount, "number of storage nodes at each site")
	flags.Uint32Var(&options.mountCount, "mounts-per-site", sim.DefaultMountCount, "number of mounts at each site")
	flags.Uint32Var(&options.shardCount, "shards", sim.DefaultShardCount, "number of shards at each site")
	flags.StringVar(&options.topologyPath, "topology", "", "TOML `file` that lists the sites and links")
	flags.DurationVar(&options.replacementTimeout, "replacement-timeout", cluster.DefaultReplacementTimeout,
		"how long a node is silent before its replicas are rebuilt on other nodes")
	flags.DurationVar(&options.trashRetention, "trash-retention", 0, "how long removed and replaced files can be restored (default: no trash)")
	flags.StringVar(&options.placement, "placement", cluster.PlacementByDemand,
		`when fragments move: "demand", or "on-access" to measure the bouncing that "demand" prevents`)
	flags.BoolVar(&options.hasCachedReads, "cached-reads", false, "start the mounts with --cached-reads")
	flags.Var(&options.onUnreachable, "on-unreachable", "start the mounts with this --on-unreachable")
	flags.BoolVar(&options.hasLANFaults, "lan-faults", false,
		`send LAN traffic through the emulator too: allows "sim node isolate", but adds latency`)
	flags.BoolVar(&options.hasMetrics, "metrics", false, `serve each process's metrics and profiles at its metrics_address in "sim status --json"`)
	flags.BoolVar(&options.isDetached, "detach", false, "return once the mounts work, and leave the cluster running")
	return command
}

func (o *simUpOptions) startSimulation(command *cobra.Command, simulation *sim.Simulation, _ []string) error {
	topology, err := o.loadTopology(simulation)
	if err != nil {
		return err
	}
	if err := o.applyFlags(command.Flags(), topology); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	progress, startTime := command.ErrOrStderr(), time.Now()
	fmt.Fprintf(progress, "Starting %d sites in %s\n", len(topology.Sites), simulation.Directory)
	launch, err := simulation.Start(command.Context(), executable, topology)
	if err != nil {
		return err
	}
	fmt.Fprintf(progress, "Ready after %.1f s. The mounts are in %s and the logs in %s\n",
		time.Since(startTime).Seconds(), simulation.Directory.GetMountPath(""), simulation.Directory.GetLogDirectory())
	if o.isDetached {
		return launch.Detach()
	}
	fmt.Fprintln(progress, "Press Ctrl-C to stop.")
	return launch.Wait(command.Context())
}

func (o *simUpOptions) loadTopology(simulation *sim.Simulation) (*sim.Topology, error) {
	if o.topologyPath != "" {
		return sim.LoadTopology(o.topologyPath)
	}
	if saved, err := simulation.Directory.LoadSavedTopology(); saved != nil || err != nil {
		return saved, err
	}
	return sim.NewTopology(sim.DefaultSiteCount), nil
}

func (o *simUpOptions) applyFlags(flags *pflag.FlagSet, topology *sim.Topology) error {
	if flags.Changed("sites") {
		if err := cluster.CheckRange("--sites", o.siteCount, fragment.MaxSite); err != nil {
			return err
		}
		topology.SetSiteCount(int(o.siteCount))
	}
	if flags.Changed("nodes-per-site") {
		topology.SetNodeCount(o.nodeCount)
	}
	if flags.Changed("mounts-per-site") {
		topology.SetMountCount(o.mountCount)
	}
	if flags.Changed("shards") {
		topology.ShardCount = o.shardCount
	}
	if flags.Changed("replacement-timeout") {
		topology.ReplacementTimeout.Duration = o.replacementTimeout
	}
	if flags.Changed("trash-retention") {
		topology.TrashRetention.Duration = o.trashRetention
	}
	if flags.Changed("placement") {
		topology.Placement = o.placement
	}
	if flags.Changed("cached-reads") {
		topology.HasCachedReads = o.hasCachedReads
	}
	if flags.Changed("metrics") {
		topology.HasMetrics = o.hasMetrics
	}
	if flags.Changed("on-unreachable") {
		topology.WaitsForHeal = bool(o.onUnreachable)
	}
	if flags.Changed("lan-faults") {
		topology.HasLANFaults = o.hasLANFaults
	}
	return nil
}
