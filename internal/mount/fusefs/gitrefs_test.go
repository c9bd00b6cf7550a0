package fusefs

import (
	"os/exec"
	"strings"
	"testing"
)

const refusedCommand = "test -e " + refusedName

// runAsProgram returns the output of script, whose process has the name program, and begins as Git does.
func (mount *testMount) runAsProgram(program, script string) (string, error) {
	command := exec.Command("bash", "-c", ": <HEAD; "+script)
	command.Args[0], command.Dir = program, mount.root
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
			actual, err := mount.runAsProgram(test.program, "test -e packed-refs; : *; "+test.script+"; test -e packed-refs; printf $?; true <packed-refs; printf $?")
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
		"after a refusal":    {"git-clean", refusedCommand, true},
		"without a refusal":  {"git-clean", ":", false},
		"by another command": {"git-commit", refusedCommand, false},
	} {
		mount.addFile(name, "content")
		if _, err := mount.runAsProgram(test.program, test.script+`; exec -a "$0" rm "`+name+`"`); (err != nil) != test.isRefused {
			t.Errorf("the removal %s returned %v, expected an error: %t", name, err, test.isRefused)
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
