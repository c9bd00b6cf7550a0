package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// defaultProtectionInterval leaves a snapshot and its copy 5 minutes, for a recovery point of at most 15.
const defaultProtectionInterval = 10 * time.Minute

// dayDuration is a flag with the syntax of time.ParseDuration, or a whole number of days such as "30d".
type dayDuration time.Duration

func (duration *dayDuration) String() string { return time.Duration(*duration).String() }
func (*dayDuration) Type() string            { return "duration" }

func (duration *dayDuration) Set(text string) error {
	if digits, hasSuffix := strings.CutSuffix(text, "d"); hasSuffix {
		dayCount, err := strconv.ParseUint(digits, 10, 16)
		*duration = dayDuration(time.Duration(dayCount) * 24 * time.Hour)
		return err
	}
	parsed, err := time.ParseDuration(text)
	*duration = dayDuration(parsed)
	return err
}

// protectResult is the JSON output of "roamfs protect".
type protectResult struct {
	Path              string   `json:"path"`
	IsProtected       bool     `json:"protected"`
	SnapshotDirectory string   `json:"into,omitempty"`
	IntervalSeconds   float64  `json:"every_s,omitempty"`
	RetentionSeconds  float64  `json:"keep_s,omitempty"`
	CopySites         []string `json:"copy_at,omitempty"`
}

type protectOptions struct {
	parameters        control.ProtectParameters
	snapshotDirectory string
	isCleared         bool
}

func newProtectCommand() *cobra.Command {
	options := protectOptions{parameters: control.ProtectParameters{Interval: defaultProtectionInterval, Retention: 24 * time.Hour}}
	command := &cobra.Command{
		Use:   "protect PATH (--into DIRECTORY [--every 10m] [--keep 24h] [--copy-at SITE,...] | --clear)",
		Short: "Have the cluster take, copy and expire snapshots of a directory",
		Long: `Store a policy in the directory PATH, which replaces its previous one. The nodes of the site that owns
PATH then take its snapshots, as subdirectories of DIRECTORY whose names sort by time. With --copy-at,
they survive the loss of any one site. The policy follows both directories through moves and renames.
"roamfs status" shows the age of the newest complete snapshot, which never expires. Rename a snapshot
to keep it for good.

You must be root or own PATH, and be able to write DIRECTORY. The snapshots are taken with your rights.`,
		Example: `  roamfs protect /studio/shots/s010 --every 10m --keep 24h --into /studio/snapshots/s010 --copy-at london
  roamfs protect /studio/shots/s010 --clear`,
		Args: cobra.ExactArgs(1),
		RunE: options.runProtect,
	}
	flags := command.Flags()
	flags.StringVar(&options.snapshotDirectory, "into", "", "existing `DIRECTORY` that gets the snapshots")
	flags.Var((*dayDuration)(&options.parameters.Interval), "every", "time between two snapshots, at least 10s")
	flags.Var((*dayDuration)(&options.parameters.Retention), "keep", "age at which a snapshot is removed, such as 36h or 30d")
	flags.StringSliceVar(&options.parameters.CopySites, "copy-at", nil, "keep a durable copy of each snapshot at these `sites`")
	flags.BoolVar(&options.isCleared, "clear", false, "remove the policy, and keep its snapshots")
	for _, name := range []string{"into", "every", "keep", "copy-at"} {
		command.MarkFlagsMutuallyExclusive("clear", name)
	}
	addSiteCompletion(command, "copy-at")
	addJSONFlag(command)
	return command
}

func (o *protectOptions) runProtect(command *cobra.Command, arguments []string) (err error) {
	if o.isCleared == (o.snapshotDirectory != "") {
		return errors.New("exactly one of --into DIRECTORY and --clear is required")
	}
	result, outcome := protectResult{Path: arguments[0]}, "is not protected"
	if !o.isCleared {
		if o.parameters.SnapshotDirectory, err = control.FindPath(command.Context(), o.snapshotDirectory); err != nil {
			return err
		}
		result = protectResult{arguments[0], true, o.snapshotDirectory, o.parameters.Interval.Seconds(), o.parameters.Retention.Seconds(), o.parameters.CopySites}
		outcome = fmt.Sprintf("gets a snapshot in %q every %v, which is kept for %v, ", o.snapshotDirectory, o.parameters.Interval, o.parameters.Retention)
		if len(result.CopySites) > 0 {
			outcome += "with a copy at " + strings.Join(result.CopySites, ", ")
		} else {
			outcome += "without a copy at another site"
		}
	}
	if _, err := control.Protect.Invoke(command.Context(), result.Path, o.parameters, nil); err != nil {
		return err
	}
	return printOutput(command, result, func(io.Writer) error {
		_, err := fmt.Fprintf(command.ErrOrStderr(), "%q %s\n", result.Path, outcome)
		return err
	})
}

func formatSeconds(seconds float64) string {
	return (time.Duration(math.Round(seconds)) * time.Second).String()
}

// writeProtections writes the table of "roamfs status".
func writeProtections(table io.Writer, protections []admin.Protection) {
	if len(protections) > 0 {
		fmt.Fprintln(table, "\nPROTECTED\tOWNER\tEVERY\tSNAPSHOTS\tCOPY AT\tRECOVERY POINT\tAGE\tSTATE")
	}
	for _, protection := range protections {
		recoveryPoint, age, snapshotCount, state := "-", "-", fmt.Sprint(protection.SnapshotCount), protection.Health.Text
		if protection.IsSnapshotCountUnknown {
			snapshotCount = "unknown"
		}
		if protection.RecoveryPoint != nil {
			recoveryPoint, age = protection.RecoveryPoint.Local().Format(time.DateTime), formatSeconds(protection.AgeSeconds)
		}
		if len(protection.PreLossSnapshots) > 0 {
			state += fmt.Sprintf("; keeps %q because a site was removed", protection.PreLossSnapshots)
		}
		fmt.Fprintf(table, "%q\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", protection.Path, protection.Owner, formatSeconds(protection.IntervalSeconds),
			snapshotCount, cmp.Or(strings.Join(protection.CopySites, ","), "no other site"), recoveryPoint, age, state)
	}
}
