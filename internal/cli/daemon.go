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
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const httpHeaderTimeout = 10 * time.Second

// daemonOptions are the flags that nodes and mounts share.
type daemonOptions struct {
	clusterPath, certificatePath, metricsAddress string
	logLevel                                     slog.Level
	hasJSONLog                                   bool
}

func (o *daemonOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.clusterPath, "cluster", clusterFileName, "cluster `file`")
	flags.StringVar(&o.certificatePath, "cert", "", "`file` with the key and the certificate")
	flags.StringVar(&o.metricsAddress, "metrics-address", "", "serve /metrics and /debug/pprof/ without authentication at `host:port`")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	flags.BoolVar(&o.hasJSONLog, "log-json", false, "log one JSON object per line instead of key=value pairs")
}

// ignoreBrokenPipes handles SIGPIPE, with which a write would end the process if standard output or error has lost its reader.
func ignoreBrokenPipes() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Child processes would inherit signal.Ignore.
}

// cancelOnHangup makes SIGHUP cancel the context of command. stop must follow the cleanup, because both the shell and the kernel send the signal.
func cancelOnHangup(command *cobra.Command) (stop func()) {
	if signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		return func() {}
	}
	ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
	command.SetContext(ctx)
	return stop
}

func (o *daemonOptions) newLogger(command *cobra.Command) *slog.Logger {
	ignoreBrokenPipes()
	options := &slog.HandlerOptions{Level: o.logLevel}
	if o.hasJSONLog {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
}

// loadCredentials reads the cluster file and the certificate, which then refuses the revoked serials.
func loadCredentials(clusterPath, certificatePath string) (*cluster.Config, *pki.Credentials, error) {
	config, err := cluster.Load(clusterPath)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := pki.LoadCredentials(certificatePath)
	if err != nil {
		return nil, nil, err
	}
	return config, credentials, credentials.SetRevokedSerials(config.RevokedSerials)
}

// serveMetrics serves handler at --metrics-address, if that is given, until stop is called.
func (o *daemonOptions) serveMetrics(handler http.Handler, logger *slog.Logger) (stop func(), err error) {
	if o.metricsAddress == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", o.metricsAddress)
	if err != nil {
		return nil, fmt.Errorf("--metrics-address: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: httpHeaderTimeout}
	logger.Info("serving metrics", "address", listener.Addr().String())
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the metrics server stopped", "error", err)
		}
	}()
	return func() { _ = server.Close() }, nil
}

// reloadOnSignal rereads the certificate and revoked_serials on each SIGHUP, until ctx ends.
func (o *daemonOptions) reloadOnSignal(ctx context.Context, credentials *pki.Credentials, logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-signals:
			case <-ctx.Done():
				return
			}
			config, err := cluster.Load(o.clusterPath)
			if err == nil {
				err = credentials.SetRevokedSerials(config.RevokedSerials)
			}
			if err = errors.Join(err, credentials.Reload()); err != nil {
				logger.Error("cannot reload the certificate or revoked_serials", "error", err)
			} else {
				logger.Info("reloaded the certificate and revoked_serials", "serial", credentials.GetSerial(), "revoked_count", len(config.RevokedSerials))
			}
		}
	}()
}
