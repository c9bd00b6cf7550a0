package fragment

import "time"

// Limits of the file system.
const (
	MaxNameLength    = 255
	MaxSymlinkLength = 4095
	MaxInlineLength  = 64 << 10
	MaxExtentLength  = 16 << 20
	MaxFileSize      = 1 << 50
	MaxLinkCount     = 4096
	MaxLockCount     = 8192
	// MaxAncestorCount bounds the levels that a directory's rename checks. It is twice the components that a path of PATH_MAX bytes can have.
	MaxAncestorCount = 4096
	// MaxSymlinkCount is Linux's limit on the symbolic links in one path.
	MaxSymlinkCount = 40
	// MaxSliceCount allows a dense file of 8 TiB.
	MaxSliceCount = 1 << 19
	// MaxEntryCount bounds the memory of a listing, which its reader and its sender hold whole.
	MaxEntryCount = 4 << 20
	// MaxXattrBytes limits the sum of all names and values of one fragment.
	MaxXattrBytes = 64 << 10

	// MaxWorkingSetLength limits one compressed working set.
	MaxWorkingSetLength = 2 << 20

	// AttachedLength is the prefix of a file whose extents are always owned by the file's owner.
	AttachedLength = 256 << 20

	// MoveHeadroomPercent is the share of each node's capacity that moves leave to the site's own saves.
	MoveHeadroomPercent = 10
)

// Timeouts that mounts and shards must agree on.
const (
	// RefusalTimeout is how long after the last completed round trip with a peer a request that
	// depends on that peer fails.
	RefusalTimeout = 4 * time.Second
	// CutTimeout replaces RefusalTimeout when no route reaches the peer's site, which no election there
	// can cause. It leaves a system call 2 of its 5 s for the requests that follow a wait for that site.
	CutTimeout = 3 * time.Second
	// OrphanTimeout is how long an unlinked fragment that several mounts have used outlives the last read
	// that reached its owner, even without a reference.
	OrphanTimeout = 20 * time.Second
	// MountTimeout is how long a silent mount keeps all unlinked fragments from being deleted, and not only those that it holds.
	MountTimeout = 90 * time.Second
)

// MaxBatchedChangeCount is the length of the longest pb.ChangeBatch.
const MaxBatchedChangeCount = 512

const (
	// MaxAuditedTextBytes bounds each value of an audit record that a client chooses.
	MaxAuditedTextBytes = 8 << 10
	// MaxMountMessageBytes has room for a commit of MaxSliceCount slices. A node closes the connection of a mount that sends more.
	MaxMountMessageBytes = 32 << 20
)
