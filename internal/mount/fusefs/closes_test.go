package fusefs

import (
	"fmt"
	"os"
	"testing"
	"time"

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
	// The kernel has at most 256 asynchronous requests in flight.
	for name, otherCount := range map[string]int{"read-ahead of the handle": 0, "backlog of other files": 300} {
		t.Run(name, func(t *testing.T) {
			mount := startMount(t)
			var files []*os.File
			for index := range otherCount + 1 {
				mount.addFile(fmt.Sprint(index), "1")
				files = append(files, mount.openFile(fmt.Sprint(index), os.O_RDONLY))
			}
			_ = unix.Flock(int(files[0].Fd()), unix.LOCK_SH|unix.LOCK_NB) // The backend grants no lock.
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

func TestWaitForClosesIgnoresTheReadsOfAnOpenHandle(t *testing.T) {
	mount := startMount(t)
	mount.addFile("file", "1")
	file := mount.openFile("file", os.O_RDONLY)
	_ = unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	const delay = 2 * time.Second
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpRead, Duration: delay}, func() { _ = unix.Fadvise(int(file.Fd()), 0, 1, unix.FADV_WILLNEED) }, func() {
		start := time.Now()
		if mount.callDaemon("WaitForCloses", "file"); time.Since(start) > delay/2 {
			t.Errorf("the wait took %v, expected none for the READ", time.Since(start))
		}
	})
	_, err := readWithSendfile(file, 1, 0) // The daemon would otherwise stop during that READ.
	checkError(t, err)
}
