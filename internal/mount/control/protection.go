package control

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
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
	var policy *pb.Protection
	if parameters.SnapshotDirectory != nil {
		if policy, err = methods.buildPolicy(ctx, call, parameters); err != nil {
			return none, err
		}
	}
	return none, methods.volume.Protect(ctx, call.Caller, directory.ID, policy)
}

func (methods *placement) buildPolicy(ctx context.Context, call *Call, parameters ProtectParameters) (*pb.Protection, error) {
	sites, err := methods.volume.GetConnection().GetConfig().FindSiteNumbers(parameters.CopySites)
	if err != nil {
		return nil, err
	}
	id, err := call.resolveSnapshotDirectory(ctx, parameters.SnapshotDirectory)
	if err != nil {
		return nil, fmt.Errorf("the snapshot directory: %w", err)
	}
	policy := &pb.Protection{IntervalNs: int64(parameters.Interval), RetentionNs: int64(parameters.Retention), SnapshotDirectory: id}
	for _, site := range sites {
		policy.CopySites |= 1 << site
	}
	return policy, nil
}

// resolveSnapshotDirectory requires that the caller may list the directory and add names to it.
func (call *Call) resolveSnapshotDirectory(ctx context.Context, path *CanonicalPath) (uint64, error) {
	steps, err := call.resolveInSameMount(ctx, path.Mount, string(path.Path)+"/")
	if err != nil {
		return 0, err
	}
	switch directory := steps[len(steps)-1].inode; {
	case !fragment.IsDirectory(directory.ID):
		return 0, syscall.ENOTDIR
	case directory.IsSealed:
		return 0, syscall.EROFS
	default:
		return directory.ID, call.CheckAccess(directory, permission.Read|permission.Write|permission.Search)
	}
}
