package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const maxPointersPerRead = 4096

// epochsByShard has the current epoch of fragments, by shard and ID.
type epochsByShard []map[uint64]uint64

func (c *clientCluster) readShard(ctx context.Context, site string, read *pb.FsckRead) (*pb.FsckPage, error) {
	request := &pb.AdminRequest{Site: c.admin.GetConfig().GetSiteByName(site).Number, Kind: &pb.AdminRequest_ReadShard{ReadShard: read}}
	response, err := c.admin.Call(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("read the rows of shard %d at %s: %w", read.Shard, site, err)
	}
	return response.GetPage(), nil
}

// scanEpochs reads from stored state the fragments that sites own.
func (c *clientCluster) scanEpochs(ctx context.Context, sites []string) (epochs epochsByShard, err error) {
	for shard := range c.admin.GetConfig().ShardCount {
		epochs = append(epochs, map[uint64]uint64{})
		for _, site := range sites {
			read := &pb.FsckRead{Shard: shard}
			for page := (&pb.FsckPage{HasMore: true}); page.GetHasMore(); {
				if page, err = c.readShard(ctx, site, read); err != nil {
					return nil, err
				}
				for _, record := range page.GetRecords() {
					read.AfterFragment, epochs[shard][record.Fragment] = record.Fragment, max(record.Epoch, epochs[shard][record.Fragment])
				}
			}
		}
	}
	return epochs, nil
}

// countStalePointers counts the stored pointers of site by how far they are behind epochs.
func (c *clientCluster) countStalePointers(ctx context.Context, site string, epochs epochsByShard) (map[uint64]int, error) {
	counts := map[uint64]int{}
	for shard, shardEpochs := range epochs {
		for ids := range slices.Chunk(slices.Sorted(maps.Keys(shardEpochs)), maxPointersPerRead) {
			read := &pb.FsckRead{Shard: uint32(shard)}
			for _, id := range ids {
				read.Keys = append(read.Keys, &pb.FsckKey{Fragment: id})
			}
			page, err := c.readShard(ctx, site, read)
			if err != nil {
				return nil, err
			}
			for _, record := range page.GetRecords() {
				if pointer := record.Pointer; pointer != nil && pointer.Epoch < shardEpochs[record.Fragment] {
					counts[shardEpochs[record.Fragment]-pointer.Epoch]++
				}
			}
		}
	}
	return counts, nil
}
