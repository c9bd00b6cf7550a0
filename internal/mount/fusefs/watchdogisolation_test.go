package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// createCgroup returns the directory of a new cgroup, whose parent is new too and below the test's own.
func createCgroup(t *testing.T) string {
	hierarchies, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup2"))
	memberships, readErr := os.ReadFile("/proc/self/cgroup")
	checkError(t, errors.Join(err, readErr))
	if len(hierarchies) == 0 {
		t.Skip("no cgroup2 file system is mounted")
	}
	_, ownPath, _ := strings.Cut(string(memberships), "0::")
	parent := filepath.Join(hierarchies[0].Mountpoint, strings.TrimSpace(ownPath), fmt.Sprint("roamfs-test-", os.Getpid()))
	err = os.Mkdir(parent, 0o755)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) {
		t.Skipf("cannot create a cgroup: %v", err)
	}
	checkError(t, errors.Join(err, os.Mkdir(filepath.Join(parent, "mount"), 0o755)))
	t.Cleanup(func() {
		waitUntil(t, "the cgroups are removed", func() bool {
			_, _ = unix.Rmdir(filepath.Join(parent, "mount")), unix.Rmdir(filepath.Join(parent, "roamfs-watchdog")) // The parent's removal shows the result.
			return unix.Rmdir(parent) == nil
		})
	})
	return filepath.Join(parent, "mount")
}

func TestWatchdogOutlastsTheCgroupOfItsMount(t *testing.T) {
	for _, control := range []string{"cgroup.freeze", "cgroup.kill"} {
		t.Run(control, func(t *testing.T) {
			cgroup := createCgroup(t)
			mount := startMount(t, directReadsVariable+"=1", cgroupVariable+"="+cgroup)
			t.Cleanup(func() { _ = fusedev.DetachMountPoint(mount.root) }) // A daemon that is not killed unmounts by itself.
			file, mapping := mount.mapWithLastPage(t)
			mount.isKilled = control == "cgroup.kill"
			checkError(t, os.WriteFile(filepath.Join(cgroup, control), []byte("1"), 0))
			defer func() { checkError(t, os.WriteFile(filepath.Join(cgroup, "cgroup.freeze"), []byte("0"), 0)) }()
			waitUntil(t, "the last page is dropped and the size is the marker", func() bool { return !isResident(t, mapping) && hasMarker(t, file) })
		})
	}
}

func TestWatchdogIsExemptFromTheOOMKiller(t *testing.T) {
	var sets [2]unix.CapUserData
	checkError(t, unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
	if sets[0].Effective&(1<<unix.CAP_SYS_RESOURCE) == 0 {
		t.Skip("lowering oom_score_adj needs CAP_SYS_RESOURCE")
	}
	adjustment, err := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", startMount(t).findWatchdog()))
	expectBytes(t, "oom_score_adj", bytes.TrimSpace(adjustment), err, "-1000")
}

func TestWatchdogCancelsTheReplyToASeekAndRaisesTheSize(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	mount.addFile("file", "old")
	file, seeker := mount.openFile("file", os.O_RDONLY), mount.openFile("file", os.O_WRONLY)
	_, err := seeker.WriteString("older") // The kernel then has no valid size.
	checkError(t, err)
	mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpGetattr, IsHeld: true})
	var seekers sync.WaitGroup
	seekers.Go(func() {
		if end, err := unix.Seek(int(seeker.Fd()), 0, unix.SEEK_END); err != nil || end != int64(len("older")) {
			t.Errorf("SEEK_END returned %d and error %v, expected %d", end, err, len("older"))
		}
	})
	mount.callDaemon("WaitUntilDelayed", false)
	if hasMarker(t, file) {
		t.Error("the kernel has the marker before the pause")
	}
	func() {
		defer seekers.Wait()
		defer mount.callDaemon("ReleaseReply", false)
		defer mount.pauseDaemon(t)()
		waitUntil(t, "the size is the marker", func() bool { return hasMarker(t, file) })
	}()
}
