package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
)

func newBenchFarmCommand() *cobra.Command {
	var options bench.FarmOptions
	command := &cobra.Command{
		Use:   "farm",
		Short: "Measure one site with many clients, while nodes and clients fail",
		Long: `Start one site and a farm of clients, each with its own sockets, that all load one shot. They then
read it and save frames by rename, with Zipf popularity. The stages are:

  idle         the nodes' CPU time while no client makes a call
  load         no fault
  node-kill    a node is killed
  hung-reader  a node is killed, and a client that has read another tree is paused
  restart      all nodes are killed and started
  vanish       a quarter of the clients, with unsaved files, are killed or paused
  overload     each client saves with four threads, as fast as it can

Every save that has returned is read back at the end.`,
		Example: `  roamfs bench farm
  roamfs bench farm --clients 200 --nodes 5 --stages idle,restart`,
	}
	flags := command.Flags()
	flags.IntVar(&options.ClientCount, "clients", 1000, "number of clients, the mounts included")
	flags.IntVar(&options.MountCount, "mounts", 8, "number of clients that are mounts")
	flags.Uint32Var(&options.NodeCount, "nodes", 10, "number of nodes")
	flags.Uint32Var(&options.ShardCount, "shards", 256, "number of shards")
	flags.IntVar(&options.DirectoryCount, "directories", 600, "number of the shot's directories, each with one file")
	flags.Float64Var(&options.ReadRate, "read-rate", 4000, "reads per second of all clients")
	flags.Float64Var(&options.SaveRate, "save-rate", 200, "saves per second of all clients")
	flags.DurationVar(&options.StageDuration, "duration", 6*time.Second, "least length of a stage")
	flags.StringSliceVar(&options.Stages, "stages", bench.ListFarmStages(), "stages to run")
	flags.String("program", "", "another roamfs binary for the nodes and mounts, which must understand this one's clients")
	command.AddCommand(&cobra.Command{
		Use: "worker", Short: "Run some clients of bench farm", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.RunFarmWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunFarm)
}
