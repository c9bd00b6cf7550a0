package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func newBenchOpensCommand() *cobra.Command {
	var scenario bench.OpensScenario
	command := &cobra.Command{
		Use:   "opens",
		Short: "Measure the latency of many clients' opens at fixed rates",
		Long: `Run one load generator per site. Its clients, each with its own sessions and caches, open and read
files of Zipf popularity: 88% in a local shot, 10% in a library at the first site, and 2% in a shot
that keeps moving between sites. They also stat files and missing names, and save files. Arrivals
are open loop, and latency counts from the scheduled time. Counts and rates are per generator.

The subcommands run generators on an existing cluster, and merge their reports.`,
		Example: `  roamfs bench opens --json
  roamfs bench opens --nodes-per-site 40 --shards 256 --mounts-per-site 4 --clients 0 --rates 3333,3333`,
	}
	flags := command.Flags()
	flags.IntVar(&scenario.ReaderCount, "readers", 1000, "number of clients that finally read one file, which is then replaced")
	flags.DurationVar(&scenario.IdleDuration, "idle-duration", 0, "time for which the idle processes are measured before the files are created")
	addOpensScenarioFlags(flags, &scenario)
	command.AddCommand(newBenchOpensRunCommand(), newBenchOpensMergeCommand())
	return completeFailureCommand(command, &scenario, &scenario.Seed, bench.Launcher.RunOpens)
}

func newBenchPeakFaultsCommand() *cobra.Command {
	var scenario bench.OpensScenario
	command := &cobra.Command{
		Use:   "peak-faults",
		Short: "Check the promises while nodes and a site fail under the load of many clients",
		Long: `Run the load of "bench opens". After its stages, four more follow at the last rates, during which
the clients of "bench promises" record a history: one without faults, one in which the leader of
the root's shard is killed at each site, one in which tokyo is cut off for 11 s, and one in which
the killed nodes start again. Report each stage and the slowest recorded call around each fault.`,
		Example: `  roamfs bench peak-faults
  roamfs bench peak-faults --nodes-per-site 40 --shards 256 --rates 1000,10000 --json`,
	}
	addOpensScenarioFlags(command.Flags(), &scenario)
	return completeFailureCommand(command, &scenario, &scenario.Seed, bench.Launcher.RunPeakFaults)
}

func addOpensScenarioFlags(flags *pflag.FlagSet, scenario *bench.OpensScenario) {
	flags.IntVar(&scenario.SiteCount, "sites", sim.DefaultSiteCount, "number of sites")
	flags.Uint32Var(&scenario.NodeCount, "nodes-per-site", sim.DefaultNodeCount, "number of nodes at each site")
	flags.Uint32Var(&scenario.MountCount, "mounts-per-site", 1, "number of loaded FUSE mounts at each site")
	flags.Uint32Var(&scenario.ShardCount, "shards", sim.DefaultShardCount, "number of shards at each site")
	addOpensFlags(flags, &scenario.OpensOptions)
}

func addOpensFlags(flags *pflag.FlagSet, options *bench.OpensOptions) {
	flags.StringVar(&options.Directory, "directory", "opens", "directory of the data, in the root of the file system")
	flags.IntVar(&options.FileCount, "files", 5000, "number of files in the shot")
	flags.IntVar(&options.LibraryFileCount, "library-files", 5000, "number of files in the library")
	flags.IntVar(&options.FilesPerDirectory, "files-per-directory", 100, "number of files in each directory")
	flags.IntVar(&options.FileBytes, "file-bytes", 8192, "mean length of a file; one in 32 has 16 times this length")
	flags.IntVar(&options.ClientCount, "clients", 100, "number of Go clients")
	flags.IntVar(&options.CacheMiB, "cache-mib", 64, "size of each of a Go client's two caches")
	flags.Float64SliceVar(&options.Rates, "rates", []float64{1000, 1000}, "opens per second in each stage; the first starts with empty caches")
	flags.Float64SliceVar(&options.LookupRates, "lookup-rates", []float64{10_000}, "stats per second in each stage, half of them of missing names; the last value repeats")
	flags.IntVar(&options.Concurrency, "concurrency", 0, "number of additional readers that open one file after another, to measure the throughput at saturation")
	flags.Float64Var(&options.SaveRate, "save-rate", 20, "saves per second")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "length of each stage")
	flags.DurationVar(&options.MoveInterval, "move-interval", 20*time.Second, "pause between two moves of the moving shot")
}

// generatorFlags are the flags of "bench opens run".
type generatorFlags struct {
	bench.OpensGenerator
	config           client.Config
	isCreating       bool
	startUnixSeconds int64
}

func newBenchOpensRunCommand() *cobra.Command {
	var generator generatorFlags
	command := &cobra.Command{
		Use:   "run",
		Short: "Run one load generator on an existing cluster, and print its report as JSON",
		Long: `Run every generator once with --create. Then run them at the same --start, with the same flags
for the files. Generator 0 creates the library. The class lan_round_trip is the time of a TCP
connect to a node of the site, which that node's kernel answers.`,
		Example: `  roamfs bench opens run --cluster cluster.toml --cert tokyo.pem --index 7 --create
  roamfs bench opens run --cluster cluster.toml --cert tokyo.pem --index 7 --start 1800000000 > 7.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("shot") {
				generator.ShotIndex = generator.Index
			}
			report, err := generator.runGenerator(command.Context())
			if report == nil {
				return err
			}
			return errors.Join(err, printJSON(command.OutOrStdout(), report), report.GetError())
		},
	}
	flags := command.Flags()
	flags.StringVar(&generator.config.ClusterFile, "cluster", clusterFileName, "cluster `file`")
	flags.StringVar(&generator.config.CertificateFile, "cert", "", "`file` with a mount certificate, which selects the site")
	flags.IntVar(&generator.Index, "index", 0, "number of this generator, unique in the cluster")
	flags.IntVar(&generator.ShotIndex, "shot", 0, "only read the shot of the generator with this index, at the same site (default: create, save and move an own shot)")
	flags.BoolVar(&generator.isCreating, "create", false, "create the files instead of loading them")
	flags.StringSliceVar(&generator.MountPaths, "mounts", nil, "mount points at the same site, each loaded like one more client")
	flags.Int64Var(&generator.startUnixSeconds, "start", 0, "Unix time at which the first stage starts (default: now)")
	flags.Uint64Var(&generator.Options.Seed, "seed", 1, "seed of the files' sizes and content")
	addOpensFlags(flags, &generator.Options)
	markFlagsRequired(command, "cert")
	return command
}

func (g *generatorFlags) runGenerator(ctx context.Context) (*bench.OpensReport, error) {
	config, err := cluster.Load(g.config.ClusterFile)
	if err = errors.Join(err, g.Options.Validate()); err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(g.config.CertificateFile)
	if err != nil {
		return nil, err
	}
	g.Sites = config.GetSiteNames()
	if g.Connection, err = client.Connect(g.config); err != nil {
		return nil, err
	}
	defer g.Connection.Close()
	for _, node := range config.GetSite(credentials.GetIdentity().Site).Nodes {
		if !node.IsRemoved {
			g.NodeAddresses = append(g.NodeAddresses, node.Address)
		}
	}
	if g.isCreating {
		return nil, g.CreateFiles(ctx)
	}
	report, err := g.RunLoad(ctx, time.Unix(g.startUnixSeconds, 0))
	if report == nil {
		return nil, err
	}
	report, mergeErr := bench.MergeOpensReports(report)
	return report, errors.Join(err, mergeErr)
}

func newBenchOpensMergeCommand() *cobra.Command {
	var stageRange []int
	command := &cobra.Command{
		Use:     "merge REPORT...",
		Short:   "Sum the reports of generators that ran at the same time",
		Example: "  roamfs bench opens merge reports/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*bench.OpensReport, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				reports[index] = &bench.OpensReport{}
				if err := json.Unmarshal(content, reports[index]); err != nil {
					return fmt.Errorf("report %q: %w", path, err)
				}
			}
			merged, err := bench.MergeOpensReports(reports...)
			if err == nil && len(stageRange) > 0 {
				err = merged.JoinStages(stageRange[0], stageRange[len(stageRange)-1])
			}
			if err != nil {
				return err
			}
			return printReport(command, merged)
		},
	}
	command.Flags().IntSliceVar(&stageRange, "join-stages", nil, "report only the stages `FIRST,LAST` and those between them, as one; the first is 1")
	addJSONFlag(command)
	return command
}
