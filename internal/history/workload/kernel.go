package workload

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// CanBypassPageCache reports whether the kernel is Linux 6.6 or later, on which a mount keeps
// read(2) out of the page cache by default.
func CanBypassPageCache() (bool, error) {
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return false, fmt.Errorf("uname: %w", err)
	}
	var major, minor int
	release := unix.ByteSliceToString(system.Release[:])
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err != nil {
		return false, fmt.Errorf("kernel release %q: %w", release, err)
	}
	return slices.Compare([]int{major, minor}, []int{6, 6}) >= 0, nil
}
