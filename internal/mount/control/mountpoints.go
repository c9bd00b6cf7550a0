package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// After another mount's rename, the kernel lists a mount point by its old path until it looks the new one up. So a mount point is
// also identified by the directory that the kernel has at that path.

// coveredPath is an element of mountView.busyPaths.
type coveredPath struct {
	// directory is the mount point, or the parent of one that is a file with name.
	directory uint64
	name      string
	isNested  bool
}

// identifyMountPoints precedes prependSubdirectory. findInode is Server.FindKernelInode.
func (view *mountView) identifyMountPoints(findInode func(path string) uint64) {
	for _, path := range view.busyPaths {
		covered := coveredPath{directory: findInode(path), isNested: slices.Contains(view.nestedPaths, path)}
		if !fragment.IsDirectory(covered.directory) {
			covered.directory, covered.name = findInode(filepath.Dir(path)), filepath.Base(path)
		}
		if covered.directory != 0 {
			view.coveredPaths = append(view.coveredPaths, covered)
		}
	}
}

func (call *Call) isNestedMountPoint(steps []step) bool {
	last := steps[len(steps)-1]
	isAtLast := func(covered coveredPath) bool {
		return covered == coveredPath{last.inode.ID, "", true} || len(steps) > 1 && covered == coveredPath{steps[len(steps)-2].inode.ID, last.name, true}
	}
	return slices.ContainsFunc(call.mount.coveredPaths, isAtLast) || slices.ContainsFunc(call.mount.nestedPaths, func(path string) bool {
		return filepath.Base(path) == last.name && path == formatSteps(steps)
	})
}

// addCurrentMountPoints completes the paths of call.mount before a check of a tree. No command descends through a directory that is unreachable.
func (call *Call) addCurrentMountPoints(ctx context.Context) error {
	for _, covered := range call.mount.coveredPaths {
		names, err := call.findNames(ctx, fragment.RootID, covered.directory)
		if errors.Is(err, errUnlinked) || errors.Is(err, syscall.EHOSTUNREACH) {
			continue
		}
		if err != nil {
			return fmt.Errorf("find the path of a mount point: %w", err)
		}
		path := filepath.Join("/", filepath.Join(names...), covered.name)
		if call.mount.busyPaths = append(call.mount.busyPaths, path); covered.isNested {
			call.mount.nestedPaths = append(call.mount.nestedPaths, path)
		}
	}
	return nil
}

var (
	errUnlinked    = fmt.Errorf("the directory where the path starts has been removed or replaced: %w", syscall.ENOENT)
	errOutsideRoot = fmt.Errorf("it is not below the root: %w", syscall.ESTALE)
)

// findNames follows the links of id up to the directory rootID.
func (call *Call) findNames(ctx context.Context, rootID, id uint64) (names []string, err error) {
	for id != rootID {
		if id == fragment.RootID || len(names) == fragment.MaxAncestorCount {
			return nil, errOutsideRoot
		}
		links, err := call.namespace.GetLinks(ctx, id)
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return nil, err
		}
		if len(links) == 0 {
			return nil, errUnlinked
		}
		link := slices.Collect(maps.Keys(links))[0] // Only a file has several.
		names, id = append(names, link.Name), link.Directory
	}
	slices.Reverse(names)
	return names, nil
}
