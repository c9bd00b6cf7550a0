package multiraft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/pebblestore"
)

// The sender of a snapshot makes one call with an offer. While it serves that call, the receiver
// calls back for the rows, chunk by chunk. So neither side holds anything after its call has ended.
const (
	snapshotChunkSize        = 1 << 20
	maxReceivedSnapshotCount = 4
)

var errClosed = errors.New("the Raft host is closed")

// snapshotTransfer is a snapshot on offer to one node.
type snapshotTransfer struct {
	node  uint32
	mutex sync.Mutex
	rows  kv.Reader // nil once the offer has ended
}

func (host *Host) sendSnapshot(node, group uint32, replicaID uint64) (index uint64, err error) {
	host.store.ViewGroup(group, func(state *pb.RaftReplicaState, rows kv.Reader) {
		transferID, transfer := rand.Uint64(), &snapshotTransfer{node: node, rows: rows}
		host.mutex.Lock()
		host.transfers[transferID] = transfer
		host.mutex.Unlock()
		defer host.endTransfer(transferID, transfer)
		index = state.GetAppliedIndex()
		_, err = host.callPeer(host.lifetime, node, &pb.RaftSnapshotRequest{TransferId: transferID, Offer: state, TargetReplicaId: replicaID})
	})
	return index, err
}

func (host *Host) endTransfer(transferID uint64, transfer *snapshotTransfer) {
	host.mutex.Lock()
	delete(host.transfers, transferID)
	host.mutex.Unlock()
	transfer.mutex.Lock()
	transfer.rows = nil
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
	chunk, size := &pb.RaftSnapshotChunk{}, 0
	transfer.rows.Scan(nil, request.StartKey, func(key, value []byte) bool {
		chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(key)), append(chunk.Values, bytes.Clone(value))
		size += len(key) + len(value)
		return size < snapshotChunkSize
	})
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
	ingestion, err := host.store.StartIngestion(request.Offer.Group)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, ingestion.Close()) }()
	if err := host.fetchRows(ctx, node, request.TransferId, ingestion); err != nil {
		return err
	}
	result := make(chan error, 1)
	host.node.InstallSnapshot(request.TargetReplicaId, request.Offer, ingestion.Commit, func(err error) { result <- err })
	return <-result
}

func (host *Host) fetchRows(ctx context.Context, node uint32, transferID uint64, ingestion *pebblestore.Ingestion) error {
	request := &pb.RaftSnapshotRequest{TransferId: transferID}
	for {
		encoded, err := host.callPeer(ctx, node, request)
		if err != nil {
			return err
		}
		chunk := &pb.RaftSnapshotChunk{}
		if err := chunk.UnmarshalVTUnsafe(encoded); err != nil {
			return fmt.Errorf("decode snapshot chunk from node %d: %w", node, err)
		}
		if len(chunk.Keys) != len(chunk.Values) {
			return fmt.Errorf("snapshot chunk from node %d has %d keys and %d values", node, len(chunk.Keys), len(chunk.Values))
		}
		if len(chunk.Keys) == 0 {
			return ingestion.Sync()
		}
		for index, key := range chunk.Keys {
			if err := ingestion.AddRow(key, chunk.Values[index]); err != nil {
				return err
			}
		}
		request.StartKey = append(bytes.Clone(chunk.Keys[len(chunk.Keys)-1]), 0)
	}
}
