package fusefs

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// batchWriteBack counts the calls of StartWriteBack that no finished syncfs(2) has followed. The zero value is idle.
type batchWriteBack struct{ pendingCount atomic.Int64 }

func (backend cacheBackend) StartWriteBack() {
	fs := backend.fs
	pendingCount := &fs.batchWriteBack.pendingCount
	if pendingCount.Add(1) > 1 {
		return
	}
	go func() {
		for count := pendingCount.Load(); count > 0; count = pendingCount.Add(-count) {
			_ = fs.syncOwnMount() // After a failure, the drop writes the pages back by itself.
		}
	}()
}

// syncOwnMount calls syncfs(2). That needs an open file, so it opens a placeholder, for which no owner must be reachable.
func (fs *fileSystem) syncOwnMount() error {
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
		return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(directory)), os.NewSyscallError("close", unix.Close(directory)))
	})
}
