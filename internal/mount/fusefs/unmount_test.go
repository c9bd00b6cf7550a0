package fusefs

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSeekToTheEndFollowsARemoteChangeAfterALazyUnmount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("cloning a mount needs root")
	}
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "a")
	file := mount.openFile("file", os.O_RDONLY)
	checkError(t, unix.Unmount(mount.root, unix.MNT_DETACH))
	mount.expectSeekToFollowChanges(file)
}

func TestSeekToTheEndWorksOnAFileThatWasOpenedAfterALazyUnmount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("umount(2) needs root")
	}
	mount := startMount(t, directReadsVariable+"=1", untraceableVariable+"=1")
	mount.addFile("file", "a")
	user := exec.Command("sleep", "600")
	user.Dir = mount.root
	checkError(t, user.Start())
	defer func() { _, _ = user.Process.Kill(), user.Wait() }()
	checkError(t, unix.Unmount(mount.root, unix.MNT_DETACH))
	file, err := os.Open(fmt.Sprintf("/proc/%d/cwd/file", user.Process.Pid))
	checkError(t, err)
	mount.expectSeekToFollowChanges(file)
	checkError(t, file.Close())
}

func (mount *testMount) expectSeekToFollowChanges(file *os.File) {
	for _, content := range []string{"abc", "ab"} {
		mount.writeRemotely("file", content)
		if size, err := file.Seek(0, io.SeekEnd); err != nil || size != int64(len(content)) {
			mount.t.Errorf("SEEK_END returned %d (error %v), expected %d", size, err, len(content))
		}
	}
}
