// Package protector carries out the policies of "roamfs protect" inside a node's process, as a client of that node's site.
//
// A node runs the policies of the directories that the shards which it leads own. So a policy follows its directory to another site,
// and its shard to another node. Two nodes may briefly run one policy, which sealedtree.Schedule allows.
// journal/protection.md explains the design.
package protector

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	// These bound the memory of a node, which has each tree in memory while it takes the snapshot.
	maxLargeSnapshotCount = 2
	maxSmallSnapshotCount = 8
	volumeCacheBytes      = 32 << 20
	// closeTimeout bounds the release of a volume's leases, which otherwise expire.
	closeTimeout      = time.Second
	connectRetryDelay = 2 * time.Second
)

// Protector implements node.Protector. It has no connection until it has had a policy.
type Protector struct {
	connections   connectionPool[*session.Connection]
	logger        *slog.Logger
	snapshotSlots volume.SnapshotSlots
	goroutines    sync.WaitGroup
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex sync.Mutex
	// workers is indexed by directory. It is nil after Close.
	workers map[uint64]*worker
}

// worker runs one policy.
type worker struct {
	policy *pb.Protection
	stop   context.CancelFunc
	// status is nil for a directory without a path. isStarted is closed when it is first known.
	status    atomic.Pointer[pb.ProtectionStatus]
	isStarted chan struct{}
}

// New takes the cluster file and the credentials of the node.
func New(config *cluster.Config, credentials *pki.Credentials, logger *slog.Logger) *Protector {
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &Protector{
		lifetime: lifetime, endLifetime: endLifetime,
		connections: connectionPool[*session.Connection]{
			connect: func() (*session.Connection, error) { return session.ConnectAsNode(config, credentials, logger) },
		},
		logger: logger, workers: map[uint64]*worker{},
		snapshotSlots: volume.SnapshotSlots{Small: semaphore.NewWeighted(maxSmallSnapshotCount), Large: semaphore.NewWeighted(maxLargeSnapshotCount)},
	}
}

// SetDirectories makes the policies of directories the ones that run. It does not block.
func (protector *Protector) SetDirectories(directories []*pb.Inode) {
	protector.mutex.Lock()
	defer protector.mutex.Unlock()
	if protector.workers == nil {
		return
	}
	policies := map[uint64]*pb.Protection{}
	for _, directory := range directories {
		policies[directory.Id] = directory.Protection
	}
	for id, running := range protector.workers {
		if !proto.Equal(running.policy, policies[id]) {
			running.stop()
			delete(protector.workers, id)
		}
	}
	for id, policy := range policies {
		if protector.workers[id] == nil {
			protector.startWorkerLocked(id, policy)
		}
	}
}

func (protector *Protector) startWorkerLocked(directory uint64, policy *pb.Protection) {
	ctx, cancel := context.WithCancel(protector.lifetime)
	started := &worker{policy: policy, stop: cancel, isStarted: make(chan struct{})}
	protector.workers[directory] = started
	protector.goroutines.Go(func() { protector.runSchedule(ctx, directory, started) })
}

// runSchedule closes its volume during long pauses, so that it keeps neither leases nor manifests.
func (protector *Protector) runSchedule(ctx context.Context, directory uint64, running *worker) {
	markStarted := sync.OnceFunc(func() { close(running.isStarted) })
	defer markStarted()
	schedule := sealedtree.NewSchedule(directory, running.policy, func(status *pb.ProtectionStatus) {
		running.status.Store(status)
		markStarted()
	})
	var client *volume.Volume
	var releaseConnection func()
	var loggedFailure string
	for ctx.Err() == nil {
		if client == nil {
			var err error
			if client, releaseConnection, err = protector.openVolume(); err != nil {
				protector.logger.Error("cannot take scheduled snapshots", "error", err)
				markStarted()
				_ = clock.SleepFor(ctx, connectRetryDelay) // The loop checks ctx.
				continue
			}
		}
		delay, err := client.RunScheduleStep(ctx, schedule, protector.snapshotSlots)
		switch {
		case errors.Is(err, sealedtree.ErrUnprotected):
			running.status.Store(nil)
			markStarted()
		case err == nil:
			loggedFailure = ""
		case ctx.Err() == nil && err.Error() != loggedFailure:
			loggedFailure = err.Error()
			protector.logger.Warn("a step of a protection policy failed", "path", string(running.status.Load().GetPath()), "error", err)
		}
		if delay > sealedtree.CopyPollInterval {
			closeVolume(client, releaseConnection)
			client = nil
		}
		_ = clock.SleepFor(ctx, delay) // The loop checks ctx.
	}
	if client != nil {
		closeVolume(client, releaseConnection)
	}
	if markStarted(); schedule.NeedsLastStep() && protector.lifetime.Err() == nil {
		if err := protector.runLastStep(schedule); err != nil {
			protector.logger.Warn("cannot make quotas count the last snapshot of an ended policy", "error", err)
		}
	}
}

func (protector *Protector) runLastStep(schedule *sealedtree.Schedule) error {
	client, releaseConnection, err := protector.openVolume()
	if err != nil {
		return err
	}
	defer closeVolume(client, releaseConnection)
	return client.RunLastScheduleStep(protector.lifetime, schedule)
}

func (protector *Protector) openVolume() (client *volume.Volume, releaseConnection func(), err error) {
	connection, releaseConnection, err := protector.connections.acquireConnection()
	if err != nil {
		return nil, nil, err
	}
	return volume.New(volume.Config{Connection: connection, MetadataCacheBytes: volumeCacheBytes, BlockCacheBytes: volumeCacheBytes}), releaseConnection, nil
}

func closeVolume(client *volume.Volume, releaseConnection func()) {
	defer releaseConnection()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = client.Close(ctx) // It has no writes.
}

// ListStatuses returns the status of each policy, by directory. It omits those that have read none when ctx ends.
func (protector *Protector) ListStatuses(ctx context.Context) (statuses []*pb.ProtectionStatus) {
	protector.mutex.Lock()
	workers := slices.Collect(maps.Values(protector.workers))
	protector.mutex.Unlock()
	for _, running := range workers {
		_ = session.WaitForChannel(ctx, running.isStarted)
		if status := running.status.Load().CloneVT(); status != nil {
			sealedtree.SetAge(status, clock.GetWallTime().UnixNano())
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(a, b *pb.ProtectionStatus) int { return cmp.Compare(a.Directory, b.Directory) })
	return statuses
}

// Close stops all policies. The shards remove an unfinished snapshot.
func (protector *Protector) Close() {
	protector.mutex.Lock()
	protector.endLifetime()
	protector.workers = nil
	protector.mutex.Unlock()
	protector.goroutines.Wait()
	protector.connections.Close()
}
