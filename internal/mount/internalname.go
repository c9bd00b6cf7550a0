package mount

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/fusedev"
	"github.com/guhl-pictures/roamfs/internal/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

// internalNames are names in the root that only this process looks up, each once. No notification lowers the
// kernel's size of a file, but the reply to such a LOOKUP does, and it needs no path of the file.
type internalNames struct {
	// prefix is random, so no application uses it.
	prefix string
	count  atomic.Uint64
	// handlers has the func(request) error that answers the first LOOKUP of each name.
	handlers sync.Map
}

func newInternalNames() *internalNames { return &internalNames{prefix: ".roamfs-" + rand.Text() + "-"} }

func (names *internalNames) addName(handler func(request) error) string {
	name := names.prefix + strconv.FormatUint(names.count.Add(1), 10)
	names.handlers.Store(name, handler)
	return name
}

func (names *internalNames) isInternal(request request) bool {
	if request.Opcode != fusedev.OpLookup || request.NodeId != fuse.FUSE_ROOT_ID {
		return false
	}
	_, name := fusedev.ParseInput[fuse.InHeader](request.Request)
	return bytes.HasPrefix(name, []byte(names.prefix))
}

func (names *internalNames) serveLookup(lookup request) error {
	_, name, _ := parseName[fuse.InHeader](lookup)
	if handler, isKnown := names.handlers.LoadAndDelete(name.Name); isKnown {
		return handler.(func(request) error)(lookup)
	}
	return syscall.ENOENT
}

// getKernelSize returns the size that the kernel has for path, relative to directory, without a GETATTR.
func getKernelSize(directory int, path string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH, unix.STATX_SIZE, &status)
	return status.Size, os.NewSyscallError("statx", err)
}

// cacheBackend implements kernelcache.Backend.
type cacheBackend struct {
	kernelcache.Leases
	fs *fileSystem
}

func (backend cacheBackend) LookUpFile(file uint64, onReply func(size uint64)) (kernelSize uint64, err error) {
	fs := backend.fs
	var fetchErr atomic.Pointer[error]
	name := fs.internalNames.addName(func(request request) error {
		var attributes volume.Attributes
		grant, err := fs.cache.FetchAttributes(uninterruptible, func() (_ volume.Attributes, err error) {
			attributes, err = fs.backend.GetAttributes(uninterruptible, file)
			return attributes, err
		}, kernelcache.SizeToKernel, request.Pid)
		if err != nil {
			fetchErr.Store(&err)
			return syscall.EIO
		}
		attributes.Horizon = 0
		output := fusedev.NewOutput[fuse.EntryOut](request.Request)
		output.NodeId, _ = grant.AddInode(request.NodeId, &attributes)
		if output.Attr = convertAttributes(&attributes); !grant.IsIgnored() {
			onReply(attributes.Size)
		}
		return nil
	})
	defer fs.internalNames.handlers.Delete(name)
	result := make(chan error, 2)
	go func() {
		result <- fs.device.UseOwnMount(func(mountPoint string) error {
			path := filepath.Join(mountPoint, name)
			size, err := getKernelSize(unix.AT_FDCWD, path)
			if err != nil {
				return err
			}
			kernelSize = size
			result <- nil
			_, _ = getKernelSize(unix.AT_FDCWD, path) // The name is now missing, so the kernel drops its dentry.
			return nil
		})
	}()
	if err = <-result; fetchErr.Load() != nil {
		err = errors.Join(*fetchErr.Load(), err)
	}
	return kernelSize, err
}
