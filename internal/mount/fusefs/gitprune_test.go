package fusefs

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestGitCannotPruneAfterRefusal(t *testing.T) {
	var mount *testMount
	open := func() { mount.expectContent("HEAD", "content") }
	refuse := func() { _, _ = os.Stat(mount.getPath(refusedName)) }
	refuseChild := func() { _ = exec.Command("cat", mount.getPath("HEAD"), mount.getPath(refusedName)).Run() }
	refuseStartingChild := func() { _ = exec.Command("stat", mount.getPath(refusedName)).Run() }
	refuseGrandchild := func() {
		checkError(t, exec.Command("sh", "-c", `cat "$0" "$1"; true`, mount.getPath("HEAD"), mount.getPath(refusedName)).Run())
	}
	replace := func(name string) error { return unix.Rename(mount.getPath(name+".lock"), mount.getPath(name)) }
	beginCollection := func() { checkError(t, replace("gc.pid")) }
	beginOtherCollection := func() { checkError(t, exec.Command("mv", mount.getPath("gc.pid.lock"), mount.getPath("gc.pid")).Run()) }
	removeHead := func() { checkError(t, unix.Unlink(mount.getPath("HEAD"))) }
	for name, test := range map[string]struct {
		steps    []func()
		expected error
	}{
		"own refusal":                   {[]func(){open, refuse, open}, syscall.EHOSTUNREACH},
		"refusal of a child":            {[]func(){open, refuseChild}, syscall.EHOSTUNREACH},
		"refusal in a collection":       {[]func(){open, beginCollection, refuse}, syscall.EHOSTUNREACH},
		"collection of another process": {[]func(){open, refuse, beginOtherCollection}, syscall.EHOSTUNREACH},
		"refusal of another process":    {[]func(){open, refuseGrandchild}, nil},
		"refusal before a child's open": {[]func(){open, refuseStartingChild}, nil},
		"refusal before the open":       {[]func(){refuse, open}, nil},
		"refusal before a collection":   {[]func(){open, refuse, beginCollection}, nil},
		"removal of the repository":     {[]func(){open, refuse, removeHead}, nil},
	} {
		mount = startMount(t)
		for _, file := range []string{"HEAD", "gc.pid.lock", "index.lock"} {
			mount.addFile(file, "content")
		}
		for _, step := range test.steps {
			step()
		}
		checkError(t, replace("index"))
		mount.writeRemotely("gc.pid", "content")
		mount.expectContent("gc.pid", "content")
		if err := os.WriteFile(mount.getPath("shallow.lock"), nil, 0o644); !errors.Is(err, test.expected) {
			t.Errorf("%s: the creation of shallow.lock returned %v, expected %v", name, err, test.expected)
		}
	}
}

func TestPrunedPathsExcludeTemporaryFiles(t *testing.T) {
	hash := strings.Repeat("0f", 32)
	for path, expected := range map[string]bool{
		"objects/0f/" + hash[:38]: true, "objects/0f/" + hash[:62]: true, "lfs/objects/0f/0f/" + hash: true,
		"objects/pack/pack-" + hash + ".pack": true, "objects/pack/pack-" + hash + ".idx": true, "worktrees/linked/HEAD": true,
		"objects/0f/tmp_obj_a1b2c3": false, "objects/pack/pack-" + hash + ".keep": false, "objects/pack/.tmp-1-pack-" + hash + ".pack": false,
		"objects/tmp_objdir-incoming-a1b2c3/0f/" + hash[:38]: false, "worktrees/linked/HEAD.lock": false, "worktrees/linked/MERGE_HEAD": false,
	} {
		if actual := prunedByRemoval.MatchString(path); actual != expected {
			t.Errorf("prunedByRemoval matches %q: %t, expected %t", path, actual, expected)
		}
	}
}
