package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// mixedTreeScript makes the tree "top", whose entries belong to two users, and "outside", to which it has links.
const mixedTreeScript = `
mkdir -p outside top/plain/deep/deeper top/sticky top/readonly/sub top/unreadable top/unreadable-empty top/unsearchable/sub top/foreign top/shared
echo data | tee outside/file top/plain/a top/plain/deep/b top/sticky/own top/sticky/foreign top/readonly/c top/readonly/sub/d \
	top/unreadable/e top/unsearchable/f top/foreign/g top/shared/h top/setid top/foreign-setid 'top/two words' >/dev/null
head -c 100000 /dev/zero >top/plain/large
mkfifo top/fifo
ln outside/file top/hard; ln top/plain/a top/plain/a2; ln top/plain/a top/shared/a3
ln -s ../outside top/directory-link; ln -s ../outside/file top/file-link; ln -s missing top/dangling; ln -s top link
chown -hR 2001:2001 . ; chown 2002:2002 top/sticky top/sticky/foreign top/foreign top/foreign/g top/shared/h top/foreign-setid
chmod 1777 top/sticky; chmod 555 top/readonly; chmod 300 top/unreadable top/unreadable-empty; chmod 600 top/unsearchable
chmod 2775 top/shared; chmod 6755 top/setid; chmod 6777 top/foreign-setid`

// failurePattern matches the path and the cause in a message of coreutils or of roamfs.
var failurePattern = regexp.MustCompile(`(?m)^[^'"\n]*['"]([^'"]+)['"]: (?:.*: )?([^:\n]+)$`)

// runScript returns the output of script, and whether that has succeeded. The user is also in the group 3000.
func runScript(directory string, uid uint32, script string) (output string, isSuccess bool) {
	command := exec.Command("sh", "-ec", "umask 022; "+script, string(harness.Program))
	command.Dir, command.Env = directory, []string{"LC_ALL=C", "PATH=/usr/bin:/bin"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid, Groups: []uint32{3000}}}
	encoded, err := command.CombinedOutput()
	return string(encoded), err == nil
}

func requireScript(t *testing.T, directory, script string) string {
	t.Helper()
	output, isSuccess := runScript(directory, 0, script)
	if !isSuccess {
		t.Fatalf("%s failed in %q: %s", script, directory, output)
	}
	return output
}

func listTree(t *testing.T, directory string) string {
	t.Helper()
	return requireScript(t, directory, `find . -type d -printf '%p %m %U:%G\n' -o -printf '%p %y %m %U:%G %n %s\n' | sort`)
}

func listFailures(output string) (failures []string) {
	for _, match := range failurePattern.FindAllStringSubmatch(output, -1) {
		failures = append(failures, match[1]+": "+strings.ToLower(match[2]))
	}
	slices.Sort(failures)
	return failures
}

func startTreeCluster(t *testing.T, siteCount int) *harness.Cluster {
	topology := buildTopology(siteCount, 1)
	topology.SetRTT(10 * time.Millisecond)
	return startClusterForUsers(t, topology)
}

// startClusterForUsers starts a cluster whose mounts and program each user can reach.
func startClusterForUsers(t *testing.T, topology *sim.Topology) *harness.Cluster {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	cluster := harness.StartCluster(t, topology)
	for _, directory := range []string{string(cluster.Directory), filepath.Dir(string(cluster.Directory)), filepath.Dir(string(harness.Program))} {
		harness.RequireNoError(t, os.Chmod(directory, 0o755))
	}
	return cluster
}

func TestTreeCommandsAgreeWithCoreutils(t *testing.T) {
	cluster := startTreeCluster(t, 3)
	commands := []string{
		"rm -r top", "rm -r link top/hard top/plain/", "rm -r missing top/fifo/", "rm -rf missing top/sticky top/readonly/sub",
		"chmod -R g+w,o-rx top", "chmod -R u+rwX link", "chmod -R 600 top", "chmod -R 750 top/shared top/file-link",
		"chown -R :3000 top", "chown -R 2002:2002 top/plain link top/setid", "chown -R :3000 link/", "chmod -R ug-s top",
	}
	for index, command := range commands {
		for _, uid := range []uint32{0, firstUID} {
			name := fmt.Sprintf("%d-%d", index, uid)
			local, owner, caller := filepath.Join(string(cluster.Directory), name), cluster.GetPath("vancouver-1", name), cluster.GetPath("tokyo-1", name)
			for _, directory := range []string{local, owner} {
				harness.RequireNoError(t, os.Mkdir(directory, 0o755))
				requireScript(t, directory, mixedTreeScript)
			}
			if index%4 == 0 { // The tree has three owners, and the caller's kernel has cached it.
				requireScript(t, owner, `"$0" move top/plain/deep --to london --wait; "$0" move top/sticky/own --to tokyo --wait`)
				listTree(t, caller)
			}
			expectedOutput, isSuccessExpected := runScript(local, uid, command)
			output, isSuccess := runScript(caller, uid, `"$0" `+command)
			if isSuccess != isSuccessExpected || !slices.Equal(listFailures(output), listFailures(expectedOutput)) {
				t.Errorf("%q of user %d printed\n%s(success %t), and coreutils\n%s(success %t)", command, uid, output, isSuccess, expectedOutput, isSuccessExpected)
			}
			for _, directory := range []string{caller, owner} {
				if actual, expected := listTree(t, directory), listTree(t, local); actual != expected {
					t.Errorf("after %q of user %d, %q has\n%s\nand the local disk\n%s", command, uid, directory, actual, expected)
				}
			}
		}
	}
	cluster.RequireCleanAudit("tokyo-1")
}

func TestTreeCommandsBesideOpenFilesAndSealedTrees(t *testing.T) {
	cluster := startTreeCluster(t, 2)
	owner, caller := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	requireScript(t, owner, `mkdir -p top/work top/published; echo data | tee top/work/read top/published/file; "$0" seal top/published --wait`)
	reader := openTestFile(t, caller+"/top/work/read", os.O_RDONLY)
	var writers []*os.File
	for index, mount := range []string{owner, caller} {
		writers = append(writers, openTestFile(t, fmt.Sprint(mount, "/top/unsaved", index), os.O_CREATE|os.O_RDWR))
		_, err := writers[index].WriteString("before ")
		harness.RequireNoError(t, err)
	}
	for _, command := range []string{"chmod -R 700 top", "rm -r top"} {
		output, isSuccess := runScript(caller, 0, `"$0" `+command)
		if isSuccess || !slices.Equal(listFailures(output), []string{"top/published: read-only file system"}) {
			t.Errorf("%q printed %q, expected only EROFS for the sealed tree", command, output)
		}
	}
	if names := requireScript(t, owner, "find top"); names != "top\ntop/published\ntop/published/file\n" {
		t.Errorf("the removal has left %q", names)
	}
	for _, writer := range writers {
		_, err := writer.WriteString("after")
		harness.RequireNoError(t, errors.Join(err, writer.Sync()))
	}
	for file, expected := range map[*os.File]string{reader: "data\n", writers[0]: "before after", writers[1]: "before after"} {
		content := make([]byte, len(expected))
		_, readErr := file.ReadAt(content, 0)
		info, err := file.Stat()
		if harness.RequireNoError(t, errors.Join(readErr, err)); string(content) != expected || info.Mode() != 0o700 {
			t.Errorf("the removed %q has the content %q and the mode %v, expected %q and 0700", file.Name(), content, info.Mode(), expected)
		}
	}
}

func TestTreeCommandsMoveNothingAndGoOnInACut(t *testing.T) {
	cluster := startTreeCluster(t, 3)
	owner, caller := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	requireScript(t, owner, `for d in 1 2 3 4 far; do mkdir -p top/$d; (cd top/$d; touch $(seq 40)); done; "$0" move top/far --to london --wait`)
	distribution := requireScript(t, caller, `"$0" where -r top`)
	requireScript(t, caller, `for mode in g+w g-w o-r g+w; do "$0" chmod -R $mode top; "$0" chown -R 2001 top; done`)
	if after := requireScript(t, caller, `"$0" where -r top`); after != distribution {
		t.Errorf("the commands have changed the owners from\n%s to\n%s", distribution, after)
	}
	cluster.RunSimCommand("partition", "london", "vancouver,tokyo")
	output, isSuccess := runScript(caller, 0, `"$0" rm -r top`)
	if isSuccess || !slices.Equal(listFailures(output), []string{"top/far: no route to host"}) {
		t.Errorf("the removal in the cut printed %q, expected only a refusal of top/far", output)
	}
	cluster.RunSimCommand("heal")
	harness.WaitUntil(t, "only london's directory remains", func() error {
		if output, _ := runScript(caller, 0, "ls top; ls top/far | wc -l"); output != "far\n40\n" {
			return fmt.Errorf("ls printed %q", output)
		}
		return nil
	})
	harness.WaitUntil(t, "a repetition removes the rest", func() error {
		_, err := harness.Program.RunCommand(t.Context(), "rm", "-rf", caller+"/top")
		return err
	})
	expectErrno(t, "stat of the removed tree", syscall.Stat(owner+"/top", new(syscall.Stat_t)), syscall.ENOENT)
	cluster.RequireCleanAudit("vancouver-1")
}

// The cut can come at any step. In each case, a file remains only if the command has listed it or a directory above it.
func TestRemovalThatACutInterruptsCanBeRepeated(t *testing.T) {
	cluster := startTreeCluster(t, 2)
	owner, caller := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	requireScript(t, owner, `for d in 1 2 3 4 5 6; do mkdir -p top/$d/a/b/c/d; (cd top/$d/a; touch $(seq 20) b/c/d/last); done`)
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "200ms")
	outputs := make(chan string)
	go func() {
		output, _ := runScript(caller, 0, `"$0" rm -r top`)
		outputs <- output
	}()
	harness.WaitUntil(t, "the removal has begun", func() error {
		if _, err := os.Stat(owner + "/top/1/a/1"); err == nil {
			return errors.New("top/1/a/1 exists")
		}
		return nil
	})
	cluster.RunSimCommand("partition", "tokyo", "vancouver")
	failures := listFailures(<-outputs)
	cluster.RunSimCommand("heal")
	for path := range strings.Lines(requireScript(t, owner, "find . -type f")) {
		isListed := func(failure string) bool {
			failedPath, cause, _ := strings.Cut(failure, ": ")
			return cause == "no route to host" && strings.HasPrefix(strings.TrimSpace(path)+"/", "./"+failedPath+"/")
		}
		if !slices.ContainsFunc(failures, isListed) {
			t.Errorf("%q remains, and the command has listed only %q", path, failures)
		}
	}
	harness.WaitUntil(t, "a repetition removes the rest", func() error {
		_, err := harness.Program.RunCommand(t.Context(), "rm", "-rf", caller+"/top")
		return err
	})
	expectErrno(t, "stat of the removed tree", syscall.Stat(owner+"/top", new(syscall.Stat_t)), syscall.ENOENT)
	cluster.RequireCleanAudit("vancouver-1")
}

// The removal of the local file shows that the batch for top has been sent, which then takes 500 ms to arrive.
func TestInterruptedRemovalChangesNothingAfterItsExit(t *testing.T) {
	for _, signalName := range []string{"TERM", "HUP", "KILL"} {
		t.Run(signalName, func(t *testing.T) { checkInterruptedRemoval(t, signalName) })
	}
}

func checkInterruptedRemoval(t *testing.T, signalName string) {
	cluster := startTreeCluster(t, 2)
	owner, caller := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	requireScript(t, owner, `mkdir -p top/local top/$(seq -s / 20); touch top/remote top/local/first; "$0" move top/local --to tokyo --wait`)
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "1s")
	output := requireScript(t, caller+"/top/local", fmt.Sprintf(`"$0" rm -r %q & pid=$!
		while [ -e first ]; do sleep 0.01; done; sleep 0.1
		kill -%s $pid; wait $pid || echo "status $?"
		cd %q; before=$(echo top/*); sleep 2; [ "$before" = "$(echo top/*)" ] && echo unchanged || echo changed`, caller+"/top", signalName, owner))
	expectedStatus := 1
	if signalName == "KILL" {
		expectedStatus = 128 + int(syscall.SIGKILL)
	}
	if !strings.HasSuffix(output, fmt.Sprintf("status %d\nunchanged\n", expectedStatus)) {
		t.Errorf("the script printed %q, expected exit status %d and no later change", output, expectedStatus)
	}
}
