package cli

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func addJobOutputFlags(flags *pflag.FlagSet, options *bench.JobOptions) {
	flags.StringVar(&options.OutputDirectory, "output-directory", "renders", "existing directory for all frames and logs, relative to the root of the file system")
	flags.Int64Var(&options.FrameBytes, "frame-bytes", 1<<20, "length of a frame")
	flags.Uint64Var(&options.Scene.Seed, "seed", 1, "seed of the files' content")
}

func newBenchLaunchJobCommand() *cobra.Command {
	var options bench.JobOptions
	var startUnixSeconds int64
	command := &cobra.Command{
		Use:   "job",
		Short: "Run one host's part of a render farm on an existing cluster, and print its events",
		Long: `Each machine is a mount and a worker process. It mounts, loads the scene, and saves frames by temporary
file and rename, with a line in its log for each. When half of the host's frames are saved, a quarter of
its machines vanish, and others take over their frames and logs. A third of those mounts are killed, a third
are paused, and a third also lose their network. No failed call is repeated.

Run this command as root on each host, with the same --start, and pass the records to "bench launch report".
The default scene is that of "bench launch run --create".`,
		Example: `  roamfs bench launch job --cert tokyo.pem --first-machine 40 --machines 20 --start 1800000000 > host-2.jsonl`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if startUnixSeconds != 0 {
				options.StartTime = time.Unix(startUnixSeconds, 0)
			}
			if options.Program == "" {
				if options.Program, err = os.Executable(); err != nil {
					return err
				}
			}
			return bench.RunJob(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ClusterFile, "cluster", clusterFileName, "cluster `file`")
	flags.StringVar(&options.CertificateFile, "cert", "", "`file` with a mount certificate, which selects the site")
	flags.StringVar(&options.Program, "program", "", "another roamfs binary for the mounts")
	flags.StringVar(&options.WorkDirectory, "dir", "job", "directory for the mount points and the mounts' logs")
	flags.IntVar(&options.FirstMachine, "first-machine", 0, "number of this host's first machine; each host needs its own range")
	flags.IntVar(&options.MachineCount, "machines", 4, "number of machines on this host")
	flags.IntVar(&options.FirstMetricsPort, "first-metrics-port", 0, "loopback port for the metrics and profiles of the first mount; the others follow")
	flags.Int64Var(&startUnixSeconds, "start", 0, "Unix time at which the machines start (default: at once)")
	flags.StringVar(&options.Scene.Directory, "directory", "scene", "directory of the scene, in the root of the file system")
	flags.Float64Var(&options.Scene.Scale, "scale", 1, "factor for the number of the scene's files")
	flags.StringVar(&options.LoadCommand, "load-command", "", "shell command that loads another scene from the mount point in $1")
	flags.StringVar(&options.ExpectedOutput, "expected-output", "", "text that the output of --load-command must contain, such as a checksum")
	flags.IntVar(&options.FrameCount, "frames", 10, "number of frames of each machine")
	flags.DurationVar(&options.RenderTime, "render-time", 2*time.Second, "pause before each frame")
	flags.BoolVar(&options.HasSharedLog, "shared-log", false, "also append a line for each frame to one log of all machines")
	flags.BoolVar(&options.HasVanishing, "vanish", true, "let a quarter of the machines vanish")
	flags.BoolVar(&options.KeepsMounts, "keep-mounts", false, "keep the mounts after the job until SIGINT or SIGTERM, so that their end disturbs no slower host")
	addJobOutputFlags(flags, &options)
	markFlagsRequired(command, "cert")
	command.AddCommand(&cobra.Command{
		Use: "worker", Short: "Run one machine of bench launch job", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.RunJobWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
	return command
}

func newBenchLaunchReportCommand() *cobra.Command {
	var options bench.JobOptions
	var mountPath string
	command := &cobra.Command{
		Use:     "report RECORD...",
		Short:   "Summarise the records of \"bench launch job\", and read their saves back",
		Long:    "Print when each step had ended and how long it took. The command fails if a step has failed, or a confirmed save is lost or wrong.",
		Example: "  roamfs bench launch report --verify /mnt/roamfs host-*.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, recordPaths []string) error {
			report, err := bench.BuildJobReport(command.Context(), options, mountPath, recordPaths)
			if report == nil {
				return err
			}
			return errors.Join(printOutput(command, report, report.PrintTable), err, report.GetError())
		},
	}
	command.Flags().StringVar(&mountPath, "verify", "", "read each confirmed frame and log line back through this `mountpoint`")
	addJobOutputFlags(command.Flags(), &options)
	addJSONFlag(command)
	return command
}
