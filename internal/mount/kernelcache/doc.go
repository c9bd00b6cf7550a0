// Package kernelcache keeps the kernel's caches of one FUSE mount coherent with its leases. It
// records what the kernel may hold, chooses the timeouts of replies, and implements
// volume.Invalidator. Package coherence has the state machine of a file's size and pages. journal/kernel-cache.md and journal/kernel-pages.md have the measurements behind it.
//
// Invariants, except for sealed trees, which the kernel caches without a timeout (sealed.go):
//   - A timeout ends ReplyMargin before the lease expiry, so a paused process serves nothing stale.
//     The kernel counts a timeout from when it processes the reply; one that was written too late
//     for the margin is revoked at once.
//   - A missing name can have no timeout. The kernel then gets its directory's attributes only at the same version (keptnames.go).
//   - A result gets no timeout if an invalidation began after its Grant did.
//   - Attributes have a timeout only while the kernel has their ACL or none (acl.go).
//   - A dentry is dropped only if its name is missing or its inode has no name (expiration.go).
//   - Attributes that another mount has changed are stored by the kernel only after the timeouts of the old ones.
//   - No invalidation waits for a lease. Attributes have a notification that never blocks. Names fall back to
//     blocking the path walks through their directory. Pages are dropped around the READ requests in progress.
//   - No request waits for a name's timeout, although it may hold the lock that an expiration needs (admission.go).
//   - An open file has pages, or a size below SizeMarker, only under a lease (cover.go). A closed file keeps
//     both, and its next open compares them with the attributes.
//   - The open files have only as many pages as the kernel can drop before their leases end (pagebudget.go).
//   - A file that is open for reading and writing gets pages only under the write lease (stores.go).
//   - If this process is paused or dies, the watchdog revokes each open file before its lease ends (watchdog.go).
//   - The kernel's file size is raised before a GETATTR reports a larger one, unless the kernel must
//     apply new permissions from that reply. It is exact before a short READ is answered.
//   - Each size that a call in progress may have read from the kernel is recorded (package coherence, formersize.go).
//   - No page is filled while a call under the inode's lock may still store a size that damages it (lockedcall.go).
//   - No page is filled beyond a size that the receiver of another reply may still be storing (repliedsize.go).
//   - A truncation takes effect only if no page is dirty during it (truncation.go).
//   - A write of this mount drops the padded last page before it extends the file (write.go).
//   - The kernel has this mount's own change of a size before any reply or other mount can show it (ownsize.go).
//   - Under an exclusive file lock, a recall gives a file with an appender the marker only under the inode's lock (lockedsize.go).
//   - No call returns the marker or a page's padding, unless its thread stalls between two steps in the
//     kernel for longer than settleDuration while the size changes (size.go, lowering.go).
package kernelcache

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
)

const (
	// ReplyMargin is the time allowed between computing a timeout and the kernel's processing of
	// it: one half for writing the reply, and one half for scheduling the calling thread.
	ReplyMargin = coherence.ReplyMargin
	// UnlimitedTimeout is the timeout of what never changes.
	UnlimitedTimeout = 100 * 365 * 24 * time.Hour
	// maxAttributeValidity is the longest timeout of attributes, with its margin. It bounds GetChangeDelay.
	maxAttributeValidity = 500*time.Millisecond + ReplyMargin
	// contentionDuration is how long after a recall or a mutation the names of a directory get no
	// timeout, and after a recall a file gets neither a timeout nor the page cache.
	contentionDuration = 2 * time.Second
	// maxNameCount limits the names of one directory that have a timeout.
	maxNameCount = 1 << 16
	// retryInterval is the period of waits for a state of the kernel that it does not report.
	retryInterval = 100 * time.Microsecond
)
