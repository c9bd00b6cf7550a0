package fsck

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// The followers of a shard apply its last commands a heartbeat later, and can be compared only then.
const (
	maxComparisonCount = 4
	comparisonPause    = 250 * time.Millisecond
)

// replaceDivergedReplicas makes the replicas of each shard equal, by copying each one again whose rows no other voter has.
// It names the shards that it could not compare in output, and returns their count.
func replaceDivergedReplicas(ctx context.Context, client *admin.Client, sites []admin.SiteStatus, output io.Writer) (skippedCount int, err error) {
	audit := newAudit(client, sites)
	var group errgroup.Group
	group.SetLimit(concurrentShardCount)
	for _, site := range sites {
		for shard, set := range site.Map.Shards {
			group.Go(func() error {
				// If all voters differ, the first replacement makes a majority.
				for range len(set.Voters) - 1 {
					node, isCompared := audit.findDivergedVoter(ctx, site.Number, uint32(shard), set.Voters)
					if !isCompared {
						audit.mutex.Lock()
						skippedCount++
						fmt.Fprintf(output, "cannot compare the replicas of shard %d at %s: it is busy, or a node does not answer\n", shard, site.Name)
						audit.mutex.Unlock()
					}
					if node == 0 {
						break
					}
					audit.mutex.Lock()
					fmt.Fprintf(output, "copying shard %d at %s again to node %d, whose rows differ\n", shard, site.Name, node)
					audit.mutex.Unlock()
					replacement := &pb.ReplicaReplacement{Shard: uint32(shard), Node: node}
					if _, err := client.Call(ctx, &pb.AdminRequest{Site: site.Number, Kind: &pb.AdminRequest_ReplaceReplica{ReplaceReplica: replacement}}); err != nil {
						return fmt.Errorf("replace the replica of shard %d at %s: %w", shard, site.Name, err)
					}
				}
				return nil
			})
		}
	}
	err = group.Wait()
	return skippedCount, err
}

// findDivergedVoter returns a voter with unique rows, or 0. isCompared requires that all voters have applied the same log.
func (audit *audit) findDivergedVoter(ctx context.Context, site, shard uint32, voters []uint32) (node uint32, isCompared bool) {
	var digests []*pb.FsckDigest
	isIncomparable := func(digest *pb.FsckDigest) bool {
		return digest.GetAppliedIndex() == 0 || digest.GetAppliedIndex() != digests[0].GetAppliedIndex()
	}
	for attemptCount := 0; digests == nil || slices.ContainsFunc(digests, isIncomparable); attemptCount++ {
		if attemptCount == maxComparisonCount || attemptCount > 0 && clock.SleepFor(ctx, comparisonPause) != nil {
			return 0, false
		}
		if digests = audit.readDigests(ctx, site, shard, voters); slices.Contains(digests, nil) {
			return 0, false
		}
	}
	counts := map[uint64]int{}
	for _, digest := range digests {
		counts[digest.Hash]++
	}
	for index, digest := range slices.Backward(digests) { // The first voter is the preferred leader.
		if counts[digest.Hash] == 1 {
			return voters[index], true
		}
	}
	return 0, true
}
