package fusefs

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const refusedCommand = "test -e " + refusedName

// runAsProgram returns the state in which bash ends script, under the executable name program.
func (mount *testMount) runAsProgram(t *testing.T, program, script string) string {
	command := exec.Command(copyExecutable(t, "bash", program), "-c", script+"; exit 0")
	command.Dir = mount.root
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.String()
}

const exitedState, terminatedState = "exit status 0", "signal: terminated"

func TestGitIsTerminatedAtMisleadingRefusal(t *testing.T) {
	mount := startMount(t, longLeaseVariable+"=1")
	mount.addFile("HEAD", "content")
	mount.addFile("refs", "content")
	for _, test := range []struct{ program, script, expected string }{
		{"git-push", refusedCommand + " <refs", terminatedState},
		{"git-push", "trap '' TERM; " + refusedCommand + " <refs", "signal: killed"},
		{"git-push", "trap 'exit 3' TERM; " + refusedCommand + " <refs", "exit status 3"},
		{"git-push", ": <refs", exitedState},
		{"git-commit", refusedCommand, exitedState},
		{"git-commit", refusedCommand + " <refs", exitedState},
		{"git-reset", refusedCommand + "/refs/heads/main", terminatedState},
		{"git-stash", refusedCommand + "/refs/stash", terminatedState},
		{"git-clean", refusedCommand, terminatedState},
		{"git-clean", ":", exitedState},
		{"git-prune", refusedCommand, terminatedState},
		{"rsync", refusedCommand + " <refs", exitedState},
	} {
		if actual := mount.runAsProgram(t, test.program, ": <HEAD; : *; "+test.script); actual != test.expected {
			t.Errorf("%s has ended %q with %q, expected %q", test.program, test.script, actual, test.expected)
		}
	}
}

func TestGitCleanCannotRemoveAfterRefusal(t *testing.T) {
	mount := startMount(t)
	for name, test := range map[string]struct {
		program, script string
		isRefused       bool
	}{
		"after a refusal":    {"git-clean", "stat '" + refusedName + "'", true},
		"without a refusal":  {"git-clean", "", false},
		"by another command": {"git-commit", "stat '" + refusedName + "'", false},
	} {
		mount.addFile(name, "content")
		command := exec.Command(copyExecutable(t, "perl", test.program), "-e", test.script+"; unlink '"+name+"' or exit 1")
		command.Dir = mount.root
		if err := command.Run(); (err != nil) != test.isRefused {
			t.Errorf("the removal %s returned %v, expected an error: %t", name, err, test.isRefused)
		}
	}
}

func TestGitIsKilledAsTheFirstProcessOfAContainer(t *testing.T) {
	mount := startMountForOtherUser(t) // Only root can create a PID namespace.
	command := exec.Command(copyExecutable(t, "bash", "git-clean"), "-c", refusedCommand+"; exit 0")
	command.Dir, command.SysProcAttr = mount.root, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if err := command.Run(); command.ProcessState.String() != "signal: killed" {
		t.Errorf("the process has ended with %v, expected SIGKILL", err)
	}
}

func TestRefusedRefsOfWorkTreeIsNoListing(t *testing.T) {
	for openedName, expected := range map[string]string{"config": exitedState, "HEAD": terminatedState} {
		mount := startMount(t)
		mount.addFile(openedName, "content")
		mount.callDaemon("RefuseJournal", "refs")
		if actual := mount.runAsProgram(t, "git-push", ": <"+openedName+"; true <refs"); actual != expected {
			t.Errorf("the process has ended with %q beside %s, expected %q", actual, openedName, expected)
		}
	}
}

func TestParseGitCommand(t *testing.T) {
	for arguments, expected := range map[string]string{
		"git clean -fd": "clean", "/usr/bin/git -C clean --no-pager -c a=b --git-dir=c commit -m clean": "commit",
		"/usr/bin/git-upload-pack tools": "upload-pack", "make clean": "", "git -C": "", "": "",
	} {
		if actual := parseGitCommand(strings.Split(arguments, " ")); actual != expected {
			t.Errorf("parseGitCommand(%q) = %q, expected %q", arguments, actual, expected)
		}
	}
}

func TestGitCommandsThatOmitTags(t *testing.T) {
	for arguments, expected := range map[string]bool{
		"git commit --all": true, "git log main": true, "git log --all": false, "git rev-list --tags=v*": false, "git tag": false,
		"git branch": true, "git reset --hard :/fix": false, "git reflog expire main": false,
		"git commit :/tool.py": true, "git commit --fixup=:/fix": false, "git commit --fixup amend::/fix": false, "git commit -aC :/fix": false,
	} {
		if actual := omitsRefsEntry(strings.Split(arguments, " "), "tags"); actual != expected {
			t.Errorf("omitsRefsEntry(%q, tags) = %t, expected %t", arguments, actual, expected)
		}
	}
}

func TestRefusedSearchMisleadsOnlyCommandsThatUseTheRepository(t *testing.T) {
	for arguments, expected := range map[string]bool{
		"git reset --hard": true, "git config user.name": true, "git diff": true,
		"git config --global user.name": false, "git config --file=a b.c": false, "git diff --no-index a b": false, "git ls-remote tools": false,
	} {
		if actual := isTakenForAbsence(strings.Split(arguments, " "), "/show/.git"); actual != expected {
			t.Errorf("isTakenForAbsence(%q) = %t, expected %t", arguments, actual, expected)
		}
	}
}

func TestIsRefsPathIgnoresAncestorsOfWorkTree(t *testing.T) {
	for path, expected := range map[string]bool{
		"/show/refs/tools": false, "/show/refs/tools/.git/index": false, "/show/refs/log": false,
		"/show/refs/tools/.git/refs": true, "/show/refs/mirror/refs/heads": true, "./refs/tags/": true,
	} {
		if actual := isRefsPath(path, "/show/refs/tools"); actual != expected {
			t.Errorf("isRefsPath(%q) = %t, expected %t", path, actual, expected)
		}
	}
}
