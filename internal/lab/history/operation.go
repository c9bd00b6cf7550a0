package history

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Class is how the workload uses an object, and selects its checker.
type Class string

// The classes of object.
const (
	// ClassFile is a file that is read, written, appended to and truncated in place.
	ClassFile Class = "file"
	// ClassLog is a file that is only appended to.
	ClassLog Class = "log"
	// ClassSave is a path that always exists, and is replaced by a temporary file and a rename.
	ClassSave Class = "save"
	// ClassName is a file or directory that has at most one of several paths, its position.
	ClassName Class = "name"
	// ClassLock is a file that is only locked.
	ClassLock Class = "lock"
	// ClassAttribute is the mode or one extended attribute of a file or directory.
	ClassAttribute Class = "attribute"
	// ClassSlots is a page of 8-byte slots. Each slot has one writer, which stores its operations' IDs.
	ClassSlots Class = "slots"
	// ClassCounter is a file of one block that is read and replaced only under an exclusive lock.
	ClassCounter Class = "counter"
	// ClassTree is a directory of files of ClassLog that is sealed and unsealed, with its snapshots.
	ClassTree Class = "tree"
)

// Kind is the type of an operation.
type Kind string

// The kinds of operation. Offset, Count and Size are in blocks.
const (
	KindOpen  Kind = "open"
	KindSync  Kind = "sync"
	KindClose Kind = "close"
	// KindRead requests Count blocks at Offset, and returns Runs. Of a ClassSlots it returns Slots.
	KindRead Kind = "read"
	// KindSize is stat or fstat, and returns Size.
	KindSize Kind = "size"
	// KindWrite writes Count blocks at Offset. Of a ClassCounter, it replaces the block of the write
	// Predecessor. Of a ClassSlots, it writes its ID to its client's slot.
	KindWrite Kind = "write"
	// KindAppend writes Count blocks with O_APPEND or RWF_APPEND.
	KindAppend Kind = "append"
	// KindTruncate sets the size to Size. Without a Handle, it is an open with O_TRUNC and a close.
	KindTruncate Kind = "truncate"
	// KindExtend is fallocate(2) of the first Size blocks.
	KindExtend Kind = "extend"
	// KindReplace writes Count blocks to a new file, closes it and renames it over the object.
	KindReplace Kind = "replace"

	// KindLookUp is stat of Position.
	KindLookUp Kind = "lookup"
	// KindList lists the directory that contains the positions Candidates, and returns Found.
	KindList Kind = "list"
	// KindCreate creates Position with O_EXCL and closes it.
	KindCreate Kind = "create"
	// KindUnlink removes Position.
	KindUnlink Kind = "unlink"
	// KindRename renames Position to Target, with or without RENAME_NOREPLACE.
	KindRename Kind = "rename"

	// KindSetAttribute sets the attribute to Value, and KindGetAttribute returns it in Value.
	KindSetAttribute Kind = "set_attribute"
	KindGetAttribute Kind = "get_attribute"

	// KindLock and KindLockShared try to lock Handle, until it is closed.
	KindLock       Kind = "lock"
	KindLockShared Kind = "lock_shared"
	// KindMove requests a migration. Only its count is reported.
	KindMove Kind = "move"

	// KindSeal and KindUnseal replace a tree. KindSnapshot creates a sealed tree that is named by its ID.
	KindSeal     Kind = "seal"
	KindUnseal   Kind = "unseal"
	KindSnapshot Kind = "snapshot"
	// KindCopy copies the snapshot Predecessor to Site, and waits for that.
	KindCopy Kind = "copy"
	// KindReadSnapshot reads the snapshot Predecessor, and returns Files.
	KindReadSnapshot Kind = "read_snapshot"
	// KindChangeSnapshot attempts a change inside the snapshot Predecessor. Value identifies the call.
	KindChangeSnapshot Kind = "change_snapshot"
)

// IsCommand reports whether operations of this kind are "roamfs seal" or "roamfs unseal".
func (k Kind) IsCommand() bool {
	return k == KindSeal || k == KindUnseal || k == KindSnapshot || k == KindCopy
}

// IsMutation reports whether operations of this kind change content, attributes or names.
func (k Kind) IsMutation() bool {
	switch k {
	case KindWrite, KindAppend, KindTruncate, KindExtend, KindReplace, KindCreate, KindUnlink, KindRename, KindSetAttribute:
		return true
	}
	return false
}

// IsLock reports whether operations of this kind take a lock.
func (k Kind) IsLock() bool { return k == KindLock || k == KindLockShared }

// IsSave reports whether operations of this kind save the writes of their descriptor.
func (k Kind) IsSave() bool { return k == KindSync || k == KindClose }

// Object is what an operation acts on. Operations on different objects are independent.
type Object struct {
	// Path is relative to the root of the file system.
	Path  string `json:"path"`
	Class Class  `json:"class"`
	// HeldAt is the site that owns the object throughout, or "" if it migrates.
	HeldAt string `json:"held_at,omitempty"`
	// Tree is the path of the ClassTree that has this file at FileIndex, or "".
	Tree      string `json:"tree,omitempty"`
	FileIndex int    `json:"file_index,omitempty"`
}

// Operation is one call, or a few calls that form one step, with its arguments and its result.
type Operation struct {
	// ID is unique in a history and not 0. It is also the stamp of the blocks that the operation writes.
	ID ID `json:"id"`
	// Mount names the cache that the client uses: a FUSE mount or an instance of the Go client.
	Mount string `json:"mount"`
	Site  string `json:"site"`
	Object
	Kind Kind `json:"kind"`
	// Handle is the ID of the KindOpen operation of the descriptor, or 0 for a call by path.
	Handle ID `json:"handle,omitempty"`
	// IsFinal marks the operations that run after all faults and all mutations have ended.
	IsFinal bool `json:"final,omitempty"`
	// Method is how a read or a write transfers its bytes.
	Method Method `json:"method,omitempty"`
	// IsAppendOnly marks an append with a Method through a descriptor with O_WRONLY and O_APPEND.
	IsAppendOnly bool `json:"append_only,omitempty"`
	// MayUsePageCache marks a read whose Method uses the page cache, or one through a read-only
	// descriptor of a FUSE mount with cached reads.
	MayUsePageCache bool `json:"page_cache,omitempty"`

	Offset     int64 `json:"offset,omitempty"`
	Count      int64 `json:"count,omitempty"`
	Size       int64 `json:"size,omitempty"`
	Value      int64 `json:"value,omitempty"`
	Runs       Runs  `json:"runs,omitempty"`
	Position   int   `json:"position,omitempty"`
	Target     int   `json:"target,omitempty"`
	Candidates []int `json:"candidates,omitempty"`
	Found      []int `json:"found,omitempty"`
	// Slots are the values that are not 0. One that is in another client's slot is StampCorrupt.
	Slots       []ID `json:"slots,omitempty"`
	Predecessor ID   `json:"predecessor,omitempty"`
	// Files has the content of each file of a snapshot, by FileIndex.
	Files []Runs `json:"files,omitempty"`

	CallNs int64 `json:"call_ns"`
	// ReturnNs is 0 while the operation is pending.
	ReturnNs int64 `json:"return_ns,omitempty"`
	// LongestCall is the duration of the call that failed, or else of the slowest call.
	LongestCall time.Duration `json:"longest_call_ns,omitempty"`
	Errno       syscall.Errno `json:"errno,omitempty"`
	// Error is the text of the error with Errno.
	Error string `json:"error,omitempty"`
}

// ID is a client's number in the upper 32 bits, and its count of operations in the lower.
type ID uint64

// NewID returns the ID of a client's operation. Sequence numbers start at 1.
func NewID(client, sequence uint32) ID { return ID(client)<<32 | ID(sequence) }

// GetClient returns the number of the client that made the operation.
func (id ID) GetClient() uint32 { return uint32(id >> 32) }

func (id ID) String() string { return fmt.Sprintf("%d.%d", id.GetClient(), uint32(id)) }

// IsPending reports whether the operation never returned.
func (o *Operation) IsPending() bool { return o.ReturnNs == 0 }

// IsSuccessful reports whether the operation returned without an error.
func (o *Operation) IsSuccessful() bool { return !o.IsPending() && o.Errno == 0 }

// HasResult reports whether the operation succeeded, or failed with an error that describes the
// object's state and may be correct without any fault.
func (o *Operation) HasResult() bool {
	switch o.Errno {
	case 0:
		return !o.IsPending()
	case syscall.ENOENT:
		return o.Kind.IsCommand() || o.Kind == KindLookUp || o.Kind == KindUnlink || o.Kind == KindRename
	case syscall.EEXIST:
		return o.Kind == KindCreate || o.Kind == KindRename
	case syscall.EAGAIN:
		return o.Kind.IsLock() || o.IsRejectedWrite()
	case syscall.EROFS:
		return o.Kind.IsCommand() || o.Kind == KindChangeSnapshot || o.Tree != "" && (o.Kind == KindOpen || o.Kind == KindAppend)
	case syscall.EBUSY:
		return o.Kind.IsCommand()
	case syscall.EINVAL:
		return o.Kind == KindUnseal
	}
	return false
}

// IsRejectedWrite reports whether the operation is an io_uring or AIO write that failed with EAGAIN, and so
// had no effect. A mount cannot tell whether it has RWF_APPEND, which matters if the size changes meanwhile.
func (o *Operation) IsRejectedWrite() bool {
	return o.Errno == syscall.EAGAIN && (o.Method == MethodIOUring || o.Method == MethodAIO) && o.Kind.IsMutation()
}

// Precedes reports whether the operation returned before other was called.
func (o *Operation) Precedes(other *Operation) bool {
	return !o.IsPending() && o.ReturnNs < other.CallNs
}

func (o *Operation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "[%s, %s] %s %s %s", FormatTime(o.CallNs), FormatTime(o.ReturnNs), o.ID, o.Mount, o.Kind)
	if o.Method != MethodPlain {
		fmt.Fprintf(&text, " method=%s", o.Method)
	}
	if o.Slots != nil {
		fmt.Fprintf(&text, " slots=%v", o.Slots)
	}
	if o.Predecessor != 0 {
		fmt.Fprintf(&text, " predecessor=%s", o.Predecessor)
	}
	if o.Handle != 0 {
		fmt.Fprintf(&text, " handle=%s", o.Handle)
	}
	switch o.Kind {
	case KindRead:
		fmt.Fprintf(&text, " offset=%d count=%d runs=%.400s", o.Offset, o.Count, fmt.Sprint(o.Runs))
	case KindWrite, KindAppend, KindReplace:
		fmt.Fprintf(&text, " offset=%d count=%d", o.Offset, o.Count)
	case KindSize, KindTruncate, KindExtend:
		fmt.Fprintf(&text, " size=%d", o.Size)
	case KindLookUp, KindCreate, KindUnlink:
		fmt.Fprintf(&text, " position=%d", o.Position)
	case KindRename:
		fmt.Fprintf(&text, " position=%d target=%d", o.Position, o.Target)
	case KindReadSnapshot:
		for _, runs := range o.Files {
			fmt.Fprintf(&text, " size=%d last_run=%v", runs.CountBlocks(), runs[max(0, len(runs)-1):])
		}
	case KindSetAttribute, KindGetAttribute, KindChangeSnapshot:
		fmt.Fprintf(&text, " value=%d", o.Value)
	case KindList:
		fmt.Fprintf(&text, " candidates=%v found=%v", o.Candidates, o.Found)
	}
	if o.Errno != 0 {
		fmt.Fprintf(&text, " %s (%s)", unix.ErrnoName(o.Errno), o.Error)
	}
	return text.String()
}

// FormatTime returns a time of a merged history in UTC, for comparison with logs.
func FormatTime(unixNs int64) string {
	if unixNs == 0 {
		return "pending"
	}
	return time.Unix(0, unixNs).UTC().Format("15:04:05.000000")
}
