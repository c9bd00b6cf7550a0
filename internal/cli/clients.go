package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os/user"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// formatText quotes a name that a terminal or a table would otherwise interpret. It gives "-" for an empty one.
func formatText(text string) string {
	if quoted := strconv.Quote(text); quoted[1:len(quoted)-1] != text || text == "-" {
		return quoted
	}
	return cmp.Or(text, "-")
}

// userNames caches the names that this machine has for user IDs.
type userNames map[uint32]string

// lookUpName returns the ID in decimal if it has no name.
func (names userNames) lookUpName(uid uint32) string {
	if names[uid] == "" {
		names[uid] = fmt.Sprint(uid)
		if found, err := user.LookupId(names[uid]); err == nil {
			names[uid] = found.Username
		}
	}
	return names[uid]
}

// joinFailures returns the error of a command that has printed a partial result, or nil.
func joinFailures(failures []admin.SiteFailure) error {
	var errs []error
	for _, failure := range failures {
		errs = append(errs, fmt.Errorf("the result lacks %s: %s", formatText(strings.TrimSuffix(failure.Site+" "+cmp.Or(failure.Node, failure.Client), " ")), formatText(failure.Error)))
	}
	return errors.Join(errs...)
}

// printPartialResult is printTableOrJSON for a result that failures have left incomplete.
func printPartialResult[Result any](command *cobra.Command, result Result, writeRows func(io.Writer, Result), failures []admin.SiteFailure) error {
	return errors.Join(printTableOrJSON(command, result, writeRows), joinFailures(failures))
}

func newClientsCommand() *cobra.Command {
	var options adminOptions
	command := &cobra.Command{
		Use:   "clients [PATH]",
		Short: "List the mounts and Go clients of all sites",
		Long: `List the connected clients with their certificate, machine and process. Give any PATH inside a mount, as root, or --cert.
If a site is unreachable, print the others and fail.`,
		Example: "  sudo roamfs clients /studio\n  roamfs clients --cert admin.pem --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runOnTree(command, arguments, func(client *admin.Client, _ string) error {
				list := client.ListAllClients(command.Context())
				return printPartialResult(command, list, writeClients, list.Unreachable)
			})
		},
	}
	options.addFlags(command)
	addJSONFlag(command)
	return command
}

// runOnTree is runWithClient for a command that reveals file names. root is the path of the argument from the root of the file system, or "/".
func (o *adminOptions) runOnTree(command *cobra.Command, arguments []string, run func(client *admin.Client, root string) error) error {
	return o.runWithClient(command, arguments, func(client *admin.Client) error {
		if len(arguments) == 0 {
			return run(client, "/")
		}
		root, err := control.FindTreePath.Invoke(command.Context(), arguments[0], struct{}{}, nil)
		if err != nil {
			return err
		}
		return run(client, string(root))
	})
}

func writeClients(table io.Writer, list admin.ClientList) {
	names := userNames{}
	fmt.Fprintln(table, "SITE\tCLIENT\tHOST\tADDRESS\tUSER\tPID\tPROGRAM\tMOUNT POINT\tVERSION")
	for _, client := range list.Clients {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\n", client.Site, formatText(client.Name), formatText(client.Host), client.Address,
			names.lookUpName(client.User), client.Process, formatText(client.Program), formatText(client.MountPoint), formatText(client.Version))
	}
}

func newEvictCommand() *cobra.Command {
	var options adminOptions
	var siteName string
	command := &cobra.Command{
		Use:   "evict CLIENT --cert FILE",
		Short: "Disconnect a client for good, and revoke its certificate",
		Long: `Revoke all mount certificates with the client's name and site that exist now. The client loses its locks and its unsaved writes,
and other mounts wait at most 3 s for them. A certificate that is issued afterwards works.

CLIENT is a name, host, address, serial or mount ID that "roamfs clients" shows. For a client that is not connected,
give the name of its certificate and --site. A site that is cut off gets the eviction from the others when it returns.`,
		Example: "  roamfs evict workstation42 --cert admin.pem\n  roamfs evict stolen-laptop --site tokyo --cert admin.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithCertificate(pki.RoleAdmin, func(client *admin.Client) error {
				result, err := client.Evict(command.Context(), arguments[0], siteName)
				if err != nil {
					return err
				}
				return printTableOrJSON(command, result, writeEviction)
			})
		},
	}
	options.addFlags(command)
	addJSONFlag(command)
	command.Flags().StringVar(&siteName, "site", "", "the client's `site`")
	markFlagsRequired(command, "cert")
	return command
}

func writeEviction(output io.Writer, result admin.EvictionResult) {
	if result.IsPending {
		fmt.Fprintf(output, "%s is unreachable, and will refuse the certificates named %q once another site reaches it\n", result.Site, result.Name)
	} else {
		fmt.Fprintf(output, "%s refuses the certificates named %q\n", result.Site, result.Name)
	}
	for _, client := range result.Disconnected {
		fmt.Fprintf(output, "disconnected process %d on %s (%s)\n", client.Process, formatText(client.Host), client.Address)
	}
}
