package cli

import (
	"cmp"
	"errors"
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/protector"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/audit"
)

const (
	// heapBallastBytes is never touched. It keeps the collector from running every few megabytes while
	// the live heap is small, which cost a fifth of the CPU time of a read. See journal/node-routing.md.
	heapBallastBytes = 32 << 20
)

type nodeOptions struct {
	daemonOptions
	capacityMiB, cacheMiB, metadataCacheMiB, auditLogMiB uint32
	dataDirectories                                      []string
	config                                               node.Config
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node --cluster FILE --name NODE --data DIR... --cert FILE",
		Short: "Run a storage node, or change the nodes of a running cluster",
		Long: `Run one storage node in the foreground and log to standard error. A site's first start needs
all of its nodes, and "roamfs site accept-disks". On SIGTERM the node hands its leaderships to other nodes and exits.
On SIGHUP it rereads its certificate, and revoked_serials from the cluster file.`,
		Example: `  roamfs node --cluster cluster.toml --name tokyo-1 --data /var/lib/roamfs --cert certs/tokyo-1.pem
  roamfs node --cluster cluster.toml --name tokyo-1 --metadata-dir /ssd/roamfs --data /disk1/roamfs --data /disk2/roamfs --cert certs/tokyo-1.pem`,
		Args: cobra.NoArgs,
		RunE: options.runNode,
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.config.Name, "name", "", "the node's name in the cluster file")
	flags.StringArrayVar(&options.dataDirectories, "data", nil, "data `directory`, created if absent; repeat the flag for each disk")
	flags.StringVar(&options.config.MetadataDirectory, "metadata-dir", "", "`directory` on an SSD for the Raft log, the state, the index and the site cache (default: the first --data)")
	flags.StringVar(&options.config.WitnessPath, "witness", "", "`file` on another disk than --data and --metadata-dir, by which the node detects an empty or old disk (default: the --cert file with the suffix .witness)")
	flags.Uint32Var(&options.capacityMiB, "capacity-mib", 0, "limit of file data and cache (default: the size of the file systems)")
	flags.Uint32Var(&options.cacheMiB, "cache-mib", 0, "limit of the cache of other sites' data (default: a tenth of the capacity)")
	flags.Uint32Var(&options.metadataCacheMiB, "metadata-cache-mib", node.DefaultMetadataCacheBytes>>20, "memory for other sites' directories, attributes and small files")
	flags.Uint32Var(&options.auditLogMiB, "audit-log-mib", audit.DefaultMaxBytes>>20, "limit of the audit log in the metadata directory, which then loses its oldest records")
	markFlagsRequired(command, "name", "data", "cert")
	command.AddCommand(newNodeAddCommand(), newNodeLabelCommand(), newNodeDrainCommand(), newNodeRemoveCommand())
	return command
}

func (o *nodeOptions) runNode(command *cobra.Command, _ []string) (err error) {
	if o.config.Cluster, o.config.Credentials, err = loadCredentials(o.clusterPath, o.certificatePath); err != nil {
		return err
	}
	o.config.DataDirectory, o.config.MoreDataDirectories = o.dataDirectories[0], o.dataDirectories[1:]
	o.config.WitnessPath = cmp.Or(o.config.WitnessPath, o.certificatePath+".witness")
	o.config.CapacityBytes, o.config.CacheBytes = int64(o.capacityMiB)<<20, int64(o.cacheMiB)<<20
	o.config.MetadataCacheBytes = int(o.metadataCacheMiB) << 20
	o.config.AuditLogBytes = int64(o.auditLogMiB) << 20
	o.config.Logger = o.newLogger(command).With("node", o.config.Name)
	slog.SetDefault(o.config.Logger)
	o.reloadOnSignal(command.Context(), o.config.Credentials, o.config.Logger)
	clock.AlignTicks(o.config.Credentials.GetIdentity().Site)
	o.config.ProgramVersion = getVersionInfo().Version
	o.config.Protector = protector.New(o.config.Cluster, o.config.Credentials, o.config.Logger)
	running, err := node.Start(o.config)
	if err != nil {
		return err
	}
	stopMetrics, err := o.serveMetrics(running.NewMetricsHandler(), o.config.Logger)
	if err != nil {
		return errors.Join(err, running.Close())
	}
	defer stopMetrics()
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	return running.Run(command.Context())
}
