package cli

import (
	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// Reads bypass the page cache, so the block cache of a mount grows with the memory of its machine.
const (
	blockCacheMemoryDivisor   = 32
	maxDefaultBlockCacheBytes = 4 << 30
)

// getMemoryBytes returns the lower of the machine's memory and the limit of the process's cgroup, or
// 0 if the former is unknown.
func getMemoryBytes() uint64 {
	memoryBytes, _ := memlimit.FromSystem()
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		return min(memoryBytes, limitBytes)
	}
	return memoryBytes
}

// chooseBlockCacheBytes returns flagMiB in bytes or, if that is 0, the default for memoryBytes.
func chooseBlockCacheBytes(flagMiB uint32, memoryBytes uint64) int {
	if flagMiB != 0 {
		return int(flagMiB) << 20
	}
	return int(min(max(memoryBytes/blockCacheMemoryDivisor, volume.DefaultBlockCacheBytes), maxDefaultBlockCacheBytes))
}
