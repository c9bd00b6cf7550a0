// Package control connects commands such as "roamfs where" to the process that serves a mount.
//
// Invariants:
//   - The command's kernel resolves a path up to its start in the mount, such as the working directory. The command sends a
//     descriptor of that start, and the rest as text, which the mount process resolves from that very inode.
//   - A command finds the socket from /proc alone. No system call of a command needs a site, so a cut cannot block it.
//     One that finds no socket hands its own over through the mount (handover.go).
//   - Each side identifies the other with SO_PEERCRED. A command trusts only a socket of the user
//     who mounted; the mount process applies POSIX permissions to the command's user and groups, and the
//     options and nested mount points of the mount through which the command came (mountView).
//   - One connection carries the descriptors of the mount point and the start, one request as a JSON value, and then responses until one is final.
package control

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// fileSystemType is the type of a roamfs mount in /proc/self/mountinfo.
	fileSystemType = "fuse.roamfs"
)

// Method is the name of a control call, with the types of its parameters and its result.
type Method[Parameters, Result any] string

// request holds paths as bytes, because a JSON string cannot carry a name that is not UTF-8.
type request struct {
	// Version is the newest format that the command knows. A mount serves newer commands too.
	Version format.Version `json:"version"`
	Method  string         `json:"method"`
	// Path is relative to the mount point. Its first StartLength bytes are the kernel's name for the start, if that is not the mount point.
	Path        []byte          `json:"path"`
	StartLength int             `json:"start_length,omitempty"`
	Parameters  json.RawMessage `json:"parameters"`
	// AcceptsGuard states that the command knows response.GuardToken.
	AcceptsGuard bool `json:"accepts_guard,omitempty"`
}

// response has one field set, besides Errno. All but Progress and GuardToken are final.
type response struct {
	Progress *volume.Progress `json:"progress,omitempty"`
	// GuardToken asks for holdExitGuard.
	GuardToken string          `json:"guard_token,omitempty"`
	Result     json.RawMessage `json:"result,omitempty"`
	Error      string          `json:"error,omitempty"`
	// Errno accompanies an Error that wraps one.
	Errno syscall.Errno `json:"errno,omitempty"`
	// Redirect is the rest of a path that leaves the mount: absolute, or relative to the mount point.
	Redirect []byte `json:"redirect,omitempty"`
	// Exit, if not nil, takes precedence over Redirect, whose absolute path leads elsewhere if the start of the path is covered.
	Exit *pathExit `json:"exit,omitempty"`
}

// pathExit divides a path that leaves the mount. Walked has no symbolic link, and leads from the path's start to the other mount.
type pathExit struct {
	Walked []byte `json:"walked"`
	Rest   []byte `json:"rest"`
}

// getSocketPrefix returns the start of the abstract socket name of the mount with a device number.
// A random suffix follows, so that no other user can occupy the name in advance.
func getSocketPrefix(major, minor int) string {
	return fmt.Sprintf("@roamfs/%d:%d/", major, minor)
}

// getPeerCredentials returns the user and groups that the peer had when it connected or listened, and its process.
func getPeerCredentials(connection *net.UnixConn) (credentials *pb.Credentials, process procfs.Thread, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, 0, err
	}
	if controlErr := raw.Control(func(descriptor uintptr) { credentials, process, err = readPeerOptions(descriptor) }); controlErr != nil {
		return nil, 0, controlErr
	}
	return credentials, process, err
}

func readPeerOptions(descriptor uintptr) (*pb.Credentials, procfs.Thread, error) {
	peer, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return nil, 0, fmt.Errorf("getsockopt(SO_PEERCRED): %w", err)
	}
	const groupSize = 4
	groups, length := make([]uint32, permission.MaxGroupCount), uint32(permission.MaxGroupCount*groupSize)
	_, _, errno := syscall.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
		uintptr(unsafe.Pointer(&groups[0])), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 {
		return nil, 0, fmt.Errorf("getsockopt(SO_PEERGROUPS): %w", errno)
	}
	return permission.NewCaller(peer.Uid, peer.Gid, slices.Clone(groups[:length/groupSize])), procfs.Thread(peer.Pid), nil
}
