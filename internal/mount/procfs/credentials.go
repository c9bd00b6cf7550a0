package procfs

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// fileSystemIDIndex is the position of the ID for file access in the fields Uid and Gid of a Status.
const fileSystemIDIndex = 3

var readOwnUserMap = sync.OnceValue(func() string {
	content, _ := os.ReadFile("/proc/self/uid_map") // A kernel without user namespaces has no such file for any thread.
	return string(content)
})

// ReadCredentials returns those of thread, which waits for a request of uid and gid. If /proc does not show the thread, or
// the kernel has given the request other credentials than the thread's, the groups are unknown, and only user 0 has capabilities.
func (thread Thread) ReadCredentials(uid, gid uint32) *pb.Credentials {
	caller, status := permission.NewCaller(uid, gid, nil), thread.ReadStatus()
	capabilities, err := strconv.ParseUint(status.getField("CapEff"), 16, 64)
	if err != nil || !status.hasFileSystemID("Uid", uid) || !status.hasFileSystemID("Gid", gid) {
		caller.HasUnknownGroups = true
		return caller
	}
	caller.Groups, caller.Capabilities = status.ParseNumbers("Groups"), capabilities
	if capabilities == 0 {
		return caller
	}
	// Any user can get all capabilities in a new user namespace. An unreadable map maps nothing.
	if userMap, _ := thread.ReadFile("uid_map"); userMap != readOwnUserMap() {
		groupMap, _ := thread.ReadFile("gid_map")
		caller.UserNamespace = &pb.UserNamespace{Uids: parseIDMap(userMap), Gids: parseIDMap(groupMap)}
	}
	return caller
}

func (status Status) hasFileSystemID(field string, id uint32) bool {
	ids := status.ParseNumbers(field)
	return len(ids) > fileSystemIDIndex && ids[fileSystemIDIndex] == id
}

// parseIDMap returns the IDs of this process's namespace in the uid_map or gid_map of another one.
func parseIDMap(content string) (ranges []*pb.IDRange) {
	const columnCount = 3
	for line := range slices.Chunk(parseNumbers(content), columnCount) {
		if len(line) == columnCount {
			ranges = append(ranges, &pb.IDRange{First: line[1], Count: line[2]})
		}
	}
	return ranges
}

// AreHardLinksProtected returns the machine's setting fs.protected_hardlinks.
func AreHardLinksProtected() bool { return isProtectionEnabled("protected_hardlinks") }

// AreSymlinksProtected returns the machine's setting fs.protected_symlinks.
func AreSymlinksProtected() bool { return isProtectionEnabled("protected_symlinks") }

// isProtectionEnabled reports true if the setting cannot be read.
func isProtectionEnabled(setting string) bool {
	content, _ := os.ReadFile("/proc/sys/fs/" + setting)
	return strings.TrimSpace(string(content)) != "0"
}
