// Package fusedev is the connection to the Linux FUSE device: mounting, the request loop and
// notifications. Message layouts come from go-fuse. Its server is not used, because it is several
// times slower for small requests, cannot send EXPIRE_ONLY, and does not tell
// when a reply was written (journal/fuse-request-loop.md).
//
// Invariants:
//   - A handler may block. However many do, another goroutine reads the device.
//   - Receiving a request and writing its reply take no contended lock and allocate nothing, except in writebacks.go.
//   - Interrupts affect only requests that their handler has detached, or watches with OnInterrupt.
package fusedev

// The values of fuse.InHeader.Opcode that have a handler, from <linux/fuse.h>.
const (
	OpLookup        = 1
	OpForget        = 2
	OpGetattr       = 3
	OpSetattr       = 4
	OpReadlink      = 5
	OpSymlink       = 6
	OpMknod         = 8
	OpMkdir         = 9
	OpUnlink        = 10
	OpRmdir         = 11
	OpRename        = 12
	OpLink          = 13
	OpOpen          = 14
	OpRead          = 15
	OpWrite         = 16
	OpStatfs        = 17
	OpRelease       = 18
	OpFsync         = 20
	OpSetxattr      = 21
	OpGetxattr      = 22
	OpListxattr     = 23
	OpRemovexattr   = 24
	OpFlush         = 25
	opInit          = 26
	OpOpendir       = 27
	OpReaddir       = 28
	OpReleasedir    = 29
	OpFsyncdir      = 30
	OpGetlk         = 31
	OpSetlk         = 32
	OpSetlkw        = 33
	OpCreate        = 35
	opInterrupt     = 36
	OpIoctl         = 39
	OpBatchForget   = 42
	OpFallocate     = 43
	OpReaddirplus   = 44
	OpRename2       = 45
	OpLseek         = 46
	OpCopyFileRange = 47
	OpTmpfile       = 51

	// OpcodeCount is higher than each of these.
	OpcodeCount = 52
)
