package control

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

const (
	// maxBackgroundCount limits the prefetches that outlive their commands.
	maxBackgroundCount = 16
	// maxConcurrentResolveCount bounds the paths of one call that share the round trips of a directory level.
	maxConcurrentResolveCount = 16384
)

// The methods that fill the site's caches. Each path of checkPaths and prefetchPaths is like request.Path, and has the start of the request.
const (
	Prefetch      Method[PrefetchParameters, struct{}] = "prefetch"
	checkPaths    Method[pathList, []pathFailure]      = "check_paths"
	prefetchPaths Method[pathList, []pathFailure]      = "prefetch_paths"
)

// PrefetchParameters are those of Prefetch. Without Wait, it continues after the call.
type PrefetchParameters struct {
	Wait bool `json:"wait"`
}

type pathList struct {
	PrefetchParameters
	Paths [][]byte `json:"paths"`
	// StartLength is request.StartLength for each of Paths. The kernel's name for the start can have changed since they were listed.
	StartLength int `json:"start_length,omitempty"`
}

// pathFailure has the Error or the Redirect of the element of pathList.Paths at Index.
type pathFailure struct {
	Index int `json:"index"`
	response
}

func (methods *placement) prefetchTree(ctx context.Context, call *Call, parameters PrefetchParameters) (none struct{}, err error) {
	subtree, err := call.resolveTree(ctx, permission.Read)
	if err != nil {
		return none, err
	}
	return none, methods.runPrefetch(ctx, call, parameters, func(ctx context.Context) error { return methods.volume.PrefetchTree(ctx, subtree) })
}

func (methods *placement) checkPaths(ctx context.Context, call *Call, list pathList) ([]pathFailure, error) {
	_, failures, err := methods.resolvePaths(ctx, call, list)
	return failures, err
}

// prefetchPaths copies the files of those paths that it does not return.
func (methods *placement) prefetchPaths(ctx context.Context, call *Call, list pathList) ([]pathFailure, error) {
	files, failures, err := methods.resolvePaths(ctx, call, list)
	if err != nil {
		return nil, err
	}
	subtree := volume.Subtree{Root: fragment.RootID, Permit: permission.NewSubtreeCheck(call.Caller, permission.Read), Report: call.ReportProgress}
	return failures, methods.runPrefetch(ctx, call, list.PrefetchParameters, func(ctx context.Context) error {
		return methods.volume.PrefetchFiles(ctx, subtree, files)
	})
}

// resolvePaths returns the distinct inodes of list.Paths. The concurrent lookups in one directory share a request.
func (methods *placement) resolvePaths(ctx context.Context, call *Call, list pathList) (files []uint64, failures []pathFailure, err error) {
	paths := list.Paths
	exact := &Call{Caller: call.Caller, namespace: volume.ExactResolver{Volume: methods.volume}, mount: call.mount, start: call.start}
	start, rootLength, err := exact.resolveStart(ctx)
	if err != nil {
		return nil, nil, err
	}
	ids, pathErrors := make([]uint64, len(paths)), make([]error, len(paths))
	var group errgroup.Group
	group.SetLimit(maxConcurrentResolveCount)
	for index, path := range paths {
		group.Go(func() error {
			var steps []step
			_, rest, err := splitAtStart(path, list.StartLength)
			if err == nil {
				steps, err = exact.walkPath(ctx, slices.Clone(start), rootLength, rest)
			}
			if pathErrors[index] = err; err == nil {
				ids[index] = steps[len(steps)-1].inode.ID
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	distinct := map[uint64]bool{}
	for index, err := range pathErrors {
		if err != nil {
			failures = append(failures, pathFailure{index, buildResponse(nil, err)})
		} else {
			distinct[ids[index]] = true
		}
	}
	return slices.Sorted(maps.Keys(distinct)), failures, nil
}

func (methods *placement) runPrefetch(ctx context.Context, call *Call, parameters PrefetchParameters, copyData func(context.Context) error) error {
	if parameters.Wait {
		return copyData(ctx)
	}
	isStarted := methods.background.TryGo(func() error {
		if err := copyData(methods.lifetime); err != nil && methods.lifetime.Err() == nil {
			methods.server.logger.Warn("prefetch failed", "path", call.path, "error", err)
		}
		return nil
	})
	if !isStarted {
		return fmt.Errorf("the mount already runs %d prefetches in the background: use --wait", maxBackgroundCount)
	}
	return nil
}
