package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A request has at most maxBatchBytes of paths, each with pathOverheadBytes. Base64 adds a third.
const (
	maxBatchBytes     = maxRequestBytes / 2
	pathOverheadBytes = 8
)

// listedPath is one path of a command.
type listedPath struct {
	// index is the position in the command's list.
	index int
	// path is what the symbolic links so far have made of it. In a pathBatch, it is relative to the start.
	path string
}

// pathBatch is the paths of one request.
type pathBatch struct {
	start     *openedPath
	paths     []listedPath
	byteCount int
}

// listPrefetch is one PrefetchPaths.
type listPrefetch struct {
	finder     *mountFinder
	pathErrors map[int]error
}

// PrefetchPaths copies the files at paths to the sites of their mounts. pathErrors has one error for each
// path that cannot be resolved, in order. The other files are copied all the same.
func PrefetchPaths(ctx context.Context, paths []string, parameters PrefetchParameters, report func(volume.Progress)) (pathErrors []error, err error) {
	finder := newMountFinder()
	defer finder.closeFiles()
	run := &listPrefetch{finder: finder, pathErrors: map[int]error{}}
	batches, err := run.followRedirects(ctx, paths)
	var finished, current volume.Progress
	for index := 0; index < len(batches) && err == nil; index++ {
		var failures []pathFailure
		failures, err = batches[index].invoke(ctx, prefetchPaths, parameters, func(progress volume.Progress) {
			current = finished.Add(progress)
			report(current)
		})
		finished = current
		for _, failure := range failures {
			if failure.Redirect != nil { // It has become a symbolic link since its check.
				failure.Error, failure.Errno = syscall.ESTALE.Error(), syscall.ESTALE
			}
			run.pathErrors[batches[index].paths[failure.Index].index] = remoteError{failure.Error, failure.Errno}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(run.pathErrors)) {
		pathErrors = append(pathErrors, fmt.Errorf("%q: %w", paths[index], run.pathErrors[index]))
	}
	return pathErrors, err
}

// followRedirects returns the paths that resolve, each in the mount in which it ends.
func (run *listPrefetch) followRedirects(ctx context.Context, paths []string) (resolved []*pathBatch, err error) {
	pending := make([]listedPath, len(paths))
	for index, path := range paths {
		pending[index] = listedPath{index, path}
	}
	for range fragment.MaxSymlinkCount {
		var batches []*pathBatch
		for _, listed := range pending {
			if start, relativePath, err := run.finder.findMount(listed.path); err != nil {
				run.pathErrors[listed.index] = err
			} else {
				batches = appendToBatch(batches, start, listedPath{listed.index, relativePath})
			}
		}
		pending = nil
		for _, batch := range batches {
			failures, err := batch.invoke(ctx, checkPaths, PrefetchParameters{}, nil)
			if err != nil {
				return nil, err
			}
			for position, listed := range batch.paths {
				if len(failures) == 0 || failures[0].Index != position {
					resolved = appendToBatch(resolved, batch.start, listed)
					continue
				}
				if failure := failures[0]; failure.Redirect != nil {
					pending = append(pending, listedPath{listed.index, getRedirectPath(batch.start.mount, failure.Redirect)})
				} else {
					run.pathErrors[listed.index] = remoteError{failure.Error, failure.Errno}
				}
				failures = failures[1:]
			}
		}
	}
	for _, listed := range pending {
		run.pathErrors[listed.index] = syscall.ELOOP
	}
	return resolved, nil
}

func appendToBatch(batches []*pathBatch, start *openedPath, listed listedPath) []*pathBatch {
	byteCount := len(start.relativePath) + len(listed.path) + pathOverheadBytes
	index := slices.IndexFunc(batches, func(batch *pathBatch) bool { return batch.start == start && batch.byteCount+byteCount <= maxBatchBytes })
	if index < 0 {
		index, batches = len(batches), append(batches, &pathBatch{start: start})
	}
	batches[index].paths = append(batches[index].paths, listed)
	batches[index].byteCount += byteCount
	return batches
}

func (batch *pathBatch) invoke(ctx context.Context, method Method[pathList, []pathFailure], parameters PrefetchParameters, report func(volume.Progress)) ([]pathFailure, error) {
	list := pathList{PrefetchParameters: parameters, StartLength: len(batch.start.relativePath)}
	for _, listed := range batch.paths {
		list.Paths = append(list.Paths, batch.start.joinPath(listed.path))
	}
	failures, err := method.Invoke(ctx, getDescriptorLink(batch.start.file), list, report)
	if err != nil {
		err = fmt.Errorf("%q: %w", filepath.Join(batch.start.mount.Mountpoint, batch.start.relativePath), errors.Unwrap(err))
	}
	return failures, err
}
