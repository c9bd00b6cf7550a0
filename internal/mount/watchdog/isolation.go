package watchdog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// The kernel serves old pages once the mount process and the watchdog have both stopped. So the watchdog avoids what stops
// several processes at once: the freezing or killing of a cgroup, which includes the cgroups below it, and the OOM killer.

// cgroupName is that of the cgroup which the watchdogs share whose mount processes are in its siblings. The limits of its parent still apply.
const cgroupName = "roamfs-watchdog"

// findCgroup returns the directory of the watchdog's cgroup. It returns "" without cgroup version 2, and if this process is
// in the topmost cgroup that it sees, which has no sibling.
func findCgroup() (string, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	_, ownPath, _ := strings.Cut("\n"+string(memberships), "\n0::")
	ownPath, _, _ = strings.Cut(ownPath, "\n")
	hierarchies, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup2"))
	for _, hierarchy := range hierarchies {
		relativePath, isBelow := strings.CutPrefix(ownPath, strings.TrimSuffix(hierarchy.Root, "/")+"/")
		if isBelow && filepath.IsLocal(relativePath) {
			return filepath.Join(hierarchy.Mountpoint, filepath.Dir(relativePath), cgroupName), nil
		}
	}
	return "", err
}

// isolateProcess only logs a failure, since a mount without the rights works as long as one of its processes runs.
func (supervisor *Supervisor) isolateProcess(process int) {
	if err := os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", process), []byte("-1000"), 0); err != nil {
		supervisor.logger.Warn("cannot exempt the watchdog from the OOM killer, which needs CAP_SYS_RESOURCE", "error", err)
	}
	if err := moveToCgroup(process); err != nil {
		supervisor.logger.Warn("cannot give the watchdog its own cgroup; mappings serve old pages if that of the mount is frozen or killed", "error", err)
	}
}

func moveToCgroup(process int) error {
	directory, err := findCgroup()
	if directory == "" {
		return err
	}
	if err := os.Mkdir(directory, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(strconv.Itoa(process)), 0)
}
