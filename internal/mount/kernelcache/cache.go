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
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/mount/watchdog"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const stripeBits = 12

// Notifier sends notifications to the kernel. *fusedev.Device documents the methods.
type Notifier interface {
	InvalidateAttributes(nodeID uint64) error
	InvalidatePages(nodeID uint64, offset, length int64) error
	RaiseSize(nodeID, size uint64) error
	InvalidateName(directoryNodeID uint64, name string, expireOnly bool) error
	CanExpireNames() bool
}

// Cache is the record of one mount's kernel caches. It is safe for concurrent use. Its size is
// bounded by the kernel's inode cache.
type Cache struct {
	kernel  Notifier
	backend Backend
	logger  *slog.Logger
	// rootNodeID is the kernel's name for the directory that the mount shows.
	rootNodeID uint64
	// rootAncestors has the arguments of AddRootAncestor as keys.
	rootAncestors sync.Map
	// prober is nil before SetNameProber.
	prober NameProber
	// watchdog is nil if no process watches this one.
	watchdog *watchdog.Table
	// invalidationCount orders invalidations against the start of each Grant.
	invalidationCount  atomic.Uint64
	hasDirectoryRecall atomic.Bool
	isDisabled         atomic.Bool
	// drainPhase is 0 outside a drain (drain.go).
	drainPhase atomic.Int32
	// aliasTargets maps each alias in stripes to its fragment ID. aliasCount numbers new aliases.
	aliasTargets sync.Map
	aliasCount   atomic.Uint64
	// expirationCount counts the directories that have an expiration.
	expirationCount atomic.Int32
	// waitTimeoutCount is the result of GetWaitTimeoutCount.
	waitTimeoutCount atomic.Int64
	// lastCallers has the latest Caller of each thread, indexed by the thread's low bits.
	lastCallers [threadSlotCount]atomic.Uint64
	// lookupStates is indexed by thread.
	lookupStates *lru.Cache[uint32, lookupState]
	leaseChecks  leaseChecks
	dentries     dentryTable
	slots        optionalSlots
	budget       pageBudget
	stripes      [1 << stripeBits]stripe
}

type stripe struct {
	// mutex guards the stripe and its nodes. It is never held during a notification.
	mutex sync.Mutex
	// nodes is indexed by node ID.
	nodes map[uint64]*node
	// aliases maps a directory to those of its node IDs in nodes that differ from its fragment ID.
	aliases map[uint64][]uint64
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
	sent        sentAttributes
	acl         sentACL
	attributes  validity
	// contendedUntil is contentionDuration after the latest recall or own mutation of a name.
	contendedUntil instant
	// lockedAt is the latest time at which no rename into the directory was between its lookups.
	lockedAt      instant
	exclusiveLock exclusiveLock

	// parentNodeID is the directory under which the kernel knows a directory.
	parentNodeID uint64
	// supersededIn is the fragment ID of the kernel's parent after RecordSuperseded, while parentNodeID is 0.
	supersededIn uint64
	// followedName is that of the latest RecordFollowed, at followedAt.
	followedName volume.Name
	followedAt   instant
	directoryState
	// hasStalled states that a request for the directory has got ErrAdmissionStalled. Its repetition must not get that too.
	hasStalled bool
	// missingNames has the negative dentries of a sealed or detached directory.
	missingNames map[string]struct{}
	// detachedRoot, if not 0, is the node ID of a nameless directory above this node. That one lists its tree in detachedNodeIDs.
	detachedRoot    uint64
	detachedNodeIDs map[uint64]struct{}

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

func getNow() instant { return instant(system.GetUptime()) }

func (moment instant) addDuration(duration time.Duration) instant { return moment + instant(duration) }

func (moment instant) getRemainingTime() time.Duration { return time.Duration(moment - getNow()) }

// New returns the record of a new mount, whose kernel has only the root.
func New(kernel Notifier, logger *slog.Logger) *Cache {
	cache := &Cache{kernel: kernel, logger: logger, slots: newOptionalSlots(), budget: pageBudget{limit: defaultPageLimit}}
	cache.lookupStates, _ = lru.New[uint32, lookupState](maxLookupStateCount) // It fails only for a size below 1.
	cache.SetRoot(fragment.RootID, fuse.FUSE_ROOT_ID)
	return cache
}

// SetRoot makes the mount show the directory id, which the kernel knows as nodeID. It must precede all other calls.
func (cache *Cache) SetRoot(id, nodeID uint64) {
	// The kernel returns one reference if nodeID is not FUSE_ROOT_ID, during the unmount.
	cache.replaceRoot(id, nodeID, &node{lookupCount: 2})
}

func (cache *Cache) replaceRoot(id, nodeID uint64, root *node) {
	if cache.rootNodeID != 0 {
		cache.deleteNode(cache.getStripe(cache.rootNodeID), cache.rootNodeID)
	}
	cache.rootNodeID = nodeID
	cache.insertNode(cache.getStripe(id), id, nodeID, root)
}

// GetRoot returns the directory that the mount shows.
func (cache *Cache) GetRoot() uint64 { return cache.GetFragmentID(cache.rootNodeID) }

// Forget records that the kernel has dropped count of its references to nodeID.
func (cache *Cache) Forget(nodeID, count uint64) {
	cache.updateNode(nodeID, func(node *node) { node.lookupCount -= min(count, node.lookupCount) })
}

// RecordWaitTimeout records that only a timeout has ended the wait of a request for a lock of the kernel.
func (cache *Cache) RecordWaitTimeout() { cache.waitTimeoutCount.Add(1) }

// GetWaitTimeoutCount returns the number of calls of RecordWaitTimeout.
func (cache *Cache) GetWaitTimeoutCount() int64 { return cache.waitTimeoutCount.Load() }

// getStripe returns the same stripe for a fragment ID and for each of its node IDs.
func (cache *Cache) getStripe(id uint64) *stripe {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &cache.stripes[cache.GetFragmentID(id)*goldenRatio>>(64-stripeBits)]
}

// updateNode calls update under the stripe's lock if the kernel has nodeID, and deletes the node if
// it is then unreferenced.
func (cache *Cache) updateNode(nodeID uint64, update func(*node)) {
	stripe := cache.getStripe(nodeID)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if node := stripe.nodes[nodeID]; node != nil {
		if update(node); node.lookupCount == 0 && node.openCount == 0 {
			cache.deleteNode(stripe, nodeID)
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
