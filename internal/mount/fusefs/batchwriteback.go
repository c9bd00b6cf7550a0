package fusefs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// batchInterval separates the batches of one drop. A thread stores into written pages again until it meets a dropped one.
const batchInterval = 10 * time.Millisecond

func (backend cacheBackend) WriteBackUntil(finished <-chan struct{}) {
	// After a failure, the drop writes the pages back by itself.
	_ = backend.fs.useOpenPlaceholder(func(directory int) error {
		for {
			_ = unix.Syncfs(directory) // It reports only the failures of earlier write-backs.
			select {
			case <-finished:
				return nil
			case <-time.After(batchInterval):
			}
		}
	})
}

// useOpenPlaceholder calls use with a descriptor of an empty directory of the mount, for whose open no owner must be reachable.
func (fs *fileSystem) useOpenPlaceholder(use func(directory int) error) error {
	attributes := fuse.Attr{Mode: syscall.S_IFDIR | 0o555, Nlink: 2}
	attributes.Ino = fs.internalNames.addPlaceholder(true, func(request request) error {
		switch request.Opcode {
		case fusedev.OpGetattr:
			fusedev.NewOutput[fuse.AttrOut](request.Request).Attr = attributes
		case fusedev.OpOpendir:
			fusedev.NewOutput[fuse.OpenOut](request.Request)
		case fusedev.OpReleasedir:
		default:
			return errPlaceholder
		}
		return nil
	})
	name, removeName := fs.internalNames.addName(func(request request) error {
		output := fusedev.NewOutput[fuse.EntryOut](request.Request)
		output.NodeId, output.Attr = attributes.Ino, attributes
		return nil
	})
	defer removeName()
	return fs.useOwnRoot(func(rootPath string) error {
		defer fs.internalNames.registerThread()()
		directory, err := unix.Open(filepath.Join(rootPath, name), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("open", err)
		}
		return errors.Join(use(directory), os.NewSyscallError("close", unix.Close(directory)))
	})
}
