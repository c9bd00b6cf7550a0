package cli

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/history/nemesis"
	"github.com/guhl-pictures/roamfs/internal/lab/history/workload"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
)

func newBenchPromisesCommand() *cobra.Command {
	var options bench.PromisesOptions
	command := &cobra.Command{
		Use:   "promises",
		Short: "Record clients under faults, and check the record against the guarantees",
		Long: `Run clients at all sites, through mounts and the Go client, while their files migrate and
nodes, links and mounts fail. Then restart every node, read everything, and check the record.
The verdict is JSON, and the command fails if it has a violation.

The subcommands run the workload on an existing cluster, and check the merged records.`,
		Example: `  roamfs bench promises
  roamfs bench promises --duration 30m --seed 7 --faults node-kill,partition`,
		Args: cobra.NoArgs,
		RunE: runWithLauncher(func(command *cobra.Command, launcher bench.Launcher) error {
			report, err := launcher.RunPromises(command.Context(), options)
			if report == nil {
				return err
			}
			return errors.Join(printJSON(command.OutOrStdout(), report), err)
		}),
	}
	flags := command.Flags()
	flags.IntVar(&options.SiteCount, "sites", bench.PromisesSiteCount, "number of sites")
	flags.DurationVar(&options.RTT, "rtt", 0, "round-trip time of every link; a short one gives more operations and races (default: as in \"sim up\")")
	flags.StringSliceVar(&options.Faults, "faults", nemesis.ListFaultNames(), "faults to inject, in random order; clock-jump recurs throughout; there are also "+strings.Join(slices.Concat(nemesis.ListMaintenanceFaultNames(), nemesis.ListRackFaultNames(), nemesis.ListDiskFaultNames()), ", "))
	flags.StringSliceVar(&options.Profiles, "profiles", workload.ListProfileNames(), "kinds of client to run; general is always among them")
	flags.BoolVar(&options.HasOverlaps, "overlap", false, "also fail one node of each site during each fault of a link or a mount")
	flags.DurationVar(&options.Duration, "duration", 0, "length of the load (default: until each fault was injected once)")
	flags.String("dir", "", "new directory for the simulation and the records, which is kept (default: a temporary directory)")
	flags.Bool("json", true, "print JSON, the only format")
	addClientFlags(flags, &options.ClientCount, &options.GroupCount, &options.Seed, &options.ThinkTime)
	addSearchTimeoutFlag(flags, &options.SearchTimeout)
	command.AddCommand(newBenchPromisesRunCommand(), newBenchPromisesCheckCommand())
	return command
}

func addClientFlags(flags *pflag.FlagSet, clientCount, groupCount *int, seed *uint64, thinkTime *time.Duration) {
	flags.IntVar(clientCount, "clients", bench.DefaultPromisesClientCount, "number of clients of each worker process")
	flags.IntVar(groupCount, "groups", 2, "number of groups of clients that share files; keep a group under 25 clients")
	flags.Uint64Var(seed, "seed", 1, "seed of the clients' and the faults' choices")
	flags.DurationVar(thinkTime, "think-time", bench.DefaultThinkTime, "mean pause of a client between two steps")
}

func addSearchTimeoutFlag(flags *pflag.FlagSet, timeout *time.Duration) {
	flags.DurationVar(timeout, "search-timeout", bench.DefaultSearchTimeout, "limit on the search for each file's linearization")
}

// workerFlags are the flags of "bench promises run" besides the workload's options.
type workerFlags struct {
	name, recordPath, mountPath, clusterPath, certificatePath string
	clientCount                                               int
	duration                                                  time.Duration
	hasCachedReads                                            bool
}

func newBenchPromisesRunCommand() *cobra.Command {
	var options workload.Options
	var worker workerFlags
	command := &cobra.Command{
		Use:   "run",
		Short: "Run one phase of the workload on an existing cluster, and write its record",
		Long: `Run the phase "prepare" once, with as many clients as groups. Then run "load" on any number of
machines, and after all faults have ended "final". Every process needs its own client numbers.
With --cluster, each client is an instance of the Go client with its own cache.`,
		Example: `  roamfs bench promises run --phase load --mount /mnt/roamfs --name tokyo-7 --site tokyo \
    --site-names vancouver,tokyo,london --first-client 100 --duration 10m --record load-tokyo-7.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return worker.runPhase(command.Context(), &options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.Phase, "phase", workload.PhaseLoad, "prepare, load or final")
	flags.StringVar(&options.Profile, "profile", workload.ProfileGeneral, "kind of client of the phase load: general, methods, locks, shared-locks, siblings, rwf-append, sealing, access, or mappings with --clients 1")
	flags.StringVar(&worker.recordPath, "record", "", "record file to create")
	flags.StringVar(&worker.mountPath, "mount", "", "mount point to use")
	flags.BoolVar(&worker.hasCachedReads, "cached-reads", false, "the mount has --cached-reads, so a read that overlaps a write is atomic only per page")
	flags.StringVar(&worker.clusterPath, "cluster", "", "cluster file for the Go client")
	flags.StringVar(&worker.certificatePath, "cert", "", "mount certificate for the Go client")
	flags.StringVar(&worker.name, "name", "", "name of the mount in the record, unique in the cluster")
	flags.StringVar(&options.Site, "site", "", "site of the mount or the certificate")
	flags.StringSliceVar(&options.Sites, "site-names", nil, "all sites")
	flags.StringVar(&options.Directory, "directory", workload.DefaultDirectory, "directory that the phase prepare creates in the root")
	flags.Uint32Var(&options.FirstClient, "first-client", 0, "number of the first client")
	flags.DurationVar(&worker.duration, "duration", 0, "length of the load (default: until SIGINT or SIGTERM)")
	flags.DurationVar(&options.MoveInterval, "move-interval", 4*time.Second, "mean pause of a client between two moves")
	addClientFlags(flags, &worker.clientCount, &options.GroupCount, &options.Seed, &options.ThinkTime)
	markFlagsRequired(command, "record", "name", "site", "site-names")
	command.MarkFlagsOneRequired("mount", "cluster")
	command.MarkFlagsMutuallyExclusive("mount", "cluster")
	command.MarkFlagsRequiredTogether("cluster", "cert")
	return command
}

func (w *workerFlags) runPhase(ctx context.Context, options *workload.Options) error {
	targets, closeTargets, err := w.openTargets()
	if err != nil {
		return err
	}
	recorder, err := history.CreateRecorder(w.recordPath)
	if err != nil {
		return errors.Join(err, closeTargets())
	}
	if w.duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, w.duration)
		defer cancel()
	}
	return errors.Join(workload.Run(ctx, options, targets, recorder), recorder.Close(), closeTargets())
}

func (w *workerFlags) openTargets() (targets []workload.Target, closeTargets func() error, err error) {
	if w.clusterPath != "" {
		return workload.ConnectGoClients(w.clusterPath, w.certificatePath, w.name, w.clientCount)
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	mount, err := workload.OpenMount(w.mountPath, operator.Program(executable))
	for range w.clientCount {
		targets = append(targets, workload.Target{FileSystem: mount, Name: w.name, HasCachedReads: w.hasCachedReads})
	}
	return targets, mount.Close, err
}

func newBenchPromisesCheckCommand() *cobra.Command {
	var clockError, searchTimeout time.Duration
	command := &cobra.Command{
		Use:   "check RECORD...",
		Short: "Check the merged records of a run, and print the verdict",
		Long: `Check the records of all phases and processes of a run. An error is a violation unless a
recorded fault explains it. Write the faults that you injected as one more record, in Unix time:

  {"header": {"version": 1, "boot_id": "operator"}}
  {"fault": {"kind": "partition", "name": "cut", "targets": ["tokyo"], "start_ns": 1, "end_ns": 2}}

The targets of the kinds partition and site_down are sites. Those of mount_kill, mount_pause and
mount_isolate are the --name of a worker. The kinds tolerated and clock_jump explain no error.`,
		Example: "  roamfs bench promises check --clock-error 2ms records/*.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged, err := history.LoadRecords(paths, clockError)
			if err != nil {
				return err
			}
			verdict := check.Run(merged, searchTimeout)
			return errors.Join(printJSON(command.OutOrStdout(), verdict), verdict.GetError())
		},
	}
	command.Flags().DurationVar(&clockError, "clock-error", 0, "bound on the error of each machine's wall clock; required for several machines")
	addSearchTimeoutFlag(command.Flags(), &searchTimeout)
	return command
}
