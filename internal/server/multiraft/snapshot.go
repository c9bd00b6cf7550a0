package multiraft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/pebblestore"
)

// The sender of a snapshot makes one call with an offer. While it serves that call, the receiver
// calls back for the rows, chunk by chunk. So neither side holds anything after its call has ended.
const (
	snapshotChunkSize        = 1 << 20
	maxReceivedSnapshotCount = 4
	// snapshotIdleTimeout frees the sender's slot and view if the receiver's disk stalls. An installation
	// that has begun goes on, and the next offer finds it done.
	snapshotIdleTimeout = 10 * time.Second
	// spaceRetryDelay follows a snapshot that did not fit.
	spaceRetryDelay = 10 * time.Second
)

var (
	errClosed  = errors.New("the Raft host is closed")
	errNoSpace = errors.New("the disk of the receiver has no space for the snapshot")
)

// snapshotTransfer is a snapshot on offer to one node.
type snapshotTransfer struct {
	node uint32
	// idleTimer ends the offer, unless the receiver asks for the next chunk first.
	idleTimer *time.Timer
	mutex     sync.Mutex
	rows      *pebblestore.View // nil once the offer has ended
}

func (host *Host) sendSnapshot(node, group uint32, replicaID uint64) (index uint64, err error) {
	rows, state, err := host.store.OpenView(group)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	if state.GetMembership() == nil {
		return 0, fmt.Errorf("this node no longer has a replica of group %d", group)
	}
	ctx, cancel := context.WithCancel(host.lifetime)
	defer cancel()
	transferID, transfer := rand.Uint64(), &snapshotTransfer{node: node, idleTimer: time.AfterFunc(snapshotIdleTimeout, cancel), rows: rows}
	host.mutex.Lock()
	host.transfers[transferID] = transfer
	host.mutex.Unlock()
	defer host.endTransfer(transferID, transfer)
	_, err = host.callPeer(ctx, node, &pb.RaftSnapshotRequest{TransferId: transferID, Offer: state, TargetReplicaId: replicaID})
	return state.AppliedIndex, err
}

func (host *Host) endTransfer(transferID uint64, transfer *snapshotTransfer) {
	host.mutex.Lock()
	delete(host.transfers, transferID)
	host.mutex.Unlock()
	transfer.mutex.Lock()
	transfer.rows = nil
	transfer.idleTimer.Stop()
	transfer.mutex.Unlock()
}

func (host *Host) callPeer(ctx context.Context, node uint32, request *pb.RaftSnapshotRequest) ([]byte, error) {
	encoded, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	return host.network.Call(ctx, node, encoded)
}

// ServeSnapshot handles a request that node passed to Network.Call.
func (host *Host) ServeSnapshot(ctx context.Context, node uint32, encoded []byte) ([]byte, error) {
	request := &pb.RaftSnapshotRequest{}
	if err := request.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode snapshot request from node %d: %w", node, err)
	}
	if request.Offer == nil {
		return host.readChunk(node, request)
	}
	if !host.startTask() {
		return nil, errClosed
	}
	defer host.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(host.lifetime, cancel)()
	return nil, host.receiveSnapshot(ctx, node, request)
}

func (host *Host) readChunk(node uint32, request *pb.RaftSnapshotRequest) ([]byte, error) {
	host.mutex.Lock()
	transfer := host.transfers[request.TransferId]
	host.mutex.Unlock()
	errUnknown := fmt.Errorf("snapshot transfer %#x is not on offer to node %d", request.TransferId, node)
	if transfer == nil || transfer.node != node {
		return nil, errUnknown
	}
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	if transfer.rows == nil {
		return nil, errUnknown
	}
	transfer.idleTimer.Reset(snapshotIdleTimeout)
	chunk, size := &pb.RaftSnapshotChunk{}, 0
	err := transfer.rows.ScanRows(request.StartKey, func(key, value []byte) bool {
		chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(key)), append(chunk.Values, bytes.Clone(value))
		size += len(key) + len(value)
		return size < snapshotChunkSize
	})
	if err != nil {
		return nil, fmt.Errorf("read snapshot rows: %w", err)
	}
	chunk.IsLast = size < snapshotChunkSize
	return chunk.MarshalVT()
}

func (host *Host) receiveSnapshot(ctx context.Context, node uint32, request *pb.RaftSnapshotRequest) (err error) {
	if err := host.receiveSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer host.receiveSlots.Release(1)
	if isNeeded, err := host.node.CheckSnapshot(request.TargetReplicaId, request.Offer); !isNeeded {
		return err
	}
	if retryTime, isFound := host.spaceRetryTimes.Load(request.Offer.Group); isFound && clock.Now() < retryTime.(clock.Instant) {
		return errNoSpace
	}
	ingestion, err := host.store.StartIngestion(request.Offer.Group)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, ingestion.Close()) }()
	if err := host.fetchRows(ctx, node, request.Offer.Group, request.TransferId, ingestion); err != nil {
		return err
	}
	result := make(chan error, 1)
	host.node.InstallSnapshot(request.TargetReplicaId, request.Offer, ingestion.Commit, func(err error) { result <- err })
	return <-result
}

func (host *Host) fetchRows(ctx context.Context, node, group uint32, transferID uint64, ingestion *pebblestore.Ingestion) error {
	request := &pb.RaftSnapshotRequest{TransferId: transferID}
	for {
		if host.hasSpace != nil && !host.hasSpace() {
			host.spaceRetryTimes.Store(group, clock.Now().Add(spaceRetryDelay))
			return errNoSpace
		}
		encoded, err := host.callPeer(ctx, node, request)
		if err != nil {
			return err
		}
		chunk := &pb.RaftSnapshotChunk{}
		if err := chunk.UnmarshalVTUnsafe(encoded); err != nil {
			return fmt.Errorf("decode snapshot chunk from node %d: %w", node, err)
		}
		if len(chunk.Keys) != len(chunk.Values) || len(chunk.Keys) == 0 && !chunk.IsLast {
			return fmt.Errorf("snapshot chunk from node %d has %d keys and %d values", node, len(chunk.Keys), len(chunk.Values))
		}
		for index, key := range chunk.Keys {
			if err := ingestion.AddRow(key, chunk.Values[index]); err != nil {
				return err
			}
		}
		if chunk.IsLast {
			return ingestion.Sync()
		}
		request.StartKey = append(bytes.Clone(chunk.Keys[len(chunk.Keys)-1]), 0)
	}
}
