package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/cli/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "dashboard PATH",
		Short: "Serve a web page with sites, links, replica health and the placement of directories",
		Long: `Print the URL of a read-only page about the cluster of the mount that contains PATH, and serve it
until interrupted. The page shows the directories below PATH that you may list, to anyone who has
the URL. It does not count as use. The connection is not encrypted.`,
		Example: "  roamfs dashboard /studio/shows/alpha",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			page, err := dashboard.New(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("--address: %w", err)
			}
			server := &http.Server{Handler: page, ReadHeaderTimeout: httpHeaderTimeout}
			context.AfterFunc(command.Context(), func() { _ = server.Close() })
			fmt.Fprintf(command.OutOrStdout(), "http://%s%s\n", listener.Addr(), page.GetURLPath())
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	command.Flags().StringVar(&address, "address", "127.0.0.1:0", "`host:port` to listen on; port 0 is any free one")
	return command
}
