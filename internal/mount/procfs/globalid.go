package procfs

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"sync"
)

// readNamespaceID returns what differs between any two PID namespaces that exist at once, on any machines.
var readNamespaceID = sync.OnceValue(func() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return string(bootID) + namespace
})

// ReadGlobalID returns thread in the low 32 bits, and in the others a hash that tells it from the threads that have that ID at
// another time or on another machine. It returns 0 for thread 0.
func (thread Thread) ReadGlobalID() uint64 {
	if thread == 0 {
		return 0
	}
	startTime, _ := thread.ReadStartTime() // A thread that has ended makes no further call.
	return uint64(crc32.ChecksumIEEE(binary.BigEndian.AppendUint64([]byte(readNamespaceID()), startTime)))<<32 | uint64(thread)
}
