package kernelcache

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/fragment"
)

const stripeBits = 12

// Notifier sends notifications to the kernel. *fusedev.Device documents the methods.
type Notifier interface {
	InvalidateAttributes(nodeID uint64) error
	InvalidatePages(nodeID uint64, offset, length int64) error
	StoreBytes(nodeID, offset uint64, data []byte) error
	InvalidateName(directoryNodeID uint64, name string, expireOnly bool) error
	HasEpoch() bool
	IncrementEpoch() error
}

// Cache is the record of one mount's kernel caches. It is safe for concurrent use. Its size is
// bounded by the kernel's inode cache.
type Cache struct {
	kernel Notifier
	logger *slog.Logger
	// invalidationCount orders invalidations against the start of each Grant.
	invalidationCount atomic.Uint64
	isDisabled        atomic.Bool
	stripes           [1 << stripeBits]stripe
}

type stripe struct {
	// mutex guards the stripe and its nodes. It is never held during a notification.
	mutex sync.Mutex
	nodes map[uint64]*node
	// lastInvalidation is the invalidationCount of the latest invalidation of an ID of this stripe.
	lastInvalidation uint64
	// lockerCount counts the requests in progress for which the kernel may hold the lock of one of
	// the stripe's directories.
	lockerCount atomic.Int32
}

// node is an inode that the kernel has, or will have once it processes a reply.
type node struct {
	lookupCount uint64
	openCount   int
	mode        uint32
	attributes  validity
	// contendedUntil is contentionDuration after the latest recall or own mutation of a name.
	contendedUntil instant

	// names holds the names of a directory, existing or not, that were given a timeout.
	names map[string]nameRecord
	// pruneCount is the size at which the expired elements of names are deleted.
	pruneCount int
	// listedAt is the time of the latest READDIRPLUS that gave timeouts.
	listedAt instant

	pages pageState
}

// validity describes the latest timeout given to something. The zero value means none.
type validity struct {
	// grantedAt is when the timeout was computed. The kernel has stopped using it by expiry.
	grantedAt, expiry instant
}

// instant is a reading of CLOCK_MONOTONIC. Like the kernel's timeouts, it stops during suspend.
type instant time.Duration

var processStart = time.Now()

func getNow() instant { return instant(time.Since(processStart)) }

func (moment instant) add(duration time.Duration) instant { return moment + instant(duration) }

func (moment instant) getRemainingTime() time.Duration { return time.Duration(moment - getNow()) }

// New returns the record of a new mount, whose kernel has only the root.
func New(kernel Notifier, logger *slog.Logger) *Cache {
	cache := &Cache{kernel: kernel, logger: logger}
	cache.getStripe(fragment.RootID).nodes = map[uint64]*node{fragment.RootID: {lookupCount: 1}}
	return cache
}

// GetNodeID returns the kernel's name for a fragment.
func GetNodeID(id uint64) uint64 {
	if id == fragment.RootID {
		return fuse.FUSE_ROOT_ID
	}
	return id
}

// GetFragmentID is the inverse of GetNodeID.
func GetFragmentID(nodeID uint64) uint64 {
	if nodeID == fuse.FUSE_ROOT_ID {
		return fragment.RootID
	}
	return nodeID
}

// Forget records that the kernel has dropped count of its references to id.
func (cache *Cache) Forget(id, count uint64) {
	cache.updateNode(id, func(node *node) { node.lookupCount -= min(count, node.lookupCount) })
}

// GetMode returns the mode in the latest attributes of id that the kernel was sent.
func (cache *Cache) GetMode(id uint64) (mode uint32) {
	cache.updateNode(id, func(node *node) { mode = node.mode })
	return mode
}

func (cache *Cache) getStripe(id uint64) *stripe {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &cache.stripes[id*goldenRatio>>(64-stripeBits)]
}

// updateNode calls update under the lock of id if the kernel has that inode, and deletes the node
// if it is then unreferenced.
func (cache *Cache) updateNode(id uint64, update func(*node)) {
	stripe := cache.getStripe(id)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if node := stripe.nodes[id]; node != nil {
		if update(node); node.lookupCount == 0 && node.openCount == 0 {
			delete(stripe.nodes, id)
		}
	}
}

// checkNotification reports whether the kernel no longer serves what a notification was about.
func (cache *Cache) checkNotification(err error) bool {
	if err == nil || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENODEV) || errors.Is(err, os.ErrClosed) {
		return true
	}
	if !cache.isDisabled.Load() {
		cache.logger.Warn("the kernel rejected a cache notification", "error", err)
	}
	return false
}
