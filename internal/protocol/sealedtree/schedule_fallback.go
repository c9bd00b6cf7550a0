package sealedtree

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// While the owner of the snapshot directory is unreachable, a Schedule publishes in the top directory of the tree, which its own site owns.

// returnDisplacedSnapshots moves those snapshots to the snapshot directory. Their guards must be current for it.
// One that is kept for the loss of a site stays, because the repair names it by its present path.
func (step *scheduleStep) returnDisplacedSnapshots() error {
	if step.targetPath == nil {
		return nil
	}
	preLoss := step.listPreLossSnapshots()
	for _, snapshot := range slices.Backward(step.own) {
		if snapshot.directory == step.policy.SnapshotDirectory || slices.Contains(preLoss, snapshot) {
			continue
		}
		name := snapshot.seal.Scheduled.Name
		rename := &pb.Rename{
			SourceDirectory: step.source, Source: &pb.Entry{Name: name, Child: snapshot.root, FileType: syscall.S_IFDIR},
			TargetDirectory: step.policy.SnapshotDirectory, Target: &pb.Entry{Name: name},
			SourceAncestors: listAncestors(step.sourcePath, step.targetPath), TargetAncestors: listAncestors(step.targetPath, step.sourcePath),
			EntersNoFullQuota: true, // No quota refuses a scheduled snapshot.
		}
		if _, err := step.cluster.Mutate(&pb.Mutation{Credentials: step.claimOwnership(snapshot), Kind: &pb.Mutation_Rename{Rename: rename}}); err != nil {
			return fmt.Errorf("move %q from the tree to the snapshot directory: %w", name, err)
		}
		snapshot.directory = step.policy.SnapshotDirectory
	}
	return nil
}

// listAncestors returns the IDs of path up to and including the first that otherPath has too.
func listAncestors(path, otherPath []*pb.Inode) (ids []uint64) {
	for _, directory := range path {
		if ids = append(ids, directory.Id); findDirectory(otherPath, directory.Id) != nil {
			break
		}
	}
	return ids
}
