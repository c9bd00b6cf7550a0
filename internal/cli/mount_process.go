package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/fusefs"
	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/remount"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/metrics"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// mountProcess is a run of "roamfs mount".
type mountProcess struct {
	*mountOptions
	mountPoint  string
	credentials *pki.Credentials
	connection  *session.Connection
	logger      *slog.Logger
	// fixedSettings is the result of listFixedSettings.
	fixedSettings map[string]string
	// served is nil until the mount exists. A takeover that fails after the export replaces it.
	served atomic.Pointer[servedMount]
}

type servedMount struct {
	attached    *fusefs.Mount
	mounted     *volume.Volume
	handovers   control.Handovers
	isInherited bool
}

func (process *mountProcess) runProcess(ctx context.Context) (err error) {
	if process.fixedSettings, err = process.listFixedSettings(); err != nil {
		return fmt.Errorf("mount at %q: %w", process.mountPoint, err)
	}
	process.connection.DescribeMount(process.mountPoint, getVersionInfo().Version, process.sampleActivity)
	registry := metrics.NewRegistry(process.credentials)
	registry.MustRegister(metrics.Collector(func(sink metrics.Sink) {
		if served := process.served.Load(); served != nil {
			collectMountMetrics(sink, served.attached, served.mounted)
		}
	}))
	startMetrics := sync.OnceValues(func() (func(), error) { return process.serveMetrics(metrics.NewHandler(registry), process.logger) })
	served, onStart, err := process.obtainMount(ctx, startMetrics)
	if err != nil {
		return err
	}
	for {
		drained, err := process.serveMount(ctx, served, onStart)
		if drained == nil {
			return err
		}
		if served, err = process.transferMount(served, drained); err != nil {
			return fmt.Errorf("continue after a failed takeover: %w", err)
		}
		if onStart = func() {}; served == nil {
			if stopMetrics, err := startMetrics(); err == nil {
				stopMetrics()
			}
			drained.successor.Close()
			return nil
		}
	}
}

func (process *mountProcess) sampleActivity(ctx context.Context, root string) []*pb.ProcessReport {
	if served := process.served.Load(); served != nil {
		return served.attached.SampleActivity(ctx, root, served.mounted.FormatPath)
	}
	return nil
}

// obtainMount mounts or takes over. onStart must be called when the mount is served.
func (process *mountProcess) obtainMount(ctx context.Context, startMetrics func() (func(), error)) (served *servedMount, onStart func(), err error) {
	if process.isTakeover {
		var predecessor *remount.Predecessor
		if served, predecessor, err = process.takeOver(ctx); err != nil {
			return nil, nil, fmt.Errorf("take over, which has left the mount as it was: %w", err)
		}
		return served, func() {
			defer predecessor.Close()
			predecessor.ReportStart()
			if _, err := startMetrics(); err != nil {
				process.logger.Error("cannot serve metrics", "error", err)
			}
		}, nil
	}
	if _, err := startMetrics(); err != nil {
		return nil, nil, err
	}
	root, err := resolveSubdirectory(ctx, process.connection, process.subdirectoryPath)
	if err != nil {
		return nil, nil, err
	}
	attached, err := fusefs.Attach(process.mountPoint, process.fuse, process.logger)
	if err != nil {
		return nil, nil, err
	}
	attached.SetRoot(root)
	return process.newServedMount(attached, volume.New(process.getVolumeConfig(attached))), func() {}, nil
}

func (process *mountProcess) getVolumeConfig(attached *fusefs.Mount) volume.Config {
	return volume.Config{
		Connection: process.connection, MountPoint: process.mountPoint, MountRoot: attached.GetRoot(), Invalidator: attached.GetInvalidator(), WaitForCloses: attached.WaitForCloses,
		ListReferenced: attached.ListReferenced, GetProcess: fusefs.GetProcess, NameCache: attached.GetNameCache(), WriteBackPages: attached.WriteBackPages,
		Mappings: attached.GetMappings(), HasCachedReads: process.hasCachedReads,
		FindPath: func(id uint64) (string, bool) { // The volume caches no ancestor of --subdir, and after a takeover none of a working directory.
			path, isKnown := attached.FindKernelPath(id)
			return filepath.Join(process.subdirectoryPath, path), isKnown
		},
		MetadataCacheBytes: int(process.metadataCacheMiB) << 20, BlockCacheBytes: chooseBlockCacheBytes(process.blockCacheMiB, getMemoryBytes()),
	}
}

func (process *mountProcess) newServedMount(attached *fusefs.Mount, mounted *volume.Volume) *servedMount {
	served := &servedMount{attached: attached, mounted: mounted, handovers: make(control.Handovers)}
	attached.HasStrictStat = process.hasStrictStat
	attached.HasCachedReads, attached.AllowsUntraceableCallers = process.hasCachedReads, process.allowsUntraceableCallers
	attached.WaitsForHeal, attached.IsEvicted = bool(process.onUnreachable), process.connection.IsEvicted
	attached.GetCachedPath, attached.ServeOtherXattr = mounted.GetCachedPath, served.handovers.ServeXattr
	attached.SetExitCommand(process.getExitReportArguments(mounted.GetMountID()))
	if mounted.HasRootSquash() {
		attached.CheckSquashedAccess = mounted.CheckSquashedAccess
	}
	return served
}

// serveMount returns drained if a takeover has ended it. transferMount must then follow.
func (process *mountProcess) serveMount(ctx context.Context, served *servedMount, onStart func()) (drained *drainedMount, err error) {
	attached, mounted, connection := served.attached, served.mounted, process.connection
	if process.served.Store(served); served.isInherited {
		mounted.Start()
	}
	ctx, stop := context.WithCancel(ctx)
	var controlServer sync.WaitGroup
	listener, listenErr := control.Listen(attached.GetDeviceNumber())
	if listenErr != nil {
		stop() // Serve then returns.
	} else {
		server := control.NewServer(mounted, process.logger)
		successors := registerTakeover(server)
		controlServer.Go(func() { drained = process.awaitTakeover(ctx, served, server, successors) })
		controlServer.Go(func() {
			server.HasRootSquash, server.Handovers = mounted.HasRootSquash(), served.handovers
			server.Subdirectory = control.Subdirectory{Path: process.subdirectoryPath, ID: attached.GetRoot()}
			server.RootPath, server.FindKernelInode = attached.GetRootPath(), attached.FindKernelInode
			server.GetRequiredFormat = connection.GetRequiredFormat
			control.RegisterAdmin(server, connection.GetAdminClient())
			control.RegisterCacheCounts(server, mounted)
			control.RegisterClients(server, mounted)
			control.AuditCommands(server, connection)
			defer control.RegisterPlacement(ctx, server, mounted)()
			server.Serve(ctx, listener, process.fuse.AllowOther)
		})
		go process.reportStart(onStart)
	}
	serveErr := attached.Serve(ctx, fusefs.VolumeBackend{Volume: mounted})
	stop()
	controlServer.Wait()
	if errors.Is(serveErr, fusedev.ErrSuspended) {
		return drained, nil
	}
	if drained != nil { // A signal or an unmount has overtaken it.
		drained.cancelTakeover(errors.New("the mount has stopped"))
	}

	// The save takes as long as its link needs. A cut ends it with a refusal.
	if err = mounted.Close(context.Background()); err != nil {
		err = fmt.Errorf("save the buffered writes: %w", err)
	}
	process.logger.Info("stopped; unless it is unmounted, the mount point fails each call until the next mount")
	return nil, errors.Join(listenErr, serveErr, err)
}

// reportStart writes the PID file before a predecessor exits, so that a service manager follows to this process.
func (process *mountProcess) reportStart(onStart func()) {
	if process.pidPath != "" {
		if err := atomicfile.ReplaceContent(process.pidPath, fmt.Appendln(nil, os.Getpid())); err != nil {
			process.logger.Error("cannot write --pid-file", "error", err)
		}
	}
	onStart()
	process.logger.Info("mounted", "site", process.connection.GetAdminClient().GetSiteName(process.connection.GetIdentity().Site))
	reportStartup(nil)
}

func collectMountMetrics(sink metrics.Sink, attached *fusefs.Mount, mounted *volume.Volume) {
	sink.AddCounter("mount_fuse_requests_total", "Requests that the kernel has sent.", attached.GetRequestCount())
	sink.AddCounter("mount_wait_timeouts_total", "Waits for a lock of the kernel that only a timeout has ended.", attached.GetWaitTimeoutCount())
	counts := mounted.GetCacheCounts()
	sink.AddCounter("mount_metadata_hits_total", "Reads of fragments that a lease answered.", int64(counts.MetadataHits))
	sink.AddCounter("mount_metadata_misses_total", "Reads of fragments that needed a request.", int64(counts.MetadataMisses))
	sink.AddCounter("mount_block_hits_total", "Reads of large files that the mount's cache answered.", int64(counts.BlockHits))
	sink.AddCounter("mount_block_misses_total", "Reads of large files that needed a request.", int64(counts.BlockMisses))
	prefetched := mounted.GetPrefetchCounters()
	sink.AddCounter("mount_replay_rewinds_total", "Repetitions of a working set after a call has missed what was prefetched.", prefetched.RewindCount.Load())
	sink.AddCounter("mount_wan_stalls_total", "Calls that waited for a transfer from another site which this mount had started.", prefetched.WANStallCount.Load())
	for cause, requests := range map[string]*prefetch.RequestCounters{"replay": &prefetched.Replayed, "guess": &prefetched.Guessed} {
		sink := sink
		sink.Labels = map[string]string{"cause": cause}
		sink.AddCounter("mount_prefetch_loads_total", "Requests for metadata that no call waited for.", requests.LoadCount.Load())
		sink.AddCounter("mount_prefetch_fragments_total", "Files and directories that those requests named.", requests.FragmentCount.Load())
		sink.AddCounter("mount_prefetch_bytes_total", "Bytes of large files that the predictor requested.", requests.RangeBytes.Load())
	}
	sink.AddCounter("mount_refusals_total", "Requests that failed with EHOSTUNREACH.", int64(mounted.GetConnection().GetRefusalCount()))
}
