package history

import "syscall"

// Method is the system call, or the mapping, with which an operation transfers bytes.
type Method string

// The methods. MethodPlain is pread, pwrite, write with O_APPEND, and the calls of the Go client.
const (
	MethodPlain          Method = ""
	MethodSharedMapping  Method = "mmap"
	MethodPrivateMapping Method = "mmap_private"
	MethodSendfile       Method = "sendfile"
	MethodSplice         Method = "splice"
	MethodCopyFileRange  Method = "copy_file_range"
	MethodAIO            Method = "aio"
	MethodIOUring        Method = "io_uring"
	// MethodVectored is pwritev2, which appends with RWF_APPEND.
	MethodVectored Method = "pwritev2"
)

// ErrnoBusError is the Errno of an access to a mapping that raised SIGBUS.
const ErrnoBusError = syscall.EFAULT

// IsMapping reports whether the method accesses memory instead of making a system call.
func (m Method) IsMapping() bool { return m == MethodSharedMapping || m == MethodPrivateMapping }

// UsesPageCache reports whether the method reads through the page cache on every descriptor.
func (m Method) UsesPageCache() bool {
	return m.IsMapping() || m == MethodSendfile || m == MethodSplice || m == MethodCopyFileRange
}
