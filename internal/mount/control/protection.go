package control

import (
	"context"
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// Protect sets or removes the policy of a directory's scheduled snapshots.
const Protect Method[ProtectParameters, struct{}] = "protect"

// ProtectParameters are those of Protect.
type ProtectParameters struct {
	// SnapshotDirectory is from FindPath. Without it, the policy is removed.
	SnapshotDirectory *CanonicalPath `json:"snapshot_directory,omitempty"`
	Interval          time.Duration  `json:"interval"`
	Retention         time.Duration  `json:"retention"`
	CopySites         []string       `json:"copy_sites"`
}

// FindPath resolves a second path of a command.
func FindPath(ctx context.Context, path string) (*CanonicalPath, error) {
	found, err := canonicalize.Invoke(ctx, path, struct{}{}, nil)
	return &found, err
}

func (methods *placement) protectTree(ctx context.Context, call *Call, parameters ProtectParameters) (none struct{}, err error) {
	if err := call.mount.checkWritable(); err != nil {
		return none, err
	}
	directory, err := call.ResolvePath(ctx)
	if err != nil {
		return none, err
	}
	if parameters.SnapshotDirectory == nil {
		return none, methods.volume.Protect(ctx, call.Caller, directory.ID, nil)
	}
	steps, err := call.resolveInSameMount(ctx, parameters.SnapshotDirectory, string(parameters.SnapshotDirectory.Path)+"/")
	if err != nil {
		return none, fmt.Errorf("the snapshot directory: %w", err)
	}
	return none, methods.volume.Protect(ctx, call.Caller, directory.ID, &volume.ProtectRequest{
		SnapshotDirectory: steps[len(steps)-1].inode, Interval: parameters.Interval, Retention: parameters.Retention, CopySites: parameters.CopySites,
	})
}
