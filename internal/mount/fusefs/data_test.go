package fusefs

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSynchronousWriteCallIsSaved(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "")
	file := mount.openFile("file", os.O_WRONLY)
	for flags, expected := range map[int]int64{0: 0, unix.RWF_DSYNC: 1, unix.RWF_SYNC: 1} {
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{{1}}, 0, flags)
		checkError(t, err)
		if count := mount.takeCounts().Syncs; count != expected {
			t.Errorf("pwritev2 with flags %#x synced %d times, expected %d", flags, count, expected)
		}
	}
}

func TestWriteToSynchronousDescriptorIsSaved(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "")
	for _, flag := range []int{unix.O_SYNC, unix.O_DSYNC, unix.O_DSYNC | unix.O_APPEND} {
		_, err := mount.openFile("file", os.O_WRONLY|flag).Write([]byte{1})
		checkError(t, err)
		if count := mount.takeCounts().Syncs; count != 1 {
			t.Errorf("a write with open flags %#x synced %d times, expected 1", flag, count)
		}
	}
}
