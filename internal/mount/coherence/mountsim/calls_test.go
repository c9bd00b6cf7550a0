package mountsim

import (
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence/kernelmodel"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// operation makes system calls on this mount or on another one, and checks their results.
type operation func(*simulation, *kernelmodel.Thread)

const (
	// minBlockCount blocks survive each truncation.
	minBlockCount = 2
	// maxDistance is how many blocks from the end of the file a call can be.
	maxDistance = 3
)

// drawOffset returns an offset near the end of the file, on either side.
func (sim *simulation) drawOffset(thread *kernelmodel.Thread) uint64 {
	count := len(sim.history.getCurrent().blocks)
	return uint64(max(count-maxDistance+thread.Random.IntN(maxDistance+2), 0)) * kernelmodel.BlockSize
}

func (sim *simulation) drawSize(thread *kernelmodel.Thread) uint64 {
	return max(sim.drawOffset(thread), minBlockCount*kernelmodel.BlockSize)
}

// checkError reports whether call has succeeded.
func (sim *simulation) checkError(call string, err error) bool {
	if err != nil {
		sim.report(failedCall, "%s: %v", call, err)
	}
	return err == nil
}

// checkChange is checkError for a call that has held the inode's lock, and so follows all earlier changes of this mount.
func (sim *simulation) checkChange(call string, err error) bool {
	sim.history.confirmAll()
	return sim.checkError(call, err)
}

func (sim *simulation) checkSize(call string, size uint64, hasMatch func(func(content) bool) bool) {
	if size >= kernelcache.SizeMarker {
		sim.report(visibleMarker, "%s returned the marker", call)
	} else if !hasMatch(func(file content) bool { return file.getSize() == size }) {
		sim.report(wrongSize, "%s returned the size %d, and the file has %d", call, size, sim.history.getCurrent().getSize())
	}
}

func (sim *simulation) stat(thread *kernelmodel.Thread) {
	hasMatch := sim.history.beginCall()
	attributes, err := sim.inode.Stat(thread)
	if !sim.checkError("fstat", err) {
		return
	}
	sim.checkSize("fstat", attributes.Size, hasMatch)
	if !hasMatch(func(file content) bool { return file.linkCount == attributes.LinkCount }) {
		sim.report(wrongLinkCount, "fstat returned the link count %d", attributes.LinkCount)
	}
}

func (sim *simulation) seekToEnd(thread *kernelmodel.Thread) {
	hasMatch := sim.history.beginCall()
	size, err := sim.inode.SeekToEnd(thread)
	if sim.checkError("SEEK_END", err) {
		sim.checkSize("SEEK_END", size, hasMatch)
	}
}

// walkPath looks the file up, and checks its permissions.
func (sim *simulation) walkPath(thread *kernelmodel.Thread) {
	if sim.checkError("lookup", sim.inode.LookUp(thread)) {
		_, err := sim.inode.CheckPermission(thread)
		sim.checkError("permission check", err)
	}
}

func (sim *simulation) splice(thread *kernelmodel.Thread) {
	offset, hasMatch := sim.drawOffset(thread), sim.history.beginCall()
	block, err := sim.inode.Splice(thread, offset)
	switch {
	case errors.Is(err, io.EOF):
		if !hasMatch(func(file content) bool { return offset >= file.getSize() }) {
			sim.report(earlyEnd, "splice found the end of the file at %d", offset)
		}
	case !sim.checkError("splice", err):
	case hasMatch(func(file content) bool { return offset < file.getSize() && file.getBlock(offset) == block }):
	case block == 0:
		sim.report(splicedZeros, "splice returned zeros at %d", offset)
	default:
		sim.report(staleRead, "splice returned block %d at %d", block, offset)
	}
}

// checkFault reports whether an access to a mapping has succeeded.
func (sim *simulation) checkFault(offset uint64, err error, hasMatch func(func(content) bool) bool) bool {
	pageStart := offset / kernelmodel.PageSize * kernelmodel.PageSize
	if !errors.Is(err, kernelmodel.ErrPastEnd) && err != nil {
		sim.report(failedFault, "SIGBUS at %d: %v", offset, err)
	} else if err != nil && !hasMatch(func(file content) bool { return pageStart >= file.getSize() }) {
		sim.report(earlyEnd, "a page fault found the end of the file at %d", offset)
	}
	return err == nil
}

func (sim *simulation) load(thread *kernelmodel.Thread) {
	offset, hasMatch := sim.drawOffset(thread), sim.history.beginCall()
	block, err := sim.inode.Load(thread, offset)
	switch {
	case !sim.checkFault(offset, err, hasMatch):
	case hasMatch(func(file content) bool { return file.getBlock(offset) == block }):
	case block == 0:
		sim.report(mappedZeros, "the mapping has zeros at %d", offset)
	default:
		sim.report(staleRead, "the mapping has block %d at %d", block, offset)
	}
}

// store must not run beside truncations, after which its offset could be past the end.
func (sim *simulation) store(thread *kernelmodel.Thread) {
	offset := min(sim.drawOffset(thread), sim.history.versions[sim.history.confirmedIndex].getSize()-kernelmodel.BlockSize)
	block, hasMatch := sim.newBlock(), sim.history.beginCall()
	if sim.checkFault(offset, sim.inode.Store(thread, offset, block), hasMatch) {
		sim.history.recordStore(offset, block)
	}
}

// openAndMap uses a descriptor and a mapping of its own for a few accesses.
func (sim *simulation) openAndMap(thread *kernelmodel.Thread) {
	sim.useMapping(thread, (*simulation).load, (*simulation).store)
}

// openAndExtend follows another mount's append, which changes the size that the other threads get. It then extends the mapped file itself.
func (sim *simulation) openAndExtend(thread *kernelmodel.Thread) {
	sim.appendRemotely(thread)
	thread.Sleep(thread.DrawDuration(20 * time.Millisecond))
	extensions := []operation{(*simulation).extend, (*simulation).allocate, (*simulation).append}
	sim.useMapping(thread, (*simulation).load, extensions[thread.Random.IntN(len(extensions))], (*simulation).store)
}

// createExisting opens the file with O_CREAT by a name that another mount has just given it, and closes it.
func (sim *simulation) createExisting(thread *kernelmodel.Thread) {
	kind := kernelcache.HandleKind{IsWritable: true, IsCreated: true, Opener: procfs.Thread(thread.GetVisibleID())}
	err := sim.inode.Create(thread, func(request *kernelmodel.Request) (kernelmodel.Attributes, error) {
		return mount{sim.owner}.openExisting(request, kind)
	})
	if kind.IsCreated = err == nil; !kind.IsCreated { // The kernel repeats the call after ESTALE.
		sim.walkPath(thread)
		sim.openHandle(thread, kind)
	}
	sim.inode.Close(thread, func() { sim.cache.Release(fileID, kind) })
}

func (sim *simulation) openHandle(thread *kernelmodel.Thread, kind kernelcache.HandleKind) {
	sim.inode.Open(thread, func() {
		grant := sim.cache.BeginGrant()
		attributes, _ := sim.owner.fetchContent(false)
		grant.Open(&attributes, kind)
	})
}

// useMapping opens and maps the file, repeats operations a few times, and closes it.
func (sim *simulation) useMapping(thread *kernelmodel.Thread, operations ...operation) {
	kind := kernelcache.HandleKind{IsWritable: true, MayStore: true, Opener: procfs.Thread(thread.GetVisibleID())}
	sim.openHandle(thread, kind)
	for range 1 + thread.Random.IntN(4) {
		for _, runOperation := range operations {
			runOperation(sim, thread)
		}
		thread.Sleep(thread.DrawDuration(50 * time.Millisecond))
	}
	sim.inode.Close(thread, func() { sim.cache.Release(fileID, kind) })
}

func (sim *simulation) append(thread *kernelmodel.Thread) {
	position, err := sim.inode.Write(thread, 0, sim.newBlock(), true)
	if sim.checkChange("append", err) && sim.workload.hasLock && position != sim.history.getCurrent().getSize() {
		sim.report(wrongPosition, "the position after an append under a lock is %d", position)
	}
}

func (sim *simulation) overwrite(thread *kernelmodel.Thread) {
	_, err := sim.inode.Write(thread, 0, sim.newBlock(), false)
	sim.checkChange("pwrite", err)
}

func (sim *simulation) truncate(thread *kernelmodel.Thread) {
	sim.checkChange("ftruncate", sim.inode.SetAttributes(thread, kernelmodel.Change{Size: new(sim.drawSize(thread))}))
}

// extend must not run beside other extensions, after which it could reduce the size.
func (sim *simulation) extend(thread *kernelmodel.Thread) {
	sim.checkChange("ftruncate", sim.inode.SetAttributes(thread, kernelmodel.Change{Size: new(sim.history.getCurrent().getSize() + kernelmodel.BlockSize)}))
}

func (sim *simulation) allocate(thread *kernelmodel.Thread) {
	sim.checkChange("fallocate", sim.inode.Allocate(thread, sim.history.getCurrent().getSize()+kernelmodel.BlockSize))
}

func (sim *simulation) changeMode(thread *kernelmodel.Thread) {
	sim.checkChange("fchmod", sim.inode.SetAttributes(thread, kernelmodel.Change{Mode: new(sim.history.getCurrent().mode ^ 0o100)}))
}

func (sim *simulation) linkAndUnlink(thread *kernelmodel.Thread) {
	err := sim.inode.Link(thread)
	if errors.Is(err, syscall.ENOENT) {
		sim.report(missedLink, "link found the link count 0")
	} else if sim.checkChange("link", err) {
		sim.checkChange("unlink", sim.inode.Unlink(thread))
	}
}

func (sim *simulation) appendRemotely(thread *kernelmodel.Thread) {
	block := sim.newBlock()
	sim.owner.changeRemotely(thread, func(file *content) { file.blocks = append(file.blocks, block) })
}

func (sim *simulation) truncateRemotely(thread *kernelmodel.Thread) {
	size := sim.drawSize(thread)
	sim.owner.changeRemotely(thread, func(file *content) { file.resize(size) })
}

func (sim *simulation) changeModeRemotely(thread *kernelmodel.Thread) {
	sim.owner.changeRemotely(thread, func(file *content) { file.mode ^= 0o100 })
}

func (sim *simulation) readRemotely(thread *kernelmodel.Thread) {
	sim.owner.changeRemotely(thread, nil)
}

// pollRemotely reads so seldom that the recalls between two appends stay below the limit of holds.
func (sim *simulation) pollRemotely(thread *kernelmodel.Thread) {
	thread.Sleep(20 * time.Millisecond)
	sim.readRemotely(thread)
}

// appendAfter returns an operation whose append can take the inode's lock before a waiter that first has woken.
func appendAfter(first operation) operation {
	return func(sim *simulation, thread *kernelmodel.Thread) {
		first(sim, thread)
		sim.append(thread)
	}
}
