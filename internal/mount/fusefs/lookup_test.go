package fusefs

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestUnknownSystemCallMayBeARename(t *testing.T) {
	const arguments = " 0x1 0x2 0x3 0x4 0x5 0x6 0x7ffd0 "
	for call, expected := range map[string]bool{
		"": true, "running\n": true, "-1 0x7ffd0 0x4010\n": true,
		fmt.Sprint(unix.SYS_RENAMEAT2, arguments, "0x4010\n"): true,
		fmt.Sprint(unix.SYS_OPENAT, arguments, "0x0\n"):       true,
		fmt.Sprint(unix.SYS_OPENAT, arguments, "0x4010\n"):    false,
	} {
		if actual := mayBeRenameCall(call); actual != expected {
			t.Errorf("mayBeRenameCall(%q) = %t, expected %t", call, actual, expected)
		}
	}
}

// A stat checks permissions on the directories of its path.
func TestGetattrOfADirectoryIsNeverTakenForStat(t *testing.T) {
	mount, header := startMount(t), new(fuse.InHeader)
	threads := make(chan int, 1)
	mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, IsHeld: true}, func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threads <- unix.Gettid()
		_ = unix.Statx(unix.AT_FDCWD, mount.getPath("missing"), 0, 0, new(unix.Statx_t))
	}, func() {
		header.Pid = uint32(<-threads)
		for id, expected := range map[uint64]bool{fragment.RootID: false, fragment.NewID(1, 0, 1, false): true} {
			if actual := (request{Request: &fusedev.Request{InHeader: header}, id: id}).isStat(); actual != expected {
				t.Errorf("isStat of %s is %t, expected %t", fragment.Format(id), actual, expected)
			}
		}
	})
}
