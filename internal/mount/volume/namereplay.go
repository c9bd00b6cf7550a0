package volume

import (
	"path"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

// NameCache is a cache of missing names below a Volume, such as the kernel's. Its methods do not block.
type NameCache interface {
	// ListMissingNames is that of prefetch.NameReplayer.
	ListMissingNames(directory uint64) []workingset.NameBlock
	// LookUpNames looks names up in the background. directoryPath is relative to the root, and may be outdated.
	LookUpNames(directoryPath string, names []workingset.NameBlock)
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
	var components []string
	for id := directory; id != fragment.RootID; {
		links := replayer.source.GetCached(id).Inode.GetLinks()
		if len(links) == 0 || len(components) == fragment.MaxAncestorCount {
			return false
		}
		components, id = append(components, string(links[0].Name)), links[0].Directory
	}
	slices.Reverse(components)
	replayer.LookUpNames(path.Join(".", path.Join(components...)), names)
	return true
}
