package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/sealedtree"
)

// A name can change the meaning of any other file of its tree, as a journal, a lock file or a loose Git ref does. So the restore of
// a directory must leave it with the files of one time. journal/restore-conflicts.md explains the rule.

// maxListedPathCount bounds each list of a refusal.
const maxListedPathCount = 20

// checkConflicts fails if the plan would put a file of the snapshot beside a newer one, or into a less private directory.
// With overwrites, a newer name also keeps an unchanged file from meaning what it did in the snapshot.
func (plan *restorePlan) checkConflicts(overwrites bool) error {
	exposingPaths := slices.DeleteFunc(slices.Clone(plan.exposingPaths), func(directory string) bool {
		return !slices.ContainsFunc(plan.paths, func(path string) bool { return directory == "." || strings.HasPrefix(path, directory+"/") })
	})
	var cause string
	switch {
	case len(plan.paths) == 0 && !overwrites:
		return nil
	case len(exposingPaths) > 0:
		cause = "These directories admit users whom those of the snapshot exclude:" + formatPathList(exposingPaths)
	case len(plan.newerPaths) > 0:
		cause = "These names were created or changed after the snapshot, and files of two times, such as a database and a journal, can corrupt each other:" + formatPathList(plan.newerPaths)
	default:
		return nil
	}
	if len(plan.paths) > 0 {
		cause += "\nThese would be restored:" + formatPathList(plan.paths)
	}
	return fmt.Errorf("nothing was restored.\n%s\nRestore each path that you need by its name, restore to a new path, move those names away, or pass --force", cause)
}

func formatPathList(paths []string) (text string) {
	paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	for _, path := range paths[:min(len(paths), maxListedPathCount)] {
		text += fmt.Sprintf("\n  %q", filepath.Clean(path))
	}
	if len(paths) > maxListedPathCount {
		text += fmt.Sprintf("\n  and %d more", len(paths)-maxListedPathCount)
	}
	return text
}

func (planner *restorePlanner) appendPath(paths *[]string, path string) {
	planner.mutex.Lock()
	defer planner.mutex.Unlock()
	*paths = append(*paths, filepath.Clean(path))
}

// findDirectoryConflicts takes the directories at path, and the entries of target.
func (planner *restorePlanner) findDirectoryConflicts(source sourceDirectory, target *os.File, existing []os.DirEntry, path string) error {
	if isExposing, err := admitsOtherUsers(source, target, path == ""); err != nil {
		return err
	} else if isExposing {
		planner.appendPath(&planner.plan.exposingPaths, path)
	}
	for _, entry := range existing {
		if isNewer, err := isNewerEntry(source.File, entry.Name(), target, entry.Name(), planner.overwrites); err != nil {
			return err
		} else if isNewer {
			planner.appendPath(&planner.plan.newerPaths, filepath.Join(path, entry.Name()))
		}
	}
	return planner.ctx.Err()
}

// findFileConflicts handles a file that the user has named, and so has judged. That leaves the names that belong to it: those that
// extend targetName by a suffix and, unless it is restored under another name, the one that it extends.
func (planner *restorePlanner) findFileConflicts(source *os.File, sourceName string, target *os.File, targetName string) error {
	names, err := target.Readdirnames(-1)
	if err != nil {
		return err
	}
	for _, name := range names {
		snapshotName := name
		if isExtendedName(name, targetName) {
			snapshotName = sourceName + name[len(targetName):]
		} else if sourceName != targetName || !isExtendedName(targetName, name) {
			continue
		}
		if isNewer, err := isNewerEntry(source, snapshotName, target, name, false); err != nil {
			return err
		} else if isNewer {
			planner.appendPath(&planner.plan.newerPaths, name)
		}
	}
	return nil
}

// isExtendedName reports whether name is base, a punctuation character and any further text.
func isExtendedName(name, base string) bool {
	suffix, hasPrefix := strings.CutPrefix(name, base)
	return hasPrefix && suffix != "" && suffix[0] <= unicode.MaxASCII && unicode.IsPunct(rune(suffix[0]))
}

// isNewerEntry reports whether targetName would remain after the restore, and is not as the snapshot has it under sourceName.
// A further sealed tree does not count, since it may be a snapshot, and neither does the staging directory of a restore.
func isNewerEntry(source *os.File, sourceName string, target *os.File, targetName string, overwrites bool) (bool, error) {
	var sealed, existing unix.Stat_t
	sourceErr := unix.Fstatat(int(source.Fd()), sourceName, &sealed, unix.AT_SYMLINK_NOFOLLOW)
	isAdded := errors.Is(sourceErr, unix.ENOENT) || errors.Is(sourceErr, unix.ENAMETOOLONG)
	if !isAdded && (sourceErr != nil || overwrites) {
		return false, newPathError("stat", source, sourceName, sourceErr)
	}
	switch err := unix.Fstatat(int(target.Fd()), targetName, &existing, unix.AT_SYMLINK_NOFOLLOW); {
	case errors.Is(err, unix.ENOENT):
		return false, nil
	case err != nil:
		return false, fmt.Errorf("check for newer names, which --force omits: %w", newPathError("stat", target, targetName, err))
	}
	isDirectory := existing.Mode&unix.S_IFMT == unix.S_IFDIR
	if isAdded {
		return !fragment.IsSealedRoot(existing.Ino) && (!isDirectory || !strings.HasPrefix(targetName, sealedtree.StagingPrefix)), nil
	}
	return sealed.Mode&unix.S_IFMT != existing.Mode&unix.S_IFMT || !isDirectory && (sealed.Size != existing.Size || sealed.Mtim != existing.Mtim), nil
}

// admitsOtherUsers reports whether target may admit a user whom source excludes, and is not the directory of which source is a snapshot.
// The user has chosen the top directory, so there only another user's counts.
func admitsOtherUsers(source sourceDirectory, target *os.File, isTop bool) (bool, error) {
	const groupAccess, otherAccess = 0o050, 0o005
	var sealed, existing unix.Stat_t
	if err := errors.Join(unix.Fstat(int(source.Fd()), &sealed), unix.Fstat(int(target.Fd()), &existing)); err != nil {
		return false, &os.PathError{Op: "stat", Path: target.Name(), Err: err}
	}
	sealedACL := readAccessACL(source.File)
	if sealed.Mode&(groupAccess|otherAccess) == groupAccess|otherAccess && sealedACL == "" {
		return false, nil
	}
	admitsOthers := !slices.Contains([]uint32{0, sealed.Uid, uint32(os.Geteuid())}, existing.Uid)
	if !isTop && !admitsOthers {
		admitsOthers = existing.Mode&^sealed.Mode&(groupAccess|otherAccess) != 0 ||
			existing.Mode&(groupAccess|otherAccess) != 0 && (existing.Gid != sealed.Gid || readAccessACL(target) != sealedACL)
	}
	return admitsOthers && source.listSources()[sealed.Ino] != existing.Ino, nil
}

// readAccessACL returns "" for a directory without one.
func readAccessACL(directory *os.File) string {
	buffer := make([]byte, os.Getpagesize())
	length, _ := unix.Fgetxattr(int(directory.Fd()), permission.AccessACLXattr, buffer)
	return string(buffer[:max(length, 0)])
}
