package cli

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
)

const (
	exitReportCommand = "report-mount-exit"
	// exitReportTimeout outlasts a failover. A service manager waits this long at most before it mounts again.
	exitReportTimeout = 2 * time.Second
)

func newExitReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:    exitReportCommand + " CLUSTER_FILE CERTIFICATE MOUNT_ID",
		Short:  "Tell the site that a mount process has died; its watchdog runs this",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			mount, parseErr := strconv.ParseUint(arguments[2], 10, 64)
			config, credentials, err := loadCredentials(arguments[0], arguments[1])
			if err := errors.Join(parseErr, err); err != nil {
				return err
			}
			connection, err := session.Connect(config, credentials, slog.New(slog.DiscardHandler))
			if err != nil {
				return err
			}
			defer connection.Close()
			// A service manager sends SIGTERM to the processes that the mount has left.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), exitReportTimeout)
			defer cancel()
			connection.ReportExit(ctx, mount)
			return nil
		},
	}
}

// getExitReportArguments returns nil if the working directory is unknown. The watchdog has another one.
func (o *daemonOptions) getExitReportArguments(mount uint64) []string {
	clusterPath, clusterErr := filepath.Abs(o.clusterPath)
	certificatePath, certificateErr := filepath.Abs(o.certificatePath)
	if clusterErr != nil || certificateErr != nil {
		return nil
	}
	return []string{exitReportCommand, clusterPath, certificatePath, strconv.FormatUint(mount, 10)}
}
