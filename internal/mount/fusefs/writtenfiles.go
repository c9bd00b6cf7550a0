package fusefs

import (
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// writtenFiles knows who has written through each open handle. The zero value is empty.
type writtenFiles struct {
	// byHandle maps the number of a handle to its *writtenFile.
	byHandle sync.Map
}

type writtenFile struct {
	file, lockOwner uint64
	// getProcess returns 0 if the writer is unknown. It is nil if several processes have written.
	getProcess func() uint32
}

// recordWrite precedes a write through handle. It makes no system call.
func (files *writtenFiles) recordWrite(handle, file uint64, writer writerIdentity) {
	known, isKnown := files.byHandle.Load(handle)
	if !isKnown {
		getProcess := sync.OnceValue(func() uint32 {
			process, _ := GetProcess(writer.thread)
			return process
		})
		known, _ = files.byHandle.LoadOrStore(handle, &writtenFile{file, writer.owner, getProcess})
	}
	if written := known.(*writtenFile); written.getProcess != nil && written.lockOwner != writer.owner {
		files.byHandle.Store(handle, &writtenFile{file: file})
	}
}

func (files *writtenFiles) removeHandle(handle uint64) { files.byHandle.Delete(handle) }

func (written *writtenFile) mayHaveWriter(process uint32) bool {
	return process == 0 || written.getProcess == nil || written.getProcess() == 0 || written.getProcess() == process
}

// mountMappings implements volume.Mappings.
type mountMappings struct{ mount *Mount }

// GetMappings returns the value of volume.Config.Mappings.
func (mount *Mount) GetMappings() volume.Mappings { return mountMappings{mount} }

func (mappings mountMappings) MayHaveStores(file uint64) bool {
	return mappings.mount.cache.MayHaveStores(file)
}

func (mappings mountMappings) HasPages(file uint64) bool { return mappings.mount.cache.HasPages(file) }

func (mappings mountMappings) ApplyStores(file uint64) error {
	mappings.mount.cache.DropPages(file) // No notification writes a page back and keeps it.
	return mappings.mount.served.Load().mappings.WaitForStores(file)
}

func (mappings mountMappings) ListWrittenSiblings(file uint64, process uint32) (siblings []uint64) {
	fs := mappings.mount.served.Load()
	names := fs.cache.ListDentries(file)
	isSibling := func(other kernelcache.Name) bool {
		return slices.ContainsFunc(names, func(name kernelcache.Name) bool { return name.DirectoryNodeID == other.DirectoryNodeID })
	}
	for _, known := range fs.writtenFiles.byHandle.Range {
		if written := known.(*writtenFile); written.file != file && slices.ContainsFunc(fs.cache.ListDentries(written.file), isSibling) && written.mayHaveWriter(process) {
			siblings = append(siblings, written.file)
		}
	}
	return siblings
}
