package fusefs

import (
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSeekToTheEndFollowsARemoteChangeAfterALazyUnmount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("cloning a mount needs root")
	}
	t.Parallel()
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_RDONLY)
	checkError(t, unix.Unmount(mount.root, unix.MNT_DETACH))
	for _, content := range []string{"abc", "ab"} {
		mount.writeRemotely("file", content)
		if size, err := file.Seek(0, io.SeekEnd); err != nil || size != int64(len(content)) {
			t.Errorf("SEEK_END returned %d (error %v), expected %d", size, err, len(content))
		}
	}
}
