package fusefs

import (
	"os/exec"
	"strings"
	"testing"
)

// pruningSource runs the steps in its arguments, and prints whether the creation of shallow.lock is refused.
const pruningSource = `
import errno, os, subprocess, sys
git_cat = sys.argv[1]
steps = {
    "open": lambda: open("HEAD").close(),
    "refuse": lambda: os.path.exists("refused"),
    "refuse-git-child": lambda: subprocess.run([git_cat, "HEAD", "refused"]),
    "refuse-other-child": lambda: subprocess.run(["cat", "HEAD", "refused"]),
    "refuse-starting-child": lambda: subprocess.run([git_cat, "refused"]),
    "refuse-grandchild": lambda: subprocess.run(["sh", "-c", '"$0" HEAD refused; true', git_cat]),
    "collect": lambda: os.rename("gc.pid.lock", "gc.pid"),
    "collect-in-child": lambda: subprocess.run(["mv", "gc.pid.lock", "gc.pid"], check=True),
    "remove-head": lambda: os.unlink("HEAD"),
}
for step in sys.argv[2:]:
    steps[step]()
os.rename("index.lock", "index")
open("gc.pid").close()
try:
    open("shallow.lock", "w").close()
    print("success", end="")
except OSError as error:
    print(errno.errorcode[error.errno], end="")
`

func TestGitCannotPruneAfterRefusal(t *testing.T) {
	const refused, accepted = "EHOSTUNREACH", "success"
	programs, gitCat := map[string]string{}, copyExecutable(t, "cat", "git-cat-file")
	for _, name := range []string{"git", "smbd", "python3"} {
		programs[name] = copyExecutable(t, "/usr/bin/python3", name)
	}
	for _, test := range []struct{ program, steps, expected, setting string }{
		{"git", "open refuse open", refused, ""},
		{"git", "open refuse-git-child", refused, ""},
		{"git", "open collect refuse", refused, ""},
		{"git", "open refuse collect-in-child", refused, ""},
		{"git", "open refuse-other-child", accepted, ""},
		{"git", "open refuse-grandchild", accepted, ""},
		{"git", "open refuse-starting-child", accepted, ""},
		{"git", "refuse open", accepted, ""},
		{"git", "open refuse collect", accepted, ""},
		{"git", "open refuse remove-head", accepted, ""},
		{"git", "open refuse", accepted, otherNamespaceSetting},
		{"smbd", "open refuse", refused, ""},
		{"smbd", "open refuse collect", accepted, ""},
		{"smbd", "open refuse-git-child", accepted, ""},
		{"python3", "open refuse", accepted, ""},
		{"python3", "open refuse-git-child", accepted, ""},
	} {
		mount := startMount(t, strings.Fields(test.setting)...)
		for _, file := range []string{"HEAD", "gc.pid", "gc.pid.lock", "index.lock"} {
			mount.addFile(file, "content")
		}
		command := exec.Command(programs[test.program], append([]string{"-I", "-c", pruningSource, gitCat}, strings.Fields(test.steps)...)...)
		command.Args[0], command.Dir = "/usr/bin/git", mount.root // Only the executable proves the program.
		actual, err := command.Output()
		if err != nil || strings.TrimPrefix(string(actual), "content") != test.expected { // cat has printed HEAD.
			t.Errorf("%+v: the creation of shallow.lock returned %q (error %v)", test, actual, err)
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
