package fusefs

import (
	"os/exec"
	"strings"
	"testing"
)

const refusedCommand = "test -e " + refusedName

// runAsProgram returns the output of script, which interpreter runs under the executable name program.
func (mount *testMount) runAsProgram(t *testing.T, program, interpreter, option, script string) (string, error) {
	command := exec.Command(copyExecutable(t, interpreter, program), option, script)
	command.Dir = mount.root
	output, err := command.Output()
	return string(output), err
}

func TestGitCannotOpenPackedRefsAfterRefusedListing(t *testing.T) {
	mount := startMount(t, longLeaseVariable+"=1")
	mount.addFile("HEAD", "content")
	mount.addFile("refs", "content")
	for _, unaffected := range []string{"11", "00"} {
		for _, test := range []struct{ program, script, expected string }{
			{"git-push", refusedCommand + " <refs", "01"},
			{"git-push", ": <refs", unaffected},
			{"git-commit", refusedCommand, unaffected},
			{"git-commit", refusedCommand + " <refs", unaffected},
			{"git-reset", refusedCommand + "/refs/heads/main", "01"},
			{"rsync", refusedCommand + " <refs", unaffected},
		} {
			actual, err := mount.runAsProgram(t, test.program, "bash", "-c", ": <HEAD; test -e packed-refs; : *; "+test.script+"; test -e packed-refs; printf $?; true <packed-refs; printf $?")
			if checkError(t, err); actual != test.expected {
				t.Errorf("stat and open of packed-refs by %s after %q had the statuses %q, expected %q", test.program, test.script, actual, test.expected)
			}
		}
		mount.addFile(packedRefsName, "content")
	}
}

func TestGitCleanCannotRemoveAfterRefusal(t *testing.T) {
	mount := startMount(t)
	mount.addFile("HEAD", "content")
	for name, test := range map[string]struct {
		program, script string
		isRefused       bool
	}{
		"after a refusal":    {"git-clean", "stat '" + refusedName + "'", true},
		"without a refusal":  {"git-clean", "", false},
		"by another command": {"git-commit", "stat '" + refusedName + "'", false},
	} {
		mount.addFile(name, "content")
		if _, err := mount.runAsProgram(t, test.program, "perl", "-e", test.script+"; unlink '"+name+"' or exit 1"); (err != nil) != test.isRefused {
			t.Errorf("the removal %s returned %v, expected an error: %t", name, err, test.isRefused)
		}
	}
}

func TestRefusedRefsOfWorkTreeIsNoListing(t *testing.T) {
	for openedName, expected := range map[string]string{"config": "0", "HEAD": "1"} {
		mount := startMount(t)
		mount.addFile(openedName, "content")
		mount.addFile(packedRefsName, "content")
		mount.callDaemon("RefuseJournal", "refs")
		actual, err := mount.runAsProgram(t, "git-push", "bash", "-c", ": <"+openedName+"; true <refs; true <packed-refs; printf $?")
		if err != nil || actual != expected {
			t.Errorf("open of packed-refs beside %s had the status %q (error %v), expected %q", openedName, actual, err, expected)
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
	} {
		if actual := omitsRefsEntry(strings.Split(arguments, " "), "tags"); actual != expected {
			t.Errorf("omitsRefsEntry(%q, tags) = %t, expected %t", arguments, actual, expected)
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
