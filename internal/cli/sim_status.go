package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

func newSimStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "List the processes and links, with the bytes that each link has carried",
		Example: "  roamfs sim status --json",
		Args:    cobra.NoArgs,
		RunE: runWithSimulation(func(command *cobra.Command, simulation *sim.Simulation, _ []string) error {
			status, err := simulation.GetStatus()
			if err != nil {
				return err
			}
			return printTableOrJSON(command, status, writeSimStatus)
		}),
	}
	addJSONFlag(command)
	return command
}

func writeSimStatus(table io.Writer, status *sim.Status) {
	fmt.Fprintln(table, "KIND\tID\tSTATE\tPID\tPATH")
	for _, site := range status.Sites {
		for _, node := range site.Nodes {
			fmt.Fprintf(table, "node\t%s\t%s\t%d\t%s\n", node.ID, formatProcessState(node), node.PID, node.DataDirectory)
		}
		for _, mount := range site.Mounts {
			fmt.Fprintf(table, "mount\t%s\t%s\t%d\t%s\n", mount.ID, formatProcessState(mount), mount.PID, mount.Path)
		}
	}
	fmt.Fprintln(table, "\nA\tB\tRTT\tBANDWIDTH\tA TO B\tB TO A")
	for _, link := range status.Links {
		fmt.Fprintf(table, "%s\t%s\t%g ms\t%g Mbit/s\t%s\t%s\n", link.A, link.B, link.RTTMillis, link.Mbit,
			formatLinkDirection(link.IsUpAToB, link.BytesAToB), formatLinkDirection(link.IsUpBToA, link.BytesBToA))
	}
}

func formatProcessState(process sim.ProcessStatus) string {
	if process.IsIsolated {
		return process.State + ", isolated"
	}
	return process.State
}

func formatLinkDirection(isUp bool, byteCount int64) string {
	state := "down"
	if isUp {
		state = "up"
	}
	return fmt.Sprintf("%s, %.1f MB", state, float64(byteCount)/1e6)
}
