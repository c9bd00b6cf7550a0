package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newBenchLaunchRunCommand() *cobra.Command {
	var scene bench.LaunchScene
	var config client.Config
	var mountPath string
	var clientCount int
	var startUnixSeconds int64
	command := &cobra.Command{
		Use:   "run",
		Short: "Load the scene from an existing cluster, and print each client's time as JSON",
		Long: `Create the scene once, through a mount of the site that shall own it. Then run this command on each
machine of the farm, with the same --start and the same flags for the files.`,
		Example: `  roamfs bench launch run --create /mnt/roamfs
  roamfs bench launch run --cluster cluster.toml --cert tokyo.pem --clients 50 --start 1800000000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if mountPath != "" {
				return scene.WriteFiles(command.Context(), mountPath)
			}
			var startTime time.Time
			if startUnixSeconds != 0 {
				startTime = time.Unix(startUnixSeconds, 0)
			}
			times, err := scene.RunClients(command.Context(), config, clientCount, startTime)
			if err != nil {
				return err
			}
			return printJSON(command.OutOrStdout(), times)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.ClusterFile, "cluster", clusterFileName, "cluster `file`")
	flags.StringVar(&config.CertificateFile, "cert", "", "`file` with a mount certificate, which selects the site")
	flags.StringVar(&mountPath, "create", "", "create the files through this `mountpoint` instead of loading them")
	flags.IntVar(&clientCount, "clients", 1, "number of Go clients, each with its own sockets")
	flags.Int64Var(&startUnixSeconds, "start", 0, "Unix time at which the clients start (default: once they are connected)")
	flags.StringVar(&scene.Directory, "directory", "scene", "directory of the scene, in the root of the file system")
	flags.Uint64Var(&scene.Seed, "seed", 1, "seed of the files' content")
	flags.Float64Var(&scene.Scale, "scale", 1, "factor for the number of files")
	command.MarkFlagsOneRequired("create", "cert")
	return command
}
