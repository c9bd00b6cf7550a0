package volume

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// directoryIdleTimeout is the time without a create after which a directory's write lease is released.
const directoryIdleTimeout = time.Second

// directoryWriter is this mount's write lease on one directory, with the files that it has created
// there and that the owner does not have yet. writeLease.mutex guards its fields.
type directoryWriter struct {
	writeLease
	// reservation has the file IDs that are still unused. It is nil unless creates are accepted.
	reservation *pb.Writer
	// pending is indexed by name. It is empty while fence is 0.
	pending map[string]*fileWriter
	// lastUse and lastCreateNs are the time of the latest create, on both clocks.
	lastUse      clock.Instant
	lastCreateNs int64
}

func (volume *Volume) getDirectoryWriter(state *inodeState) *directoryWriter {
	return loadOrCreate(&state.directoryWriter, func() *directoryWriter {
		writer := &directoryWriter{pending: map[string]*fileWriter{}}
		writer.volume, writer.state, writer.onTimer = volume, state, writer.releaseIfIdle
		return writer
	})
}

// peekLeasedLocked returns the committed directory while the write lease is held and not suspended.
func (writer *directoryWriter) peekLeasedLocked() (view session.View, isHeld bool) {
	if writer.Fence == 0 {
		return session.View{}, false
	}
	view, isCached := writer.volume.session.PeekKept(writer.state.id, false)
	return view, isCached && writer.volume.isWriterOf(view.Inode, writer.Fence)
}

// peekEntry returns the entry of name if that is a buffered create under a valid lease.
func (writer *directoryWriter) peekEntry(name string) (view session.View, isBuffered bool) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	file := writer.pending[name]
	if file == nil {
		return session.View{}, false
	}
	view, isBuffered = writer.peekLeasedLocked()
	view.Entry = &pb.Entry{Child: file.state.id}
	return view, isBuffered
}

// peekDirectory returns the directory with the times of its buffered creates, if it has any and the
// lease is valid. No other mount can see the directory then, so unresolved mutations do not matter.
func (writer *directoryWriter) peekDirectory() (view session.View, isBuffered bool) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if len(writer.pending) == 0 {
		return session.View{}, false
	}
	if view, isBuffered = writer.peekLeasedLocked(); isBuffered {
		view.Inode, view.Expiry = view.Inode.CloneVT(), 0
		view.Inode.MtimeNs = max(view.Inode.MtimeNs, writer.lastCreateNs)
		view.Inode.CtimeNs = max(view.Inode.CtimeNs, writer.lastCreateNs)
	}
	return view, isBuffered
}

// ensureCreated commits a buffered create of the file. It fails only if that is still pending: a
// rejected create has ceased to exist, which its handle reports.
func (writer *fileWriter) ensureCreated() error {
	if !writer.isPending() {
		return nil
	}
	if err := writer.runCommit(commitCreateOnly); writer.isPending() {
		return err
	}
	return nil
}

func (writer *fileWriter) isPending() bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.pending != nil
}

// commitCreate commits the buffered create of name, if there is one.
func (writer *directoryWriter) commitCreate(name string) error {
	writer.mutex.Lock()
	file := writer.pending[name]
	writer.mutex.Unlock()
	if file == nil {
		return nil
	}
	return file.ensureCreated()
}

// commitCreates commits the creates that are buffered now.
func (writer *directoryWriter) commitCreates() error {
	writer.mutex.Lock()
	files := slices.Collect(maps.Values(writer.pending))
	writer.mutex.Unlock()
	var group errgroup.Group
	for _, file := range files {
		group.Go(file.ensureCreated)
	}
	return group.Wait()
}

// commitCreate commits the buffered create of name, if there is one.
func (volume *Volume) commitCreate(name Name) error {
	if writer := volume.states.findState(name.Directory).directoryWriter.Load(); writer != nil {
		return writer.commitCreate(name.Name)
	}
	return nil
}

// commitCreates commits the buffered create of the file id, or all those in the directory id.
func (volume *Volume) commitCreates(id uint64) error {
	state := volume.states.findState(id)
	if writer := state.directoryWriter.Load(); writer != nil {
		return writer.commitCreates()
	}
	if writer := state.fileWriter.Load(); writer != nil {
		return writer.ensureCreated()
	}
	return nil
}

// commitEarlierCreates commits the buffered creates of each directory whose entries or name mutation changes. They carry this mount's
// time, which this mount has shown as the directory's. The owner gives a change a later time only than those that it knows.
func (volume *Volume) commitEarlierCreates(mutation *pb.Mutation) error {
	isBufferedCreate := mutation.GetCreate().GetFile() != 0
	if isBufferedCreate || mutation.GetUpdate() != nil { // An update of attributes goes through mutateCreated.
		return nil
	}
	for _, id := range fragment.ListAffected(mutation) {
		if !fragment.IsDirectory(id) {
			continue
		}
		if err := volume.commitCreates(id); err != nil {
			return err
		}
	}
	return nil
}

// releaseIfIdle is the timer's action.
func (writer *directoryWriter) releaseIfIdle() {
	writer.mutex.Lock()
	remaining := directoryIdleTimeout - clock.Now().Sub(writer.lastUse)
	isUsable := writer.reservation != nil
	writer.mutex.Unlock()
	if isUsable && remaining > 0 {
		writer.setTimer(remaining)
	} else {
		_ = writer.releaseLease() // A failure sets the timer again.
	}
}

// runRelease is releaseLease for a caller that does not hold operation.
func (writer *directoryWriter) runRelease() error {
	writer.operation.Lock()
	defer writer.operation.Unlock()
	return writer.releaseLease()
}

// releaseLease commits the buffered creates and then ends the lease. The caller holds operation.
func (writer *directoryWriter) releaseLease() error {
	if writer.Fence == 0 {
		return nil
	}
	writer.mutex.Lock()
	writer.reservation = nil
	writer.mutex.Unlock()
	err := writer.commitCreates()
	if err == nil {
		_, err = writer.volume.sendCommit(writer.state.id, &pb.CommitWrite{Fence: writer.Fence, Release: true})
	}
	if session.IsOutcomeUnknown(err) {
		writer.setTimer(commitRetryDelay)
		return err
	}
	// Any other error means that the lease has ended already.
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.endLocked()
	return nil
}
