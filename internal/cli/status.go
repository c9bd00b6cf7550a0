package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

func newStatusCommand() *cobra.Command {
	var options adminOptions
	var showsTraffic bool
	command := &cobra.Command{
		Use:   "status PATH",
		Short: "Show sites, nodes, links, capacity, moves in flight, under-replicated shards and protected directories",
		Long: `Show the cluster as the mount that contains PATH sees it. With --cert instead of PATH, ask each
site directly. The command fails only if no site answers.`,
		Example: `  roamfs status /mnt/show
  roamfs status --cluster cluster.toml --cert admin.pem --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithClient(command, arguments, func(client *admin.Client) (err error) {
				if showsTraffic {
					traffic, err := client.GetTraffic(command.Context())
					return errors.Join(err, printTableOrJSON(command, traffic, writeTraffic))
				}
				status := client.GetStatus(command.Context())
				if !slices.ContainsFunc(status.Sites, func(site admin.SiteStatus) bool { return site.IsReachable }) {
					err = errors.New("no site answers")
				}
				return errors.Join(err, printTableOrJSON(command, status, writeStatus))
			})
		},
	}
	options.addFlags(command)
	command.Flags().BoolVar(&showsTraffic, "traffic", false, "show the directories and mounts whose file data crossed each link in the last minute")
	addJSONFlag(command)
	return command
}

func writeStatus(table io.Writer, status *admin.Status) {
	fmt.Fprintln(table, "SITE\tCAPACITY\tAVAILABLE\tMOVES IN FLIGHT\tSHARDS")
	for _, site := range status.Sites {
		if site.IsReachable {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\n", site.Name, humanize.IBytes(site.CapacityBytes), humanize.IBytes(site.AvailableBytes), site.MovesInFlight, site.Health.Text)
		} else {
			fmt.Fprintf(table, "%s\t-\t-\t-\t%s\n", site.Name, site.Health.Text)
		}
	}
	for _, name := range status.RunningRemovedSites {
		fmt.Fprintf(table, "%s\t-\t-\t-\trunning, but removed according to another site: stop its nodes, unless that site runs on wrong disks\n", name)
	}
	fmt.Fprintln(table, "\nNODE\tREPLICAS\tLEADERS\tMOUNTS\tDATA\tCACHE\tAVAILABLE\tVERSION\tSTATE")
	for _, site := range status.Sites {
		for _, node := range site.Nodes {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.ReplicaCount, node.LeaderCount, node.MountCount,
				humanize.IBytes(node.ExtentBytes), humanize.IBytes(node.CacheBytes), humanize.IBytes(node.AvailableBytes), formatNodeVersion(node.NodeVersion), formatNodeState(node))
		}
	}
	writeDisks(table, status)
	writePlacement(table, status)
	writeProtections(table, status.Protections)
	if sites := status.SitesWithUnknownProtections; len(sites) > 0 {
		fmt.Fprintf(table, "\nThe state of the protected directories of %s is unknown.\n", strings.Join(sites, " and "))
	}
	if len(status.Links) > 0 {
		fmt.Fprintln(table, "\nFROM\tTO\tGATEWAY\tSENT\tFOR MOVES\tSTATE")
	}
	for _, link := range status.Links {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", link.From, link.To, link.Gateway,
			humanize.IBytes(link.SentBytes), humanize.IBytes(link.MigrationBytes), formatLinkState(link))
	}
}

// writeDisks omits the nodes that have one sound disk, because their own rows say all.
func writeDisks(table io.Writer, status *admin.Status) {
	heading := "\nNODE\tDISK\tCAPACITY\tDATA\tAVAILABLE\tSTATE\n"
	for _, site := range status.Sites {
		for _, node := range site.Nodes {
			for _, disk := range node.Disks {
				if len(node.Disks) > 1 || !disk.IsSound() {
					fmt.Fprintf(table, "%s%s\t%s\t%s\t%s\t%s\t%s\n", heading, node.Name, disk.Path,
						humanize.IBytes(disk.CapacityBytes), humanize.IBytes(disk.ExtentBytes), humanize.IBytes(disk.AvailableBytes), disk.DescribeState())
					heading = ""
				}
			}
		}
	}
}

// writePlacement writes lines without cells, which leave the width of the columns alone.
func writePlacement(table io.Writer, status *admin.Status) {
	var lines []string
	for _, site := range status.Sites {
		if site.Rebuild != nil {
			lines = append(lines, fmt.Sprintf("%s: %v", site.Name, site.Rebuild))
		}
		for _, violation := range site.RackViolations {
			lines = append(lines, fmt.Sprintf("%s: %v", site.Name, violation))
		}
	}
	if len(lines) > 0 {
		fmt.Fprintf(table, "\n%s\n", strings.Join(lines, "\n"))
	}
}

func writeTraffic(table io.Writer, traffic admin.Traffic) {
	writeShares := func(heading string, shares []admin.TrafficShare) {
		fmt.Fprintf(table, "FROM\tTO\tLAST MINUTE\t%s\n", heading)
		for _, share := range shares {
			fmt.Fprintf(table, "%s\t%s\t%s\t%q\n", share.From, share.To, humanize.IBytes(share.ByteCount), share.Name)
		}
	}
	writeShares("DIRECTORY", traffic.Directories)
	fmt.Fprintln(table)
	writeShares("MOUNT", traffic.Mounts)
}

func formatNodeState(node admin.NodeStatus) string {
	state := node.State
	if node.Membership != "active" {
		state += ", " + node.Membership
	}
	if node.Rack != "" {
		state += ", rack " + node.Rack
	}
	if node.Error != "" {
		state += ": " + node.Error
	}
	if node.Degradation != nil {
		state += " (" + node.Degradation.Detail + ")"
	}
	return state
}

func formatLinkState(link admin.LinkStatus) string {
	switch {
	case link.IsUp:
		return fmt.Sprintf("up, round trip %.1f ms", link.RoundTripMillis)
	case link.Relay != "":
		return "down, relayed by " + link.Relay
	default:
		return "down"
	}
}
