package fusefs

import (
	"os"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

func TestSizeIsLoweredWhileTheRootIsLocked(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.callDaemon("ProbeKernel", true)
	mount.addFile("file", "old content")
	file := mount.openFile("file", os.O_RDONLY)
	mount.writeRemotely("file", "new")
	isCreated := make(chan struct{})
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpCreate, Duration: 3 * memoryLeaseDuration}, func() {
		defer close(isCreated)
		if err := os.WriteFile(mount.getPath("created"), nil, 0o666); err != nil {
			t.Error(err)
		}
	}, func() {
		data, err := readWithSendfile(file, 100, 0)
		expectBytes(t, "sendfile", data, err, "new")
		select {
		case <-isCreated:
			t.Error("sendfile waited for the lock of the root")
		default:
		}
	})
}
