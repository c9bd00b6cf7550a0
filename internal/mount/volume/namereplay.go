package volume

import (
	"cmp"
	"path"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

// NameCache is a cache of missing names below a Volume, such as the kernel's. Its methods do not block.
type NameCache interface {
	// ExpectUses and ListMissingNames are those of prefetch.NameReplayer.
	ExpectUses(ids []uint64)
	ListMissingNames(directory uint64) []workingset.NameBlock
	// LookUpNames looks names up in the background. directoryPath is relative to Config.MountRoot, and may be outdated.
	LookUpNames(directory uint64, directoryPath string, names []workingset.NameBlock)
}

// nameReplayer implements prefetch.NameReplayer.
type nameReplayer struct {
	NameCache
	source prefetchSource
}

func (volume *Volume) newNameReplayer() prefetch.NameReplayer {
	if volume.config.NameCache == nil {
		return nil
	}
	return nameReplayer{volume.config.NameCache, prefetchSource{volume}}
}

// ReplayMissingNames accepts names only if the mount can answer each of their lookups by itself.
func (replayer nameReplayer) ReplayMissingNames(directory uint64, names []workingset.NameBlock) bool {
	if cached := replayer.source.GetCached(directory); !cached.HasData {
		return cached.Inode != nil // The directory is too large for a listing, so each name would cost a request.
	}
	directoryPath, isCached := replayer.source.volume.GetCachedPath(directory)
	if isCached {
		replayer.LookUpNames(directory, directoryPath, names)
	}
	return isCached
}

// GetCachedPath returns a path of id, relative to the root, if leases cover each of its names and inodes and none has a writer.
// That counts as no use of them.
func (volume *Volume) GetCachedPath(id uint64) (_ string, isCached bool) {
	source := prefetchSource{volume}
	var components []string
	for id != cmp.Or(volume.config.MountRoot, fragment.RootID) {
		view, _ := source.peekView(id, session.Query{})
		if len(view.Inode.GetLinks()) == 0 || view.Inode.Writer != nil || len(components) == fragment.MaxAncestorCount {
			return "", false
		}
		directory, name := view.Inode.Links[0].Directory, string(view.Inode.Links[0].Name)
		if source.GetCachedChild(directory, name) != id {
			return "", false
		}
		components, id = append(components, name), directory
	}
	slices.Reverse(components)
	return path.Join(".", path.Join(components...)), true
}
