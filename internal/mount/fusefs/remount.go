package fusefs

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A predecessor calls GetConnection, Drain, Suspend, ExportKernel and Export. Its successor calls Inherit, ImportKernel, Import and Serve.
// Package remount has the invariants.

// inheritedNameGap exceeds the number of internal names that the predecessor can still look up after Export.
const inheritedNameGap = 1 << 20

// GetConnection returns the arguments of Inherit.
func (mount *Mount) GetConnection() (settings *pb.DeviceSettings, descriptor int, err error) {
	descriptor, err = mount.device.DuplicateDescriptor()
	return mount.device.GetSettings(), descriptor, err
}

// Inherit is Attach for a connection that another Mount serves, and takes over descriptor. It has no effect on that mount before Serve.
func Inherit(settings *pb.DeviceSettings, descriptor int, logger *slog.Logger) (*Mount, error) {
	device, err := fusedev.Inherit(settings, descriptor)
	if err != nil {
		return nil, err
	}
	return newMount(device, string(settings.MountPoint), true, logger)
}

// SetReadAhead is fusedev.Device.SetReadAhead.
func (mount *Mount) SetReadAhead(lengthKiB uint32) error { return mount.device.SetReadAhead(lengthKiB) }

// Abandon ends a result of Inherit that was never served.
func (mount *Mount) Abandon() error { return errors.Join(mount.device.Close(), mount.watchdog.Stop()) }

// Suspend follows a successful Drain, and ends Serve.
func (mount *Mount) Suspend() { close(mount.suspended) }

// ExportKernel follows the end of Serve. The volume still answers its nodes, and finds nothing to invalidate.
func (mount *Mount) ExportKernel() *pb.KernelState { return mount.cache.Export() }

// ImportKernel takes the result of ExportKernel.
func (mount *Mount) ImportKernel(state *pb.KernelState) { mount.cache.Import(state) }

// Export ends the mount and its volume in this process. The state needs the files, and a descriptor from GetConnection.
func (mount *Mount) Export(mounted *volume.Volume) (*pb.MountState, []*os.File) {
	fs := mount.served.Load()
	mount.watchdog.SetStandby(true)
	go func() { _ = mount.watchdog.Stop() }() // It kills a watchdog that does not exit.
	state := &pb.MountState{FileSystem: fs.exportCallers()}
	var handles []*volume.Handle
	fs.files.iterateHandles(func(number, id uint64, file *openFile) {
		handles = append(handles, file.handle.(*volume.Handle))
		state.FileSystem.Files = append(state.FileSystem.Files, fs.exportFile(number, id, file))
	})
	fs.directories.iterateHandles(func(number, nodeID uint64, directory *openDirectory) {
		state.FileSystem.Directories = append(state.FileSystem.Directories, &pb.OpenDirectory{
			Handle: number, NodeId: nodeID, OpenedAt: int64(directory.openedAt),
			HasListing: directory.hasListing, Entries: directory.listing.Entries, Parent: directory.listing.Parent, IsSealed: directory.listing.IsSealed,
		})
	})
	names := fs.internalNames
	state.FileSystem.InternalDirectoryName, state.FileSystem.InternalNameCount = names.directoryName, names.count.Load()+inheritedNameGap
	state.FileSystem.PendingBarrierCount = names.barrier.openCount.Load() - names.barrier.releaseCount.Load()
	state.Volume = mounted.Export(handles)
	requests, files := mount.device.Export()
	state.Requests, state.DescriptorCount = requests, uint32(len(files))
	return state, files
}

func (fs *fileSystem) exportFile(number, id uint64, file *openFile) *pb.OpenFile {
	exported := &pb.OpenFile{
		Handle: number, File: id, VolumeHandle: file.handle.(*volume.Handle).GetNumber(), OpenRequest: file.openRequest, IsSynchronous: file.isSynchronous,
		NeedsNoLease: file.kind.NeedsNoLease, IsWritable: file.kind.IsWritable, IsAppending: file.kind.IsAppending, MayStore: file.kind.MayStore,
		Opener: uint32(file.kind.Opener), IsSizeUser: file.isSizeUser.Load(),
		UnreportedError: volume.ExportError(file.unreportedError.Load()), HasUncountedPart: file.hasUncountedPart.Load(),
		LockFlags: file.lockOptions.flags.Load(), LockOwner: file.lockOptions.owner.Load(), DatabaseLocks: fs.journals.exportLocks(id, file.handle),
	}
	if last := file.lastMarkedAppend.Load(); last != nil {
		exported.MarkedAppendOffset, exported.AppendOffset = last.kernelOffset, last.offset
	}
	if writer := file.lastWriter.identity.Load(); writer != nil {
		exported.WriterThread, exported.WriterOwner = writer.thread, writer.owner
	}
	if isFlushed, hasLocked := fs.internalNames.barrier.lockingHandles.Load(number); hasLocked {
		exported.IsFlushed = new(isFlushed.(bool))
	}
	return exported
}

// Import takes the results of Export, and of volume.Inherit for that state. It takes over files, and must precede Serve.
func (mount *Mount) Import(state *pb.MountState, files []*os.File, backend Backend, handles map[volume.HandleKey]*volume.Handle) error {
	if err := mount.device.ImportRequests(state.Requests, files); err != nil {
		return err
	}
	fs, exported := newFileSystem(mount, backend), state.FileSystem
	fs.internalNames.count.Store(exported.InternalNameCount)
	fs.internalNames.barrier.openCount.Store(exported.PendingBarrierCount)
	fs.setInternalDirectory(exported.InternalDirectoryName)
	fs.importCallers(exported)
	for _, file := range exported.Files {
		handle := handles[volume.HandleKey{File: file.File, Number: file.VolumeHandle}]
		if handle == nil {
			return fmt.Errorf("the inherited state lacks handle %d of file %s", file.VolumeHandle, fragment.Format(file.File))
		}
		if err := fs.importFile(file, handle); err != nil {
			return err
		}
	}
	for _, directory := range exported.Directories {
		*fs.directories.importHandle(directory.Handle, directory.NodeId) = openDirectory{
			openedAt: clock.Instant(directory.OpenedAt), hasListing: directory.HasListing, grant: fs.cache.BeginGrant(),
			listing: volume.Listing{Entries: directory.Entries, Parent: directory.Parent, IsSealed: directory.IsSealed},
		}
	}
	fs.files.finishImport()
	fs.directories.finishImport()
	mount.inherited = fs
	mount.served.Store(fs)
	return nil
}

func (fs *fileSystem) importFile(exported *pb.OpenFile, handle Handle) error {
	file := fs.files.importHandle(exported.Handle, exported.File)
	file.handle, file.openRequest, file.isSynchronous = handle, exported.OpenRequest, exported.IsSynchronous
	file.kind = kernelcache.HandleKind{
		NeedsNoLease: exported.NeedsNoLease, IsWritable: exported.IsWritable, IsAppending: exported.IsAppending, MayStore: exported.MayStore, Opener: procfs.Thread(exported.Opener),
	}
	file.isSizeUser.Store(exported.IsSizeUser)
	file.unreportedError.Store(volume.ImportError(exported.UnreportedError))
	file.hasUncountedPart.Store(exported.HasUncountedPart)
	file.lockOptions.flags.Store(exported.LockFlags)
	file.lockOptions.owner.Store(exported.LockOwner)
	if exported.MarkedAppendOffset != 0 {
		file.lastMarkedAppend.Store(&markedAppend{exported.MarkedAppendOffset, exported.AppendOffset})
	}
	if exported.WriterThread != 0 {
		file.lastWriter.recordWrite(writerIdentity{exported.WriterThread, exported.WriterOwner})
	}
	if exported.IsFlushed != nil {
		fs.internalNames.barrier.lockingHandles.Store(exported.Handle, *exported.IsFlushed)
	}
	fs.journals.importLocks(exported.File, handle, exported.DatabaseLocks)
	if file.kind.MayStore {
		fs.mappings.AddHandle(exported.File, handle)
	}
	kind := file.kind
	kind.NeedsNoLease = kind.NeedsNoLease && !exported.IsSizeUser
	return fs.cache.ImportHandle(exported.File, kind)
}

// activateInherited takes the steps of Import that the predecessor would notice.
func (mount *Mount) activateInherited() {
	mount.watchdog.SetStandby(false)
	mount.inherited.files.iterateHandles(func(_, id uint64, _ *openFile) {
		if !fragment.IsSealed(id) {
			mount.device.RetainRoot()
		}
	})
	mount.cache.InvalidateInheritedRoot()
	mount.cache.ResumePages()
	mount.cache.ResumeTimeouts()
}
