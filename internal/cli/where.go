package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/control"
)

func newWhereCommand() *cobra.Command {
	var asJSON, isRecursive bool
	command := &cobra.Command{
		Use:   "where PATH",
		Short: "Show which site owns a file or directory, and why",
		Long: `Show the owner of PATH, which is any path inside a mount, with its replicas, its last move and why
it is staying. With -r, count the fragments and bytes of the subtree by site.
Neither counts as use.`,
		Example: "  roamfs where /studio/shots/s010/scene.usd\n  roamfs where -r /studio/shots/s010 --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if isRecursive {
				return printResult(command, control.LocateTree, arguments[0], asJSON, writeDistribution)
			}
			return printResult(command, control.Locate, arguments[0], asJSON, writeLocation)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "sum over the subtree")
	return command
}

// printResult prints the result of method as JSON, or as the table that writeRows writes.
func printResult[Result any](command *cobra.Command, method control.Method[struct{}, Result], path string, asJSON bool, writeRows func(io.Writer, Result)) error {
	result, err := method.Invoke(command.Context(), path, struct{}{}, newProgressPrinter(command))
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(command.OutOrStdout(), result)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeRows(table, result)
	return table.Flush()
}

func writeLocation(table io.Writer, location control.Location) {
	fmt.Fprintf(table, "owner\t%s (epoch %d)\nreplicas\t%s\n", location.Owner, location.Epoch, strings.Join(location.Replicas, ", "))
	for _, site := range slices.Sorted(maps.Keys(location.BytesBySite)) {
		fmt.Fprintf(table, "data\t%s at %s\n", humanize.IBytes(location.BytesBySite[site]), site)
	}
	move := location.LastMove
	if move == nil {
		fmt.Fprintln(table, "last move\tnone")
	} else {
		fmt.Fprintf(table, "last move\tfrom %s at %s: %s\n", move.From, move.Time.Local().Format(time.DateTime), move.Reason)
	}
	fmt.Fprintf(table, "placement\t%s\n", location.Placement)
}

func writeDistribution(table io.Writer, distribution control.Distribution) {
	sites := slices.AppendSeq(slices.Collect(maps.Keys(distribution.FragmentsBySite)), maps.Keys(distribution.BytesBySite))
	slices.Sort(sites)
	fmt.Fprintln(table, "SITE\tFRAGMENTS\tDATA")
	for _, site := range slices.Compact(sites) {
		fmt.Fprintf(table, "%s\t%d\t%s\n", site, distribution.FragmentsBySite[site], humanize.IBytes(distribution.BytesBySite[site]))
	}
}
