package fusefs

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// Git ignores each error while it lists its loose refs, and would report those refs as absent, or with their older packed values.
// No reply makes it fail, so the mount terminates it at such a refusal (journal/bugs/750-git-takes-refusal-for-absence.md).

var refsPathPattern = regexp.MustCompile(`(^|/)refs(/|$)`)

// gitValueOptions are the options before Git's command that take the next argument as their value.
var gitValueOptions = []string{"-C", "-c", "--attr-source", "--config-env", "--git-dir", "--namespace", "--shallow-file", "--super-prefix", "--work-tree"}

// readGitCommand returns the Git command that thread runs, such as "push", or "" for another or an unknown program.
func readGitCommand(thread uint32) string { return parseGitCommand(readArguments(thread)) }

// readArguments returns one empty argument unless thread runs Git. Its request must not be one of mayHoldProcessLocks.
func readArguments(thread uint32) []string {
	if !isGitExecutable(procfs.Thread(thread).ReadExecutableName()) {
		return []string{""}
	}
	arguments, _ := procfs.Thread(thread).ReadFile("cmdline")
	return strings.Split(arguments, "\x00")
}

func parseGitCommand(arguments []string) string {
	program := filepath.Base(arguments[0])
	if command, isDashed := strings.CutPrefix(program, "git-"); isDashed {
		return command
	}
	for index := 1; program == "git" && index < len(arguments); index++ {
		if slices.Contains(gitValueOptions, arguments[index]) {
			index++
		} else if !strings.HasPrefix(arguments[index], "-") {
			return arguments[index]
		}
	}
	return ""
}

var refSetOptionPattern = regexp.MustCompile(`^(expire|--(all|bisect|branches|glob|remotes|stdin|tags))(=|$)`)

// commitSearchPattern matches a revision that Git searches from all refs.
var commitSearchPattern = regexp.MustCompile(`(^|=|\.\.):/.`)

// commitOptionSearchPattern matches the joined arguments of "git commit" if one of its options has such a revision.
var commitOptionSearchPattern = regexp.MustCompile(`\x00(-[a-zA-Z]*[cC]\x00?|--(fix|sq|ree|reu)[a-z-]*[=\x00](amend:|reword:)?):/.`)

// omitsRefsEntry reports whether a Git command does not list refs/entry, where "." is an unknown entry. To list refs/replace, it calls stat(2) on each one.
func omitsRefsEntry(arguments []string, entry string) bool {
	command := parseGitCommand(arguments)
	takesOnlyPaths := slices.Contains([]string{"add", "commit", "ls-files", "mv", "rm", "status"}, command) // A path can begin with ":/" too.
	if entry == "replace" || !takesOnlyPaths && slices.ContainsFunc(arguments, commitSearchPattern.MatchString) ||
		command == "commit" && commitOptionSearchPattern.MatchString(strings.Join(arguments, "\x00")) {
		return false
	}
	switch command {
	case "branch", "worktree":
		return entry != "heads" && entry != "remotes" && entry != "."
	case "tag":
		return entry != "tags" && entry != "."
	case "add", "am", "apply", "archive", "blame", "cat-file", "checkout", "commit", "grep", "ls-files", "ls-tree", "merge", "merge-base",
		"mv", "rebase", "reset", "restore", "rm", "stash", "status", "switch":
		return true
	case "cherry-pick", "diff", "diff-index", "diff-tree", "format-patch", "log", "reflog", "rev-list", "rev-parse", "revert", "shortlog", "show":
		return !slices.ContainsFunc(arguments, refSetOptionPattern.MatchString)
	}
	return false
}

// isRefsPath ignores the directories that path shares with workingDirectory, because a work tree can be below one with the name refs.
func isRefsPath(path, workingDirectory string) bool {
	for directory := workingDirectory; len(directory) > 1; directory = filepath.Dir(directory) {
		if relativePath, isBelow := strings.CutPrefix(path+"/", directory+"/"); isBelow {
			return refsPathPattern.MatchString(relativePath)
		}
	}
	return refsPathPattern.MatchString(path)
}

// listRefsParents returns the fragments that contain each directory with the name refs which request addresses, looks up or is below.
func (fs *fileSystem) listRefsParents(request request) (parents []uint64) {
	if request.Opcode == fusedev.OpLookup {
		_, name, _ := parseName[fuse.InHeader](request)
		if name.Name == "refs" {
			parents = append(parents, request.id)
		}
	}
	nodeID := request.NodeId
	if names := fs.cache.ListDentries(nodeID); !fragment.IsDirectory(request.id) && len(names) > 0 {
		nodeID = names[len(names)-1].DirectoryNodeID
	}
	for _, ancestor := range fs.cache.ListAncestors(nodeID) {
		if names := fs.cache.ListDentries(ancestor.NodeID); ancestor.Name == "refs" && len(names) > 0 {
			parents = append(parents, fs.cache.GetFragmentID(names[len(names)-1].DirectoryNodeID))
		}
	}
	return parents
}

// isInOtherRefs reports whether request concerns a directory with the name refs, but none of a repository that the caller has opened.
func (fs *fileSystem) isInOtherRefs(request request) (isOther bool) {
	parents := fs.listRefsParents(request)
	fs.repositories.useRecord(request.Pid, func(user *repositoryUser) {
		isOther = len(parents) > 0 && !slices.ContainsFunc(parents, func(parent uint64) bool {
			_, isRepository := user.isRefused[parent]
			return isRepository
		})
	})
	return isOther
}

// isInRefListing reports whether the caller has a directory of refs open, or may be opening one. The read of a single ref begins with a stat.
func (fs *fileSystem) isInRefListing(request request) bool {
	thread := procfs.Thread(request.Pid)
	path := readFirstPath(thread)
	workingDirectory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", thread)) // Without it, each name counts.
	isGitRefsPath := func(path string) bool {
		return strings.Contains(path, ".git/refs") || isRefsPath(path, workingDirectory) && !fs.isInOtherRefs(request)
	}
	for _, openPath := range thread.IterateDescriptors {
		if filepath.Base(openPath) == "refs" && omitsRefsEntry(readArguments(request.Pid), filepath.Base(path)) {
			continue
		}
		if isGitRefsPath(openPath) && !strings.HasSuffix(openPath, ".lock") {
			return true
		}
	}
	if path == "" {
		path, _ = fs.cache.GetKernelPath(request.NodeId)
	}
	return isGitRefsPath(path) && !isInPathStat(thread)
}

// discoveryPattern matches the paths by which Git searches for its repository. After an error, it would use the enclosing one.
var discoveryPattern = regexp.MustCompile(`^/(.*/)?\.git(/(HEAD|commondir|objects|refs))?$`)

// ignoresRepository reports whether Git searches for a repository, but does not act on the one that it finds.
func ignoresRepository(command string, arguments []string) bool {
	hasOption := func(options ...string) bool {
		return slices.ContainsFunc(arguments, func(argument string) bool {
			name, _, _ := strings.Cut(argument, "=")
			return slices.Contains(options, name)
		})
	}
	return command == "worktree" || command == "ls-remote" || command == "diff" && hasOption("--no-index") ||
		command == "config" && hasOption("--global", "--system", "--file", "-f")
}

// isTakenForAbsence reports whether the refusal of path misleads the Git command as that of a listing does.
func isTakenForAbsence(arguments []string, path string) bool {
	switch command := parseGitCommand(arguments); {
	case command == "clean": // It would miss a nested repository or a .gitignore.
	case command == "reset" && strings.Contains(path, "refs/heads/"): // It would take the branch for empty, and remove all tracked files.
	case command == "stash" && strings.HasSuffix(path, "logs/refs/stash"): // It would delete the earlier stashes.
	case command == "stash" && strings.HasSuffix(path, "refs/stash") && !slices.Contains(arguments, "create"): // It would find no stash.
	default:
		return !ignoresRepository(command, arguments) && discoveryPattern.MatchString(path)
	}
	return true
}

// isCollectingReferences reports whether the caller is finding the objects to keep. The others can be outside the mount, where no check
// stops their removal. A refusal before it has opened a repository is that of a search path.
func (fs *fileSystem) isCollectingReferences(request request, arguments []string) (hasRepository bool) {
	if command := parseGitCommand(arguments); command == "prune" || command == "pack-objects" && slices.Contains(arguments, "--all") {
		fs.repositories.useRecord(request.Pid, func(user *repositoryUser) { hasRepository = len(user.isRefused) > 0 })
	}
	return hasRepository
}

// terminateMisledGit must precede the reply to a request that is refused, so that the thread handles the signal before it gets the error.
// Git takes no refused page fault, write or close for absence.
func (fs *fileSystem) terminateMisledGit(request request) {
	if request.mayHoldProcessLocks() {
		return
	}
	thread := procfs.Thread(request.Pid)
	arguments := readArguments(request.Pid)
	command := parseGitCommand(arguments)
	if command == "" || !fs.isInRefListing(request) && !isTakenForAbsence(arguments, readFirstPath(thread)) && !fs.isCollectingReferences(request, arguments) {
		return
	}
	path, _ := fs.cache.GetKernelPath(request.NodeId)
	fs.logger.Warn("terminated a Git process, which would take an unreachable path for a missing one",
		"thread", request.Pid, "command", command, "path", path, "error", thread.Terminate())
}
