package store

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/guhl-pictures/roamfs/internal/server/extent/rows"
)

// The mount depth of a directory is the number of levels by which it is below the root of its file system. Without its disk,
// a mount point belongs to the file system above it, so each directory in it has a greater depth than before.

func makeMountDepthKey(directory string) []byte {
	return append([]byte{prefixMountDepth}, directory...)
}

// measureMountDepth follows ".." instead of the names in directory, which may be symbolic links.
func (store *Store) measureMountDepth(directory string) (rows.Number, error) {
	var child fileID
	for depth := rows.Number(0); ; depth++ {
		info, err := store.config.DiskFileSystem.Stat(directory + strings.Repeat("/..", int(depth)))
		if err != nil {
			return 0, err
		}
		current := getFileID(info)
		if current == (fileID{}) || depth > 0 && (current.device != child.device || current == child) {
			return depth - 1, nil
		}
		child = current
	}
}

// checkMounted fails if directory is in a mount point that lacks its disk, by the last disk at this path, by the fstab file or by a mount unit.
func (store *Store) checkMounted(directory string) error {
	depth, err := store.measureMountDepth(directory)
	if err != nil {
		return err
	}
	var previousDepth rows.Number
	isKnown, err := rows.Get(store.index, makeMountDepthKey(directory), &previousDepth)
	if err != nil {
		return err
	}
	if isKnown && depth > previousDepth {
		return fmt.Errorf("no file system is mounted at %q, unlike with the previous disk at this path: mount a disk there",
			filepath.Join(directory, strings.Repeat("../", int(previousDepth))))
	}
	// A program before format 5 has recorded no depth.
	for _, row := range store.getDiskRows() {
		if !isKnown && row.Directory == directory && !row.IsOnRootFileSystem && store.isOnRootFileSystem(directory) {
			return fmt.Errorf("no file system is mounted at %q or above it, unlike with the previous disk at this path: mount a disk there", filepath.Dir(directory))
		}
	}
	fstabPath := cmp.Or(store.config.FstabPath, "/etc/fstab")
	if err := checkMountTargets(listFstabTargets(fstabPath), fstabPath, directory); err != nil {
		return err
	}
	unitPaths, _ := filepath.Glob(filepath.Join(filepath.Dir(fstabPath), "systemd/system/*.mount")) // The pattern is valid.
	for _, unitPath := range unitPaths {
		if err := checkMountTargets(listUnitTargets(unitPath), unitPath, directory); err != nil {
			return err
		}
	}
	return nil
}

// listFstabTargets returns none for an unreadable file.
func listFstabTargets(fstabPath string) (targets []string) {
	content, _ := os.ReadFile(fstabPath)
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") {
			target, _ := strconv.Unquote(`"` + fields[1] + `"`) // It has octal escapes.
			targets = append(targets, target)
		}
	}
	return targets
}

// listUnitTargets is listFstabTargets for a mount unit of systemd.
func listUnitTargets(unitPath string) (targets []string) {
	content, _ := os.ReadFile(unitPath)
	for line := range strings.Lines(string(content)) {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "Where" {
			targets = append(targets, strings.TrimSpace(value))
		}
	}
	return targets
}

// checkMountTargets fails if one of targets, which the file at sourcePath lists, contains directory and is not mounted.
func checkMountTargets(targets []string, sourcePath, directory string) error {
	resolved, _ := filepath.EvalSymlinks(directory) // It is empty after an error.
	for _, target := range targets {
		// The target is not resolved, because an unrelated mount may block that.
		if prefix := filepath.Clean(target) + "/"; !strings.HasPrefix(directory, prefix) && !strings.HasPrefix(resolved, prefix) {
			continue
		}
		if isMounted, err := mountinfo.Mounted(target); err == nil && !isMounted {
			return fmt.Errorf("no file system is mounted at %q, which %s lists: mount a disk there", target, sourcePath)
		}
	}
	return nil
}
