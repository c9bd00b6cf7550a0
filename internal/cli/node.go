package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/cluster"
	"github.com/guhl-pictures/roamfs/internal/node"
	"github.com/guhl-pictures/roamfs/internal/pki"
)

const (
	metricsHeaderTimeout = 10 * time.Second
	// heapBallastBytes is never touched. It keeps the collector from running every few megabytes while
	// the live heap is small, which cost a fifth of the CPU time of a read. See journal/node-routing.md.
	heapBallastBytes = 32 << 20
)

type nodeOptions struct {
	clusterPath, certificatePath, metricsAddress string
	logLevel                                     slog.Level
	capacityMiB, cacheMiB                        uint32
	config                                       node.Config
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node --cluster FILE --name NODE --data DIR --cert FILE",
		Short: "Run a storage node, or change the nodes of a running cluster",
		Long: `Run one storage node in the foreground and log to standard error. A site's first start needs
all of its nodes once. On SIGTERM the node hands its leaderships to other nodes and exits.
On SIGHUP it rereads revoked_serials from the cluster file.`,
		Example: "  roamfs node --cluster cluster.toml --name tokyo-1 --data /var/lib/roamfs --cert certs/tokyo-1.pem",
		Args:    cobra.NoArgs,
		RunE:    options.runNode,
	}
	flags := command.Flags()
	flags.StringVar(&options.clusterPath, "cluster", clusterFileName, "cluster `file`")
	flags.StringVar(&options.config.Name, "name", "", "the node's name in the cluster file")
	flags.StringVar(&options.config.DataDirectory, "data", "", "data `directory`; created if absent")
	flags.StringVar(&options.certificatePath, "cert", "", "`file` with the node's key and certificate")
	flags.StringVar(&options.metricsAddress, "metrics-address", "", "serve /metrics and /debug/pprof/ without authentication at `host:port`")
	flags.Uint32Var(&options.capacityMiB, "capacity-mib", 0, "limit of file data and cache (default: the size of the file system)")
	flags.Uint32Var(&options.cacheMiB, "cache-mib", 0, "limit of the cache of other sites' data (default: a tenth of the capacity)")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	for _, name := range []string{"name", "data", "cert"} {
		command.MarkFlagsOneRequired(name)
	}
	command.AddCommand(newNodeAddCommand(), newNodeDrainCommand(), newNodeRemoveCommand())
	return command
}

func (o *nodeOptions) runNode(command *cobra.Command, _ []string) (err error) {
	if o.config.Cluster, err = cluster.Load(o.clusterPath); err != nil {
		return err
	}
	if o.config.Credentials, err = pki.LoadCredentials(o.certificatePath); err != nil {
		return err
	}
	o.config.CapacityBytes, o.config.CacheBytes = int64(o.capacityMiB)<<20, int64(o.cacheMiB)<<20
	o.config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: o.logLevel})).With("node", o.config.Name)
	running, err := node.Start(o.config)
	if err != nil {
		return err
	}
	if o.metricsAddress != "" {
		listener, err := net.Listen("tcp", o.metricsAddress)
		if err != nil {
			return errors.Join(fmt.Errorf("--metrics-address: %w", err), running.Close())
		}
		server := &http.Server{Handler: running.NewMetricsHandler(), ReadHeaderTimeout: metricsHeaderTimeout}
		defer server.Close()
		o.config.Logger.Info("serving metrics", "address", listener.Addr().String())
		go func() {
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				o.config.Logger.Error("the metrics server stopped", "error", err)
			}
		}()
	}
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	go o.reloadRevocations(command.Context())
	return running.Run(command.Context())
}

// reloadRevocations applies the cluster file's revoked_serials on each SIGHUP.
func (o *nodeOptions) reloadRevocations(ctx context.Context) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	for {
		select {
		case <-signals:
		case <-ctx.Done():
			return
		}
		config, err := cluster.Load(o.clusterPath)
		if err == nil {
			err = o.config.Credentials.SetRevokedSerials(config.RevokedSerials)
		}
		if err != nil {
			o.config.Logger.Error("cannot reload revoked_serials", "error", err)
		} else {
			o.config.Logger.Info("reloaded revoked_serials", "serial_count", len(config.RevokedSerials))
		}
	}
}
