package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// hostileName would break a table, a terminal or a JSON line that took it for anything but text.
const hostileName = "a\tb\n\x1b[2J\"%s"

type visibilityRun struct {
	*harness.Cluster
	t          *testing.T
	adminFlags []string
}

func startVisibilityRun(t *testing.T, flags ...string) *visibilityRun {
	run := &visibilityRun{t: t, Cluster: harness.NewCluster(t)}
	run.RunSimCommand(append([]string{"up", "--detach", "--sites", "2", "--nodes-per-site", "1", "--mounts-per-site", "2", "--shards", "4"}, flags...)...)
	run.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "4ms")
	status := run.ReadStatus()
	run.adminFlags = []string{"--cluster", status.AdminClusterPath, "--cert", status.AdminCertificatePath}
	return run
}

func runJSON[Result any](run *visibilityRun, arguments ...string) Result {
	run.t.Helper()
	result, err := operator.RunJSON[Result](run.t.Context(), harness.Program, arguments...)
	harness.RequireNoError(run.t, err)
	return result
}

func (run *visibilityRun) listClientNames() (names []string) {
	for _, client := range runJSON[admin.ClientList](run, append([]string{"clients"}, run.adminFlags...)...).Clients {
		names = append(names, client.Name)
	}
	return names
}

// startScript returns once the Python script has printed something.
func (run *visibilityRun) startScript(script string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(run.t.Context(), "python3", append([]string{"-c", script}, arguments...)...)
	output, err := command.StdoutPipe()
	command.Stderr = os.Stderr
	harness.RequireNoError(run.t, errors.Join(err, command.Start()))
	run.t.Cleanup(func() { _ = command.Wait() }) // It reports the signal.
	_, err = output.Read(make([]byte, 1))
	harness.RequireNoError(run.t, err)
	return command
}

func (run *visibilityRun) expectPlainText(arguments ...string) {
	run.t.Helper()
	if output := string(run.RunCommand(arguments...)); strings.Contains(output, "\x1b") || !strings.Contains(output, `a\tb\n\x1b[2J\"%s`) {
		run.t.Errorf("%q printed %q, expected the quoted name", arguments, output)
	}
}

type processRow struct {
	Path, Kind, Type, Site, Client, Host, Program string
	Process                                       int  `json:"pid"`
	UID                                           *int `json:"uid"`
}

func TestClientsLocksAndTopNameTheProcess(t *testing.T) {
	run := startVisibilityRun(t)
	root, remoteRoot := run.GetPath("vancouver-1"), run.GetPath("tokyo-2")
	host, err := os.Hostname()
	harness.RequireNoError(t, errors.Join(err, os.MkdirAll(root+"/shot/scenes", 0o755), os.Mkdir(root+"/idle", 0o755)))
	clients := runJSON[admin.ClientList](run, "clients", root).Clients
	if len(clients) != 4 {
		t.Fatalf("the clients are %+v, expected 4", clients)
	}
	expectedPID := run.ReadStatus().Sites[1].Mounts[1].PID
	if actual := clients[3]; actual.Name != "tokyo-2" || actual.Site != "tokyo" || actual.Host != host || actual.MountPoint != remoteRoot || int(actual.Process) != expectedPID {
		t.Errorf("the last client is %+v, expected tokyo-2 with process %d", actual, expectedPID)
	}

	reader := run.startScript(`import fcntl, os, sys, time
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(file, bytes(1000))
os.fsync(file)
fcntl.lockf(file, fcntl.LOCK_EX, 10, 5)
print(flush=True)
while True:
    os.pread(file, 100000, 0)
    time.sleep(0.005)`, remoteRoot+"/shot/scenes/"+hostileName)
	expected := processRow{Path: "/shot/scenes/" + hostileName, Site: "tokyo", Client: "tokyo-2", Host: host, Program: "python3", Process: reader.Process.Pid}
	isExpected := func(row processRow) bool {
		hasUser := row.UID != nil && *row.UID == os.Getuid()
		row.UID, row.Kind, row.Type = nil, "", ""
		return hasUser && row == expected
	}
	for _, path := range []string{"/shot", expected.Path} {
		if locks := runJSON[struct{ Locks []processRow }](run, "locks", root+path).Locks; !slices.ContainsFunc(locks, isExpected) || locks[0].Kind != "fcntl" || locks[0].Type != "exclusive" {
			t.Errorf("the locks of %q are %+v, expected %+v", path, locks, expected)
		}
	}
	type activeRow struct {
		processRow
		RequestRate float64 `json:"requests_per_s"`
		ReadRate    float64 `json:"read_bytes_per_s"`
	}
	listActive := func(path string) []activeRow {
		return runJSON[struct{ Processes []activeRow }](run, "top", root+path, "--duration", "500ms").Processes
	}
	harness.WaitUntil(t, "top shows the reader", func() error {
		if rows := listActive("/shot"); len(rows) != 1 || !isExpected(rows[0].processRow) || rows[0].ReadRate == 0 || rows[0].ReadRate > 1000*rows[0].RequestRate {
			return fmt.Errorf("it shows %+v, expected %+v", rows, expected)
		}
		return nil
	})
	if rows, locks := listActive("/idle"), runJSON[struct{ Locks []processRow }](run, "locks", root+"/idle").Locks; len(rows)+len(locks) > 0 {
		t.Errorf("another tree has the processes %+v and the locks %+v", rows, locks)
	}
	run.expectPlainText("locks", root)
}

func TestVisibilityCommandsNeedTheirRights(t *testing.T) {
	fixture := newRootMountFixture(t)
	fixture.startProcess()
	harness.RequireNoError(t, os.Chmod(filepath.Dir(string(harness.Program)), 0o755))
	for _, command := range []string{"clients", "locks", "top", "audit"} {
		expectOutput(t, fixture.newShellCommand(firstUID, nil, `"$0" `+command+" ."), false, "only root and the user who mounted")
	}
	expectOutput(t, exec.Command(string(harness.Program), "evict", "workstation", "--cluster", fixture.clusterPath, "--cert", fixture.certificatePath), false, "expected the role admin")
	fixture.stopProcess(syscall.SIGTERM)
}

func TestEvictionEndsLocksAndReachesASiteThatWasDown(t *testing.T) {
	run := startVisibilityRun(t)
	evict := func(arguments ...string) admin.EvictionResult {
		return runJSON[admin.EvictionResult](run, slices.Concat([]string{"evict"}, arguments, run.adminFlags)...)
	}
	expectOutput(t, exec.Command(string(harness.Program), append([]string{"evict", "tokio-1"}, run.adminFlags...)...), false, "no connected client")
	host, err := os.Hostname()
	harness.RequireNoError(t, err)
	expectOutput(t, exec.Command(string(harness.Program), append([]string{"evict", host}, run.adminFlags...)...), false, "stands for both")

	harness.RequireNoError(t, os.WriteFile(run.GetPath("vancouver-1", "scene"), nil, 0o644))
	run.startScript("import fcntl, sys, time\nfile = open(sys.argv[1])\nfcntl.flock(file, fcntl.LOCK_EX)\nprint(flush=True)\ntime.sleep(999)", run.GetPath("tokyo-1", "scene"))
	if result := evict("tokyo-1"); result.IsPending || len(result.Disconnected) != 1 || len(result.Unreachable) > 0 {
		t.Errorf("the result is %+v, expected one disconnected client", result)
	}
	if names := run.listClientNames(); !slices.Equal(names, []string{"vancouver-1", "vancouver-2", "tokyo-2"}) {
		t.Errorf("the clients are %q, expected all but tokyo-1", names)
	}
	harness.RequireNoError(t, unix.Flock(int(openTestFile(t, run.GetPath("vancouver-1", "scene"), os.O_RDWR).Fd()), unix.LOCK_EX))
	expectErrno(t, "mkdir of the evicted mount", os.Mkdir(run.GetPath("tokyo-1", "directory"), 0o755), syscall.EHOSTUNREACH)

	harness.RequireNoError(t, run.ControlProcess(sim.KindNode, "tokyo-1", sim.ActionKill))
	if result := evict("tokyo-2", "--site", "tokyo"); !result.IsPending || result.Site != "tokyo" {
		t.Errorf("the result is %+v, expected a pending eviction at tokyo", result)
	}
	harness.RequireNoError(t, run.ControlProcess(sim.KindNode, "tokyo-1", sim.ActionStart))

	// A later certificate of the first name works, and shows that the site serves again.
	certificatePath, clusterPath := filepath.Join(t.TempDir(), "new.pem"), run.adminFlags[1]
	run.RunCommand("cert", "issue", "--cluster", clusterPath, "--authority", filepath.Join(filepath.Dir(run.adminFlags[3]), "authority.pem"), "--role", "mount", "--site", "tokyo", "--name", "tokyo-1", "--out", certificatePath)
	harness.WaitUntil(t, "only the evicted certificates are refused", func() error {
		var failures []error
		for index, path := range []string{certificatePath, run.ReadStatus().Sites[1].Mounts[0].CertificatePath, run.ReadStatus().Sites[1].Mounts[1].CertificatePath} {
			output, _ := harness.Program.RunCommand(t.Context(), "clients", "--json", "--cluster", clusterPath, "--cert", path) // It fails for a missing site.
			if isServed := strings.Contains(string(output), "vancouver-2"); isServed != (index == 0) {
				failures = append(failures, fmt.Errorf("%s gives %q", path, output))
			}
		}
		return errors.Join(failures...)
	})
}

func TestAuditLogNamesEachChangeOnce(t *testing.T) {
	run := startVisibilityRun(t)
	root, remoteRoot := run.GetPath("vancouver-1"), run.GetPath("tokyo-2")
	harness.RequireNoError(t, errors.Join(os.MkdirAll(root+"/shot/cache", 0o755), os.Mkdir(root+"/other", 0o755)))
	for _, name := range []string{"shot/" + hostileName, "shot/\xff", "shot/scene", "shot/cache/frame", "other/file"} {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(root, name), []byte("content"), 0o644))
	}
	run.RunCommand("hold", root+"/shot", "--at", "vancouver")
	harness.RequireNoError(t, errors.Join(
		os.Chmod(remoteRoot+"/shot/scene", 0o600), os.Rename(remoteRoot+"/shot/"+hostileName, remoteRoot+"/shot/scene"), os.Remove(root+"/shot/\xff"), os.Remove(root+"/other/file")))
	run.RunCommand("rm", "-r", remoteRoot+"/shot/cache")
	run.RunCommand(append([]string{"node", "label", "tokyo-1", "--rack", "a"}, run.adminFlags...)...)
	listRecords := func(arguments ...string) (lines []string) {
		for _, record := range runJSON[admin.AuditRecords](run, append([]string{"audit"}, arguments...)...).Records {
			path, newPath := record.GetPaths()
			lines = append(lines, fmt.Sprintf("%s %s%s %q%s%s", record.Client, record.Action, record.Command, path, newPath, record.Mode))
			if record.Path != "" && (record.User == nil || int(*record.User) != os.Getuid() || record.Host == "") {
				t.Errorf("the record %+v lacks the user or the host", record)
			}
		}
		return lines
	}
	expected := []string{
		`vancouver-1 commandhold "/shot"`, `tokyo-2 set_permissions "/shot/scene"0600`, fmt.Sprintf("tokyo-2 rename %q/shot/scene", "/shot/"+hostileName), `vancouver-1 remove "/shot/\xff"`,
		`tokyo-2 remove "/shot/cache/frame"`, `tokyo-2 remove "/shot/cache"`, `tokyo-2 commandchange_tree "/shot/cache"`,
	}
	if actual := listRecords(root + "/shot"); !slices.Equal(actual, expected) {
		t.Errorf("the records are %q, expected %q", actual, expected)
	}
	if actual := listRecords(root + "/shot/cache/frame"); !slices.Equal(actual[1:], expected[4:]) {
		t.Errorf("the records of a removed file are %q, expected the hold and %q", actual, expected[4:])
	}
	run.expectPlainText("audit", root)

	// The records outlast their node's process, in files of JSON lines.
	harness.RequireNoError(t, errors.Join(run.ControlProcess(sim.KindNode, "vancouver-1", sim.ActionKill), run.ControlProcess(sim.KindNode, "vancouver-1", sim.ActionStart)))
	harness.WaitUntil(t, "the node answers", func() error {
		return exec.Command(string(harness.Program), append([]string{"audit"}, run.adminFlags...)...).Run()
	})
	all := listRecords(run.adminFlags...)
	for _, line := range append(expected, `vancouver-1 remove "/other/file"`) {
		if !slices.Contains(all, line) || !strings.HasSuffix(all[len(all)-1], ` commandchange_membership ""`) {
			t.Fatalf("the records are %q, expected %q and then the label", all, line)
		}
	}
	paths, err := filepath.Glob(run.Directory.GetDataDirectory("vancouver-1") + "/audit/*.jsonl")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no log (error %v)", err)
	}
	content, err := os.ReadFile(paths[0])
	harness.RequireNoError(t, err)
	for line := range strings.Lines(string(content)) {
		if !json.Valid([]byte(line)) {
			t.Errorf("the line %q is no JSON", line)
		}
	}
}

func TestAuditLogHasTheFailuresOfTreeCommands(t *testing.T) {
	fixture := newMountFixture(t)
	fixture.startProcess()
	expectOutput(t, fixture.newShellCommand(0, nil, `mkdir -p tree/sealed; "$0" seal tree/sealed`), true, "")
	for path, script := range map[string]string{"/tree": `"$0" chmod -R 700 tree`, "/missing": `"$0" rm -r missing`} {
		expectOutput(t, fixture.newShellCommand(0, nil, script), false, "")
		harness.WaitUntil(t, "the log has the failure of "+script, func() error {
			result, err := operator.RunJSON[struct {
				Records []struct{ Command, Path, Error string }
			}](t.Context(), harness.Program, "audit", fixture.mountPoint)
			for _, record := range result.Records {
				if record.Command == "change_tree" && record.Path == path && record.Error != "" {
					return nil
				}
			}
			return errors.Join(err, fmt.Errorf("the records are %+v", result.Records))
		})
	}
	fixture.stopProcess(syscall.SIGTERM)
}

func TestAuditLogHasWholePathsOfASubdirectoryMountAfterATakeover(t *testing.T) {
	fixture := newMountFixture(t)
	fixture.startProcess()
	harness.RequireNoError(t, errors.Join(os.MkdirAll(fixture.getPath("show/shot/scenes"), 0o755), os.WriteFile(fixture.getPath("show/shot/scenes/scene"), nil, 0o644)))
	fixture.stopProcess(syscall.SIGTERM)
	fixture.extraFlags = []string{"--subdir", "/show"}
	previous := fixture.startProcess()
	remover := fixture.newCommandIn("shot/scenes", "sh", "-c", "echo; cat; rm scene")
	input, inputErr := remover.StdinPipe()
	output, outputErr := remover.StdoutPipe()
	harness.RequireNoError(t, errors.Join(inputErr, outputErr, remover.Start()))
	_, err := output.Read(make([]byte, 1))
	fixture.extraFlags = append(fixture.extraFlags, "--takeover")
	fixture.startProcess()
	harness.RequireNoError(t, errors.Join(err, previous.Wait(), input.Close(), remover.Wait()))
	expectOutput(t, exec.Command(string(harness.Program), "audit", "--json", fixture.getPath("shot")), true, `"path": "/show/shot/scenes/scene"`)
	expectOutput(t, exec.Command(string(harness.Program), "seal", fixture.getPath("shot"), "--as", fixture.getPath("snapshot"), "--wait"), true, "")
	expectOutput(t, exec.Command(string(harness.Program), "audit", "--json", fixture.getPath("shot")), true, `"command": "seal"`)
	fixture.stopProcess(syscall.SIGTERM)
}

func TestEvictionEndsTheWaitsForAHeal(t *testing.T) {
	run := startVisibilityRun(t, "--on-unreachable", "wait")
	run.RunCommand(append([]string{"evict", "tokyo-1"}, run.adminFlags...)...)
	harness.WaitUntil(t, "a read fails after the end of the leases", func() error {
		output, err := exec.Command("timeout", "--signal=KILL", "30", "env", "LC_ALL=C", "cat", run.GetPath("tokyo-1", "scene")).CombinedOutput()
		if !strings.Contains(string(output), "No route to host") {
			return fmt.Errorf("cat printed %q: %w", output, err)
		}
		return nil
	})
}
