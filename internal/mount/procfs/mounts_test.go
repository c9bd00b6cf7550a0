package procfs

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

func TestPathsThroughOwnFileSystemAreDetected(t *testing.T) {
	const ownMinor, otherMinor = 50, 51
	mounts := []*mountinfo.Info{{Minor: ownMinor, Root: "/shots", Mountpoint: "/shots"}, {Minor: otherMinor, Root: "/", Mountpoint: "/mnt"}}
	for _, test := range []struct {
		mountPoint string
		rootMinor  uint32
		expected   bool
	}{
		{"/mnt/studio", otherMinor, false}, {"/shots-all", otherMinor, false}, {"/", ownMinor, false},
		{"/shots/all", otherMinor, true}, {"/studio", ownMinor, true},
	} {
		mount := &mountinfo.Info{Minor: ownMinor, Root: "/", Mountpoint: test.mountPoint}
		actual := isBelowOwnDevice(mount, append(mounts, mount), unix.Statx_t{Dev_minor: test.rootMinor})
		if actual != test.expected {
			t.Errorf("isBelowOwnDevice returned %t for %+v", actual, test)
		}
	}
}
