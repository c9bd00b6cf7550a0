package fusefs

import (
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A seal, an unseal and a removal leave the previous tree readable, and take only the name of its top. So the root of a mount of a
// subdirectory is current only while each ancestor has a name. Each path walk from the root needs its attributes, which get
// a timeout only under the leases on those names (journal/bugs/871-replaced-subdirectory.md).

var errRootReplaced = fmt.Errorf("the mounted directory or an ancestor was sealed, unsealed or removed: %w", syscall.ESTALE)

// fetchPermissions is Backend.GetPermissions for a GETATTR.
func (fs *fileSystem) fetchPermissions(request request) (volume.Attributes, error) {
	if request.NodeId != fs.device.GetRootNodeID() || request.id == fragment.RootID {
		return fs.backend.GetPermissions(request.getReadContext(), request.id)
	}
	var expiry clock.Instant
	if !fs.internalNames.isRootSearch(request) { // Open files need the internal names in any tree.
		var err error
		if expiry, err = fs.checkRootAncestors(request.id); err != nil {
			return volume.Attributes{}, err
		}
	}
	attributes, err := fs.backend.GetPermissions(request.getReadContext(), request.id)
	attributes.Expiry = min(attributes.Expiry, expiry)
	return attributes, err
}

// checkRootAncestors returns the end of the leases that prove a path to root.
func (fs *fileSystem) checkRootAncestors(root uint64) (clock.Instant, error) {
	// A directory can leave an ancestor, which is then removed, between two reads. It cannot enter one that has no name.
	for previous := uint64(0); ; {
		top, expiry, err := fs.findTopAncestor(root)
		if err != nil || top == fragment.RootID {
			return expiry, err
		}
		if top == previous {
			fs.rootLogs.Do(func() {
				fs.logger.Error("each path fails with ESTALE; unmount, and mount again", "cause", errRootReplaced)
			})
			return 0, errRootReplaced
		}
		previous = top
	}
}

// findTopAncestor returns the first directory from root upwards that has no name.
func (fs *fileSystem) findTopAncestor(root uint64) (top uint64, expiry clock.Instant, err error) {
	top, expiry = root, math.MaxInt64
	for count := 0; top != fragment.RootID && count < 2*fragment.MaxAncestorCount; count++ {
		if fragment.IsSealed(top) {
			top = fragment.GetSealedRoot(top)
		}
		if top != root {
			fs.cache.AddRootAncestor(top)
		}
		attributes, err := fs.backend.GetPermissions(uninterruptible, top)
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return 0, 0, err
		}
		if attributes.Link == nil {
			break
		}
		top, expiry = attributes.Link.Directory, min(expiry, attributes.Expiry)
	}
	return top, expiry, nil
}
