package fusefs

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// Git takes refs, reflogs and work trees that it cannot read for absent, and prunes what only they refer to. The process that prunes
// has read them itself, or through a child. So a refusal of either makes the pruning fail too, in each repository that the process had
// opened by then, and also after the heal (journal/bug-742-git-gc-in-cut.md).

// maxPrunedDepth is the largest number of directories in a path that the patterns match.
const maxPrunedDepth = 4

const objectPaths = `([0-9a-f]{2}/){1,2}[0-9a-f]{38,64}|pack/[^./]+\.(pack|idx|rev|bitmap|promisor|mtimes)`

// The patterns match the paths, relative to a repository, that pruning removes and that it replaces. A commit does neither.
var (
	prunedByRemoval = regexp.MustCompile(`^((lfs/)?objects/(` + objectPaths + `)|worktrees/[^/]+/(BISECT_[A-Z_]+|HEAD|index|gitdir|commondir))$`)
	prunedByRename  = regexp.MustCompile(`^(worktrees/[^/]+/)?logs/HEAD$`)
	// prunedObject is relative to a directory of objects, which can be outside its repository and have any name.
	prunedObject = regexp.MustCompile(`^(` + objectPaths + `)$`)
)

var errReferencesUnknown = fmt.Errorf("a request was refused since the process has opened this Git repository: %w", syscall.EHOSTUNREACH)

// processID is unique although PIDs are reused. The zero value stands for all processes that /proc does not show.
type processID struct {
	pid       uint32
	startTime uint64
}

func getProcessID(pid uint32) processID {
	if startTime, err := procfs.Thread(pid).ReadStartTime(); err == nil {
		return processID{pid, startTime}
	}
	return processID{}
}

// getCallerID returns the process of thread.
func getCallerID(thread uint32) processID {
	process, _ := GetProcess(thread)
	return getProcessID(process)
}

func (process processID) hasEnded() bool {
	return procfs.Thread(process.pid).HasEnded(process.startTime)
}

// repositoryUsers knows the processes that have opened a Git repository.
type repositoryUsers struct {
	mutex sync.Mutex
	// isRefused tells whether a refusal has followed the open, by process and by the fragment of the repository's directory.
	isRefused map[processID]map[uint64]bool
	// liveCount is the length of isRefused after the latest removal of ended processes.
	liveCount int
	// hasPartialRefs has the Git processes that were refused in a listing of refs, or as in isTakenForAbsence.
	hasPartialRefs map[processID]bool
	// hasRefusals saves reads of /proc until the mount's first refusal.
	hasRefusals atomic.Bool
}

// isRepositoryFile reports whether each Git process begins by opening name. A directory without it is no repository.
func isRepositoryFile(name string) bool { return name == "HEAD" || name == "config" }

// recordRepositoryOpen takes each OPEN.
func (fs *fileSystem) recordRepositoryOpen(request request) {
	for _, name := range fs.cache.ListDentries(request.NodeId) {
		if isRepositoryFile(name.Name) {
			fs.repositories.addUser(getCallerID(request.Pid), fs.cache.GetFragmentID(name.DirectoryNodeID))
		}
	}
}

func (users *repositoryUsers) addUser(process processID, repository uint64) {
	users.mutex.Lock()
	defer users.mutex.Unlock()
	if users.isRefused[process] == nil {
		if len(users.isRefused) > 2*users.liveCount {
			maps.DeleteFunc(users.isRefused, func(user processID, _ map[uint64]bool) bool { return user.hasEnded() })
			users.liveCount = len(users.isRefused)
		}
		users.isRefused[process] = map[uint64]bool{}
	}
	if !users.isRefused[process][repository] {
		users.isRefused[process][repository] = false
	}
}

// recordRefusal must precede the reply to a request of thread that is refused.
func (users *repositoryUsers) recordRefusal(thread uint32) {
	users.hasRefusals.Store(true)
	process, parent := GetProcess(thread)
	refused := []processID{getProcessID(process)}
	if parentID := getProcessID(parent); parentID.pid != 0 {
		refused = append(refused, parentID)
	}
	users.mutex.Lock()
	defer users.mutex.Unlock()
	if len(users.isRefused[refused[0]]) == 0 { // It has read no ref yet, so its parent relies on none.
		return
	}
	for _, user := range refused {
		for repository := range users.isRefused[user] {
			users.isRefused[user][repository] = true
		}
	}
}

// checkRepositoryRemoval takes the UNLINK of name. The removal of a whole repository begins with HEAD, since listings are sorted.
func (fs *fileSystem) checkRepositoryRemoval(request request, name kernelcache.Name) error {
	if err := fs.checkPruning(request, fs.findRepository(name, prunedByRemoval)); err != nil {
		return err
	}
	if fs.isRemovalAfterRefusal(request, name) {
		return errReferencesUnknown
	}
	if isRepositoryFile(name.Name) {
		fs.repositories.useRefusals(request.Pid, func(isRefused map[uint64]bool) { delete(isRefused, fs.cache.GetFragmentID(name.DirectoryNodeID)) })
	}
	return nil
}

// isRemovalAfterRefusal covers the objects whose path names no repository.
func (fs *fileSystem) isRemovalAfterRefusal(request request, name kernelcache.Name) (hasRefusal bool) {
	if !fs.repositories.hasRefusals.Load() {
		return false
	}
	if command := readGitCommand(request.Pid); (command == "prune" || command == "repack") && fs.findRepository(name, prunedObject) != 0 {
		fs.repositories.useRefusals(request.Pid, func(isRefused map[uint64]bool) {
			hasRefusal = slices.Contains(slices.Collect(maps.Values(isRefused)), true)
		})
	}
	return hasRefusal
}

// checkRepositoryRename takes the rename to target. One to gc.pid begins a "git gc", which reads everything again. That ends the
// refusal of a process that stands for many, such as smbd.
func (fs *fileSystem) checkRepositoryRename(request request, target kernelcache.Name) error {
	if target.Name == "gc.pid" {
		fs.clearRepositoryRefusal(request, target.DirectoryNodeID)
	}
	return fs.checkPruning(request, fs.findRepository(target, prunedByRename))
}

// checkRepositoryCreate takes the CREATE of name. "git prune" would drop the boundaries of unreachable branches from "shallow".
// "git fetch" replaces that file too, and ignores a failed rename, but not a failed lock.
func (fs *fileSystem) checkRepositoryCreate(request request, name string) error {
	if name != "shallow.lock" {
		return nil
	}
	if readGitCommand(request.Pid) != "prune" && fs.cache.GetDentryNodeID(request.getKernelName("gc.pid")) == 0 {
		return nil
	}
	return fs.checkPruning(request, request.id)
}

func (fs *fileSystem) clearRepositoryRefusal(request request, nodeID uint64) {
	fs.repositories.useRefusals(request.Pid, func(isRefused map[uint64]bool) {
		if repository := fs.cache.GetFragmentID(nodeID); isRefused[repository] {
			isRefused[repository] = false
		}
	})
}

// useRefusals calls use with the element of isRefused for the process of thread, which may be nil.
func (users *repositoryUsers) useRefusals(thread uint32, use func(isRefused map[uint64]bool)) {
	user := getCallerID(thread)
	users.mutex.Lock()
	defer users.mutex.Unlock()
	use(users.isRefused[user])
}

// checkPruning fails if the caller has a refusal for repository, which may be 0.
func (fs *fileSystem) checkPruning(request request, repository uint64) (err error) {
	if repository != 0 {
		fs.repositories.useRefusals(request.Pid, func(isRefused map[uint64]bool) {
			if isRefused[repository] {
				err = errReferencesUnknown
			}
		})
	}
	return err
}

// findRepository returns the highest directory from which the path of name matches pattern, or 0.
func (fs *fileSystem) findRepository(name kernelcache.Name, pattern *regexp.Regexp) (repository uint64) {
	path := name.Name
	for range maxPrunedDepth + 1 {
		if pattern.MatchString(path) {
			repository = fs.cache.GetFragmentID(name.DirectoryNodeID)
		}
		parents := fs.cache.ListDentries(name.DirectoryNodeID)
		if len(parents) == 0 {
			break
		}
		name = parents[len(parents)-1]
		path = name.Name + "/" + path
	}
	return repository
}
