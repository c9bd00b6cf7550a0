package volume

import (
	"context"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The kernel holds a directory's lock during a LOOKUP, and a read of a file waits for its writer: for 3 s if that has died. A machine
// that opens a vanished one's log would thus stop its own saves in that directory.
//
// Invariant: attributes that lack another mount's buffered writes have no expiry, and reach no application. The kernel treats them like
// those of a file that was written just after the reply, and asks again outside that lock. See journal/farm-saves.md.

// maxWriterWait is how long a lookup waits for a file's attributes before it asks for the committed ones.
const maxWriterWait = 250 * time.Millisecond

type committedLookupKey struct{}

// WithCommittedLookups returns a context for LookUpForWalk whose caller reads attributes without an expiry again before it uses
// a size or a time. In a directory that is being changed, those of a file may then lack the writes that another mount is slow to commit.
func WithCommittedLookups(ctx context.Context) context.Context {
	return context.WithValue(ctx, committedLookupKey{}, true)
}

// readChild is readAttributes for the child of the entry found.
func (volume *Volume) readChild(ctx context.Context, found session.View, query session.Query) (session.View, Attributes, error) {
	child := found.Entry.Child
	isInChangingDirectory := found.Expiry == 0 && !found.IsPathOnly && found.OwnerSite == volume.GetSite()
	if !isInChangingDirectory || fragment.IsDirectory(child) || ctx.Value(committedLookupKey{}) == nil || volume.states.isOpen(volume.states.findState(child)) {
		return volume.readAttributes(ctx, child, query)
	}
	type result struct {
		view       session.View
		attributes Attributes
		err        error
	}
	results := make(chan result, 2)
	inspection := time.AfterFunc(maxWriterWait, func() {
		grant, err := volume.inspectFragment(ctx, child)
		if writer := grant.GetInode().GetWriter(); err == nil && writer != nil && writer.Mount != volume.session.GetMountID() {
			view := session.View{Inode: grant.Inode, OwnerSite: grant.OwnerSite}
			results <- result{view: view, attributes: buildAttributes(view, &emptyBuffer)}
		}
	})
	defer inspection.Stop()
	go func() { // It outlasts the lookup, so the caller's next request joins it, and the fence is not postponed.
		view, attributes, err := volume.readAttributes(ctx, child, query)
		results <- result{view, attributes, err}
	}()
	first := <-results
	return first.view, first.attributes, first.err
}
