package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/bench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

func newBenchMovesCommand() *cobra.Command {
	var options bench.MovesOptions
	command := &cobra.Command{
		Use:   "moves",
		Short: "Measure moves, a cold read and the recursive commands across one link",
		Long: `Write each case's tree through a mount at vancouver, run one command or read at tokyo, and check the
result. Cases: ` + strings.Join(bench.ListMoveCases(), ", ") + ".",
		Example: "  roamfs bench moves --json\n  roamfs bench moves --cases move-large,read-large --mbit 10000",
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Cases, "cases", bench.ListMoveCases(), "cases to run")
	flags.Float64Var(&options.Scale, "scale", 1, "multiplies the number of files, or the size of a single one")
	flags.DurationVar(&options.Link.RTT, "rtt", 150*time.Millisecond, "round-trip time of the link")
	flags.Float64Var(&options.Link.Mbit, "mbit", sim.DefaultMbit, "bandwidth of the link in Mbit/s")
	flags.Uint32Var(&options.ShardCount, "shards", sim.DefaultShardCount, "number of shards at each site")
	flags.String("program", "", "another roamfs binary to measure (default: this one)")
	return completeFailureCommand(command, &options, &options.Seed, bench.Launcher.RunMoves)
}
