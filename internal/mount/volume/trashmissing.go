package volume

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// What a restore from the trash lacks or leaves out. See journal/trash-restore.md.
//
// Invariant: a restore that chooses the directory for an entry takes none that admits a user whom the entry's own had excluded.

const (
	maxMissingCount = 1000
	causeDiscarded  = "was discarded for lack of space"
	causeSealed     = "is sealed, so the names that were removed from it before need --as"
	causeExposed    = "was in a directory that admitted fewer users; --as restores it to a path of your choice"
)

var errEntryDiscarded = fmt.Errorf("its entry has just been discarded: %w", syscall.ENOENT)

// MissingName is a part of a tree that a restore lacks.
type MissingName struct {
	// Path starts with the restored name or, for a restore into a live directory, is relative to that. Cause continues it to a sentence.
	Path  string `json:"path"`
	Cause string `json:"cause"`
}

func (restorer *trashRestorer) addMissingName(path, cause string) {
	restorer.resultMutex.Lock()
	defer restorer.resultMutex.Unlock()
	if restorer.result.MissingCount++; len(restorer.result.Missing) < maxMissingCount {
		restorer.result.Missing = append(restorer.result.Missing, MissingName{path, cause})
	}
}

func describeExposedPredecessor(entry *pb.TrashEntry) string {
	return fmt.Sprintf("lacks its earlier entry %s, which %s", FormatTrashID(entry), causeExposed)
}

// explainOmission returns the MissingName.Cause of name, or "" if it is to be restored.
func (restorer *trashRestorer) explainOmission(ctx context.Context, name *restoredName) (string, error) {
	var target permission.Attributes
	switch {
	case name.entry.IsDiscarded:
		return causeDiscarded, nil
	case name.parent != nil:
		target = permission.GetAttributes(name.parent)
	case name.mayExist:
		directory, err := restorer.writer.GetAttributes(ctx, name.Directory)
		if err != nil {
			return "", err
		}
		target = directory.GetPermissions()
	default: // The caller has chosen its directory.
		return "", nil
	}
	if restorer.wouldExpose(name.entry, target) || restorer.request.Since != 0 && restorer.precedesExposure(name.entry) {
		return causeExposed, nil
	}
	return "", nil
}

// precedesExposure reports whether a directory of the tree above entry may have admitted more users since its time. A move of the top,
// which the caller has named, does not count.
func (restorer *trashRestorer) precedesExposure(entry *pb.TrashEntry) bool {
	for id := entry.Link.Directory; ; {
		directory, parent := restorer.liveDirectories[id].inode, uint64(0)
		if removed := restorer.removedDirectories[id]; removed != nil {
			directory, parent = removed.Inode, removed.Link.Directory
		} else if len(directory.GetLinks()) > 0 {
			parent = directory.Links[0].Directory
		}
		if restorer.isTop[id] {
			isCompared := id == entry.Link.Directory && entry.Directory != nil // wouldExpose knows its permissions.
			return !isCompared && entry.TimeNs <= fragment.GetOpeningTime(directory)
		}
		if directory == nil || entry.TimeNs <= directory.ExposureTimeNs {
			return directory != nil
		}
		id = parent
	}
}

// findParentAtRemoval returns the permissions of the directory of entry at its time or else at the removal of that, or nil if neither is known.
func (search *trashSearch) findParentAtRemoval(entry *pb.TrashEntry) *pb.Inode {
	if entry.Directory != nil {
		return entry.Directory
	}
	return search.removedDirectories[entry.Link.Directory].GetInode()
}

// wouldExpose reports whether a directory with target may admit a user, the caller aside, whom that of entry had excluded.
func (search *trashSearch) wouldExpose(entry *pb.TrashEntry, target permission.Attributes) bool {
	const ownerBits, otherUserBits = 0o500, 0o055
	parent := search.findParentAtRemoval(entry)
	if parent == nil {
		return false
	}
	before := permission.GetAttributes(parent)
	before.Mode |= ownerBits // The owner could have set them.
	if target.UID == search.caller.GetUid() {
		before.UID = target.UID
	}
	if target.Mode&otherUserBits == 0 {
		before.GID, before.ACL = target.GID, target.ACL
	}
	return permission.MayAdmitMoreUsers(before, target)
}

// findExposedEntries returns those of entries, which have the path request.Source, whose return to that path would expose them because
// their directory has become more open, or other directories have the paths of their ancestors by now.
func (restorer *trashRestorer) findExposedEntries(ctx context.Context, entries []*pb.TrashEntry) (map[*pb.TrashEntry]bool, error) {
	source, target, isExposed := restorer.request.Source, restorer.request.Target, map[*pb.TrashEntry]bool{}
	lastIndex := len(source.Names) - 1
	if len(entries) == 0 || len(source.Directories) <= lastIndex || target.Directory != 0 && target != (Name{source.Directories[lastIndex], source.Names[lastIndex]}) {
		return isExposed, nil
	}
	for _, entry := range entries {
		if entry.Directory == nil && entry.Link.Directory == source.Directories[lastIndex] {
			grants, err := restorer.inspectDirectories(ctx, []uint64{entry.Link.Directory}, pb.Descent_DESCENT_NONE)
			if err != nil {
				return nil, err
			}
			isExposed[entry] = len(grants) > 0 && entry.TimeNs <= fragment.GetOpeningTime(grants[0].Inode)
		}
		for depth, ancestor := lastIndex, entry; ancestor != nil && depth >= 0 && (ancestor == entry || ancestor.Link.Directory != source.Directories[depth]); depth-- {
			live, err := restorer.volume.GetAttributes(ctx, source.Directories[depth])
			if err != nil {
				return nil, err
			}
			isExposed[entry] = isExposed[entry] || restorer.wouldExpose(ancestor, live.GetPermissions())
			ancestor = restorer.removedDirectories[ancestor.Link.Directory]
		}
	}
	return isExposed, nil
}

// checkRemovalRuns adds to gaps the selected removals that a removed directory has counted and entries lacks. successors has the
// directories of entries, each with the one that gets its entries.
func (restorer *trashRestorer) checkRemovalRuns(successors map[uint64]uint64, entries []*pb.TrashEntry) {
	getRun := func(directory uint64) *pb.RemovalRun {
		return restorer.removedDirectories[directory].GetInode().GetRemovalRun()
	}
	foundCounts := map[uint64]uint64{}
	for _, entry := range entries {
		run := getRun(entry.Link.Directory)
		if run != nil && entry.Reason == pb.TrashReason_TRASH_REASON_REMOVED && entry.Remover == run.Remover && entry.TimeNs >= run.StartTimeNs {
			foundCounts[entry.Link.Directory]++
		}
	}
	for directory, successor := range successors {
		if run := getRun(directory); run != nil && run.Count > foundCounts[directory] && restorer.isSelected(run.Remover, run.StartTimeNs) {
			cause := fmt.Sprintf("lacks %s that the trash does not have", english.Plural(int(run.Count-foundCounts[directory]), "name", ""))
			restorer.gaps[successor] = append(restorer.gaps[successor], cause)
		}
	}
}

// checkForgottenEntries reports top as incomplete if request.Since reaches removals of which no tombstone is left.
func (restorer *trashRestorer) checkForgottenEntries(top string) {
	if restorer.request.Since != 0 && restorer.forgottenTimeNs != 0 && restorer.forgottenTimeNs >= restorer.minTimeNs {
		restorer.addMissingName(top, fmt.Sprintf("may lack names that were removed until %s, because a site has had no space to record them",
			time.Unix(0, restorer.forgottenTimeNs).Format(time.DateTime)))
	}
}
