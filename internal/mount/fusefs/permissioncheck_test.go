package fusefs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

const checkingUser = 61001

// PermissionChange is another mount's change after the end of the lease. Without Name, it sets the directoryMask.
type PermissionChange struct {
	Name          string
	ACL           permission.ACL
	DirectoryMask uint32
}

func (daemon *Daemon) ChangePermissions(change PermissionChange, _ *bool) error {
	backend := daemon.backend
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if change.Name == "" {
		backend.directoryMask = change.DirectoryMask
	} else {
		backend.files[backend.names[change.Name]].acl = change.ACL
	}
	return nil
}

// InvalidateInode makes the kernel ignore the replies in progress, as another reply or a recall does. nodeID 0 is the root.
func (daemon *Daemon) InvalidateInode(nodeID uint64, _ *bool) error {
	return daemon.InvalidateAttributes(cmp.Or(nodeID, daemon.GetRootNodeID()))
}

// WithholdLease gives the file id no further lease.
func (daemon *Daemon) WithholdLease(id uint64, _ *bool) error {
	daemon.backend.mutex.Lock()
	defer daemon.backend.mutex.Unlock()
	daemon.backend.recalled = id
	return nil
}

// encodeUserACL returns an ACL of mode 0666 that gives checkingUser the permissions userBits.
func encodeUserACL(userBits uint16) permission.ACL {
	encoded := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range [][2]uint16{{0x01, 6}, {0x02, userBits}, {0x04, 6}, {0x10, 6}, {0x20, 6}} {
		encoded = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(encoded, entry[0]), entry[1])
		encoded = binary.LittleEndian.AppendUint32(encoded, checkingUser)
	}
	return permission.ACL(encoded)
}

// checkAccessDuring expects checkingUser's read access to file to be isGranted, when interfere runs before its GETATTR is served.
func (mount *testMount) checkAccessDuring(file *os.File, nodeID uint64, isGranted bool, interfere func()) {
	mount.t.Helper()
	mount.callDaemon("InvalidateInode", nodeID)
	mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpGetattr, IsBeforeHandler: true, IsHeld: true})
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		result <- errors.Join(unix.Setfsuid(checkingUser), unix.Faccessat2(int(file.Fd()), "", unix.R_OK, unix.AT_EACCESS|unix.AT_EMPTY_PATH))
	}()
	mount.callDaemon("WaitUntilDelayed", false)
	interfere()
	mount.callDaemon("ReleaseReply", false)
	if err := <-result; isGranted && err != nil || !isGranted && !errors.Is(err, unix.EACCES) {
		mount.t.Errorf("access(2) returned %v, expected the access to be granted: %t", err, isGranted)
	}
}

func startMountForOtherUser(t *testing.T) *testMount {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	return startMount(t)
}

func TestCheckDoesNotUseAnACLThatWasCachedDuringItsRequest(t *testing.T) {
	mount := startMountForOtherUser(t)
	mount.addFile("file", "")
	mount.callDaemon("ChangePermissions", PermissionChange{Name: "file", ACL: encodeUserACL(0)})
	file := mount.openFile("file", unix.O_PATH)
	var status unix.Stat_t
	checkError(t, unix.Fstat(int(file.Fd()), &status))
	for round := range 200 {
		userBits := uint16(unix.R_OK * (1 - round%2))
		mount.checkAccessDuring(file, status.Ino, userBits != 0, func() {
			_, err := unix.Getxattr(mount.getPath("file"), permission.AccessACLXattr, nil)
			checkError(t, err)
			mount.callDaemon("ChangePermissions", PermissionChange{Name: "file", ACL: encodeUserACL(userBits)})
		})
	}
}

func TestKernelKeepsNoACLThatACheckGotWithoutALease(t *testing.T) {
	mount := startMountForOtherUser(t)
	mount.addFile("file", "")
	mount.callDaemon("ChangePermissions", PermissionChange{Name: "file", ACL: encodeUserACL(0)})
	file := mount.openFile("file", unix.O_RDONLY)
	var status unix.Stat_t
	checkError(t, unix.Fstat(int(file.Fd()), &status))
	mount.callDaemon("WithholdLease", status.Ino)
	mount.checkAccessDuring(file, status.Ino, false, func() {})
	mount.callDaemon("ChangePermissions", PermissionChange{Name: "file"})
	if length, err := unix.Fgetxattr(int(file.Fd()), permission.AccessACLXattr, nil); !errors.Is(err, unix.ENODATA) {
		t.Errorf("the removed ACL has %d bytes (error %v), expected ENODATA", length, err)
	}
}

func TestCheckUsesANewModeAlthoughTheKernelIgnoresItsReply(t *testing.T) {
	mount := startMountForOtherUser(t)
	root := mount.openFile(".", unix.O_PATH)
	for _, mask := range []uint32{0o077, 0} {
		_, err := root.Stat()
		checkError(t, err)
		time.Sleep(100 * time.Millisecond) // No recent reply suggests that the kernel will ignore the next.
		mount.checkAccessDuring(root, 0, mask == 0, func() {
			mount.callDaemon("ChangePermissions", PermissionChange{DirectoryMask: mask})
			mount.callDaemon("InvalidateInode", uint64(0))
		})
	}
}

// RemoveWithMode is another mount's chmod and unlink of the file with the name "file".
func (daemon *Daemon) RemoveWithMode(mode uint32, _ *bool) error {
	backend := daemon.backend
	backend.mutex.Lock()
	backend.files[backend.names["file"]].mode = mode
	backend.mutex.Unlock()
	return daemon.RemoveName("file", nil)
}

func TestCheckUsesANewModeAlthoughTheRefreshFails(t *testing.T) {
	mount := startMountForOtherUser(t)
	mount.addFile("file", "")
	file := mount.openFile("file", unix.O_PATH)
	var status unix.Stat_t
	checkError(t, unix.Fstat(int(file.Fd()), &status))
	mount.callDaemon("RemoveWithMode", uint32(0o600))
	for range 3 {
		mount.checkAccessDuring(file, status.Ino, false, func() { mount.callDaemon("InvalidateInode", status.Ino) })
	}
}

func TestKernelKeepsTheACLOfTheRoot(t *testing.T) {
	const walkCount = 1000
	mount := startMountForOtherUser(t)
	root := int(mount.openFile(".", unix.O_PATH).Fd())
	mount.addFile("file", "")
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		err := unix.Setfsuid(checkingUser)
		for range walkCount {
			err = cmp.Or(err, unix.Fstatat(root, "file", new(unix.Stat_t), 0))
		}
		result <- err
	}()
	checkError(t, <-result)
	if count := mount.takeCounts().Requests[fusedev.OpGetxattr]; count > walkCount/10 {
		t.Errorf("%d path walks of another user have sent %d GETXATTR requests, expected one for each timeout of the root's attributes", walkCount, count)
	}
}
