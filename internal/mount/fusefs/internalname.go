package fusefs

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// The node IDs of placeholders have home site 0 and internalShard, so they are neither fragments nor aliases.
	internalShard = 1
	// internalDirectoryNodeID is the one among them with sequence number 0.
	internalDirectoryNodeID = 3
	// maxPlaceholderCount limits the placeholders that have a handler. Each is used by one system call.
	maxPlaceholderCount = 4096
)

// internalNames are names that only this process looks up, each once. No notification lowers the kernel's
// size of a file, but the reply to such a LOOKUP does, and it needs no path of the file.
//
// That lookup holds its directory's lock while it waits for a READ, which may need another one. So the names
// are in an unlisted directory, whose lock no mutation and no notification ever waits for.
type internalNames struct {
	rootNodeID uint64
	// directoryName, in the root, is random, so no application uses it.
	directoryName string
	count         atomic.Uint64
	// handlers has the func(request) error that answers the first LOOKUP of each name.
	handlers sync.Map
	// placeholders has the handler of each placeholder's requests, by node ID.
	placeholders *lru.Cache[uint64, func(request) error]
	// barrier is the only user of OPENDIR on the directory.
	barrier backlogBarrier
	// threads has the IDs of those that walk through the root to the directory.
	threads sync.Map
}

func newInternalNames(rootNodeID uint64) *internalNames {
	names := &internalNames{rootNodeID: rootNodeID, directoryName: ".roamfs-" + rand.Text()}
	names.placeholders, _ = lru.New[uint64, func(request) error](maxPlaceholderCount) // It fails only for a size below 1.
	return names
}

// addPlaceholder returns a new node ID, whose requests go to handler.
func (names *internalNames) addPlaceholder(isDirectory bool, handler func(request) error) (nodeID uint64) {
	nodeID = fragment.NewID(0, internalShard, names.count.Add(1), isDirectory)
	names.placeholders.Add(nodeID, handler)
	return nodeID
}

func (names *internalNames) servePlaceholder(request request) error {
	if handler, isKnown := names.placeholders.Peek(request.NodeId); isKnown && request.Opcode != fusedev.OpForget {
		return handler(request)
	}
	return errPlaceholder
}

// addName returns the path of a new name, relative to the root, and the function that removes it.
func (names *internalNames) addName(handler func(request) error) (path string, removeName func()) {
	name := strconv.FormatUint(names.count.Add(1), 10)
	names.handlers.Store(name, handler)
	return filepath.Join(names.directoryName, name), func() { names.handlers.Delete(name) }
}

// registerThread makes isRootSearch recognise the calling thread, to which the goroutine must be locked.
func (names *internalNames) registerThread() (unregister func()) { return addOwnThread(&names.threads) }

// openDirectory opens the directory of the names. It must run in Device.UseOwnRoot.
func (names *internalNames) openDirectory(rootPath string, flags int) (descriptor int, err error) {
	defer names.registerThread()()
	descriptor, err = unix.Open(filepath.Join(rootPath, names.directoryName), flags|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return descriptor, os.NewSyscallError("open", err)
}

// isRootSearch reports whether request is the permission check of the root in a path walk to the directory.
func (names *internalNames) isRootSearch(request request) bool {
	return request.Opcode == fusedev.OpGetattr && request.NodeId == names.rootNodeID && names.isRegistered(request.Pid)
}

func (names *internalNames) isRegistered(thread uint32) bool {
	_, isRegistered := names.threads.Load(thread)
	return isRegistered
}

// serveRootSearch follows a refusal. After the invalidation, the kernel ignores the reply, and checks the mode that it has.
// It ignores the concurrent replies to other callers too, so this must not run while the root's owner answers.
func (fs *fileSystem) serveRootSearch(request request) error {
	fusedev.NewOutput[fuse.AttrOut](request.Request).Attr = fuse.Attr{Ino: request.id, Mode: syscall.S_IFDIR, Nlink: 2}
	return fs.device.InvalidateAttributes(request.NodeId)
}

func (names *internalNames) isInternal(request request) bool {
	if request.Opcode != fusedev.OpLookup || request.NodeId != names.rootNodeID {
		return fragment.GetHome(request.NodeId) == 0 && fragment.GetShard(request.NodeId) == internalShard
	}
	_, name := fusedev.ParseInput[fuse.InHeader](request.Request)
	return bytes.HasPrefix(name, []byte(names.directoryName))
}

func (names *internalNames) serveRequest(internal request) error {
	attributes := fuse.Attr{Ino: internalDirectoryNodeID, Mode: syscall.S_IFDIR | 0o555, Nlink: 2}
	switch {
	case internal.NodeId == names.rootNodeID:
		output := fusedev.NewOutput[fuse.EntryOut](internal.Request)
		output.NodeId, output.Attr = internalDirectoryNodeID, attributes
		output.SetEntryTimeout(kernelcache.UnlimitedTimeout)
		output.SetAttrTimeout(kernelcache.UnlimitedTimeout)
		return nil
	case internal.NodeId != internalDirectoryNodeID:
		return names.servePlaceholder(internal)
	case internal.Opcode == fusedev.OpGetattr:
		output := fusedev.NewOutput[fuse.AttrOut](internal.Request)
		output.Attr = attributes
		output.SetTimeout(kernelcache.UnlimitedTimeout)
		return nil
	case internal.Opcode == fusedev.OpOpendir:
		names.barrier.openCount.Add(1)
		fusedev.NewOutput[fuse.OpenOut](internal.Request)
		return nil
	case internal.Opcode == fusedev.OpReleasedir:
		names.barrier.releaseCount.Add(1)
		return nil
	case internal.Opcode != fusedev.OpLookup:
		return syscall.EACCES
	}
	_, name, _ := parseName[fuse.InHeader](internal)
	if handler, isKnown := names.handlers.LoadAndDelete(name.Name); isKnown {
		return handler.(func(request) error)(internal)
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

func (backend cacheBackend) LookUpFile(file uint64, onReply func(size uint64, thread uint32)) (kernelSize uint64, err error) {
	fs := backend.fs
	// The lookup writes dirty pages back, and a recall waits for it. So that write must not wait for a lease.
	defer fs.device.BeginPageDrop(file)()
	var fetchErr atomic.Pointer[error]
	name, removeName := fs.internalNames.addName(func(request request) error {
		var attributes volume.Attributes
		grant, err := fs.cache.FetchAttributes(uninterruptible, func() (_ volume.Attributes, err error) {
			// While a mutation of this mount is pending, attributes have no expiry although the lease is kept.
			expiry := fs.backend.GetLeaseExpiry(file)
			attributes, err = fs.backend.GetAttributes(uninterruptible, file)
			attributes.BufferExpiry = max(attributes.BufferExpiry, expiry)
			return attributes, err
		}, kernelcache.SizeToKernel, request.getRequester())
		if err != nil {
			fetchErr.Store(&err)
			return syscall.EIO
		}
		attributes.Expiry, attributes.LinkCount = 0, fs.cache.KeepLinkCount(file, attributes.LinkCount)
		output := fusedev.NewOutput[fuse.EntryOut](request.Request)
		output.NodeId, _ = grant.AddInode(request.NodeId, &attributes)
		if output.Attr = convertAttributes(&attributes); !grant.IsIgnored() {
			onReply(attributes.Size, request.Pid)
		}
		return nil
	})
	defer removeName()
	result := make(chan error, 2)
	go func() {
		result <- fs.useOwnRoot(func(rootPath string) error {
			defer fs.internalNames.registerThread()()
			path := filepath.Join(rootPath, name)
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

// lockXattrName is in a namespace for which the kernel checks no permission, and which checkXattrName refuses.
const lockXattrName = "system.roamfs.lock"

func (backend cacheBackend) UseInode(file uint64, admitReply func() bool, use func(waitForLock func() (uint64, error))) error {
	name, removeName := backend.fs.internalNames.addName(func(request request) error {
		if !admitReply() {
			return syscall.ENOENT
		}
		*fusedev.NewOutput[fuse.EntryOut](request.Request) = fuse.EntryOut{NodeId: file, Attr: fuse.Attr{Ino: file, Mode: syscall.S_IFREG, Nlink: 1}}
		return nil
	})
	defer removeName()
	return backend.fs.useOwnRoot(func(rootPath string) error {
		defer backend.fs.internalNames.registerThread()()
		path := filepath.Join(rootPath, name)
		descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("open", err)
		}
		use(func() (uint64, error) {
			// The kernel sends the request under the inode's lock.
			if err := unix.Removexattr("/proc/thread-self/fd/"+strconv.Itoa(descriptor), lockXattrName); !errors.Is(err, syscall.EOPNOTSUPP) {
				return 0, fmt.Errorf("removexattr of %s returned %w, expected EOPNOTSUPP", lockXattrName, err)
			}
			return getKernelSize(descriptor, "")
		})
		_, _ = getKernelSize(unix.AT_FDCWD, path) // The name is now missing, so the kernel drops its dentry.
		return unix.Close(descriptor)
	})
}
