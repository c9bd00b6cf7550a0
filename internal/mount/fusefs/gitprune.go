package fusefs

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// Git takes refs, reflogs and work trees that it cannot read for absent, and prunes what only they refer to. The process that prunes
// has read them itself, or through a child. So a refusal of either makes the pruning fail too, in each repository that the process had
// opened by then, and also after the heal (journal/bugs/742-git-gc-in-cut.md).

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

// isRepositoryFile reports whether each Git process begins by opening name. A directory without it is no repository.
func isRepositoryFile(name string) bool { return name == "HEAD" || name == "config" }

// recordRepositoryOpen takes each OPEN.
func (fs *fileSystem) recordRepositoryOpen(request request) {
	for _, name := range fs.cache.ListDentries(request.NodeId) {
		if !isRepositoryFile(name.Name) {
			continue
		}
		repository, isNew := fs.cache.GetFragmentID(name.DirectoryNodeID), false
		fs.repositories.useRecord(request.Pid, func(user *repositoryUser) {
			_, isKnown := user.isRefused[repository]
			isNew = !isKnown
		})
		if !isNew || name.Name != "HEAD" && fs.lacksHead(repository) {
			continue
		}
		fs.repositories.useRecord(request.Pid, func(user *repositoryUser) {
			if !user.isRefused[repository] { // Another thread may have opened it and been refused meanwhile.
				user.isRefused[repository] = false
			}
		})
	}
}

// lacksHead reports whether directory is proved to be no repository. A work tree can have a file "config" too.
func (fs *fileSystem) lacksHead(directory uint64) bool {
	entry, err := fs.backend.LookUpForWalk(uninterruptible, directory, "HEAD")
	return err == nil && entry.Attributes.ID == 0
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
		repository := fs.cache.GetFragmentID(name.DirectoryNodeID)
		fs.repositories.useRecord(request.Pid, func(user *repositoryUser) { delete(user.isRefused, repository) })
	}
	return nil
}

// isRemovalAfterRefusal covers the objects whose path names no repository.
func (fs *fileSystem) isRemovalAfterRefusal(request request, name kernelcache.Name) (hasRefusal bool) {
	if !fs.repositories.hasRefusals.Load() || fs.findRepository(name, prunedObject) == 0 {
		return false
	}
	command := readGitCommand(request.Pid)
	if command == "prune" || command == "repack" {
		fs.repositories.useRefusals(request.Pid, func(user *repositoryUser) {
			hasRefusal = slices.Contains(slices.Collect(maps.Values(user.isRefused)), true)
		})
	}
	return hasRefusal
}

// checkRepositoryRename takes the rename to target. One to gc.pid begins a "git gc", which reads everything again. That ends the
// refusal of smbd, which stands for many programs.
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
	repository := fs.cache.GetFragmentID(nodeID)
	fs.repositories.useRefusals(request.Pid, func(user *repositoryUser) {
		if user.isRefused[repository] {
			user.isRefused[repository] = false
		}
	})
}

// checkPruning fails if the caller has a refusal for repository, which may be 0.
func (fs *fileSystem) checkPruning(request request, repository uint64) (err error) {
	if repository != 0 {
		fs.repositories.useRefusals(request.Pid, func(user *repositoryUser) {
			if user.isRefused[repository] {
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
