package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
)

func newWhereCommand() *cobra.Command {
	var isRecursive bool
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
				return printResult(command, control.LocateTree, arguments[0], writeDistribution)
			}
			return printResult(command, control.Locate, arguments[0], writeLocation)
		},
	}
	addJSONFlag(command)
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "sum over the subtree")
	return command
}

// printResult is printTableOrJSON for the result of method.
func printResult[Result any](command *cobra.Command, method control.Method[struct{}, Result], path string, writeRows func(io.Writer, Result)) error {
	result, err := method.Invoke(command.Context(), path, struct{}{}, newProgressPrinter(command))
	if err != nil {
		return err
	}
	return printTableOrJSON(command, result, writeRows)
}

func writeLocation(table io.Writer, location control.Location) {
	fmt.Fprintf(table, "owner\t%s (epoch %d)\nreplicas\t%s\n", location.Owner, location.Epoch, cmp.Or(strings.Join(location.Replicas, ", "), "unknown"))
	for _, site := range slices.Sorted(maps.Keys(location.BytesBySite)) {
		fmt.Fprintf(table, "data\t%s at %s\n", humanize.IBytes(location.BytesBySite[site]), site)
	}
	if location.Seal != nil {
		writeSeal(table, location.Seal)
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
	for _, move := range distribution.UnfinishedMoves {
		fragments := english.Plural(int(move.FragmentCount), "fragment", "")
		if move.Failure == "" {
			fmt.Fprintf(table, "still moving to %s: %s\n", move.To, fragments)
		} else {
			fmt.Fprintf(table, "failed to move to %s: %s: %s\n", move.To, fragments, move.Failure)
		}
	}
}
