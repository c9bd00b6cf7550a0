package cli

import (
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/audit"
)

func newAuditCommand() *cobra.Command {
	var options adminOptions
	var age time.Duration
	var clientName string
	var uid uint32
	command := &cobra.Command{
		Use:   "audit [PATH]",
		Short: "Show who has removed, renamed or changed the permissions of which path",
		Long: `Merge the audit logs of all nodes. They also have the administrative commands. With PATH, which needs root and
need not exist any more, show only the records of that tree and of its ancestors. With --cert, show all.
If a node does not answer, print the rest and fail.`,
		Example: "  sudo roamfs audit /studio/shots/s010/scene.ma\n  roamfs audit --cert admin.pem --since 168h --client workstation42 --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if age <= 0 {
				return fmt.Errorf("--since is %v, expected more than 0", age)
			}
			hasUID := command.Flags().Changed("uid")
			return options.runOnTree(command, arguments, func(client *admin.Client, root string) error {
				result := client.ReadAudit(command.Context(), time.Now().Add(-age), root, func(record *audit.Record) bool {
					return (clientName == "" || record.Client == clientName) && (!hasUID || record.User != nil && *record.User == uid)
				})
				return printPartialResult(command, result, writeAuditRecords, result.Unreachable)
			})
		},
	}
	options.addFlags(command)
	addJSONFlag(command)
	command.Flags().DurationVar(&age, "since", 24*time.Hour, "age of the oldest record")
	command.Flags().StringVar(&clientName, "client", "", "show only the records of the certificate with this `name`")
	command.Flags().Uint32Var(&uid, "uid", 0, "show only the records of this user")
	return command
}

func writeAuditRecords(table io.Writer, result admin.AuditRecords) {
	names := userNames{}
	fmt.Fprintln(table, "TIME\tSITE\tCLIENT\tHOST\tUSER\tACTION\tPATH\tDETAILS")
	for _, record := range result.Records {
		user, action := "-", record.Action
		if record.User != nil {
			user = names.lookUpName(*record.User)
		}
		if record.Action == audit.ActionCommand {
			action = formatText(record.Command)
		}
		path, _ := record.GetPaths()
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", record.Time.Local().Format(time.DateTime), formatText(record.Site), formatText(record.Client),
			formatText(record.Host), user, action, formatText(path), describeRecord(record))
	}
}

func describeRecord(record *audit.Record) string {
	var details []string
	addDetail := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			details = append(details, fmt.Sprintf(format, arguments...))
		}
	}
	_, newPath := record.GetPaths()
	addDetail(newPath != "", "to %s", formatText(newPath))
	addDetail(record.HasReplaced, "replacing a file")
	addDetail(record.Mode != "", "mode %s", record.Mode)
	if record.Owner != nil {
		details = append(details, fmt.Sprint("owner ", *record.Owner))
	}
	if record.Group != nil {
		details = append(details, fmt.Sprint("group ", *record.Group))
	}
	addDetail(record.ACL != "", "%s", formatText(record.ACL))
	addDetail(len(record.Parameters) > len("{}"), "%s", strings.Map(replaceUnprintable, string(record.Parameters)))
	addDetail(record.Error != "", "failed: %s", formatText(record.Error))
	addDetail(record.LostCount > 0, "node %s could not write %d records", record.Node, record.LostCount)
	return strings.Join(details, ", ")
}

func replaceUnprintable(character rune) rune {
	if !unicode.IsPrint(character) {
		return unicode.ReplacementChar
	}
	return character
}
