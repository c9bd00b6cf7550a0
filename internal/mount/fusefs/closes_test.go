package fusefs

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

func (daemon *Daemon) WaitForCloses(name string, _ *bool) error {
	daemon.backend.mutex.Lock()
	file := daemon.backend.names[name]
	daemon.backend.mutex.Unlock()
	daemon.fs.waitForCloses(file)
	return nil
}

func TestWaitForClosesCoversAWithheldRelease(t *testing.T) {
	t.Parallel()
	// The kernel has at most 256 asynchronous requests in flight.
	for name, otherCount := range map[string]int{"read-ahead of the handle": 0, "backlog of other files": 256} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mount := startMount(t)
			var files []*os.File
			for index := range otherCount + 1 {
				mount.addFile(fmt.Sprint(index), "1")
				files = append(files, mount.openFile(fmt.Sprint(index), os.O_RDONLY))
			}
			mount.takeCounts()
			mount.callDaemon("SetCutOff", true) // Each READ now waits for its refusal.
			for _, file := range files[min(otherCount, 1):] {
				checkError(t, unix.Fadvise(int(file.Fd()), 0, 1, unix.FADV_WILLNEED))
			}
			checkError(t, files[0].Close())
			mount.callDaemon("WaitForCloses", "0")
			if count := mount.takeCounts().Requests[fusedev.OpRelease]; count != 1 {
				t.Errorf("the mount has had %d RELEASE requests, expected 1", count)
			}
		})
	}
}
