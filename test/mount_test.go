package test

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// mountFixture is a site of in-process nodes and a mount point that all users can reach.
type mountFixture struct {
	t                                        *testing.T
	cluster                                  *testcluster.Cluster
	clusterPath, certificatePath, mountPoint string
	// extraFlags are added to the command line of the mount.
	extraFlags []string
	// process is the latest result of startProcess.
	process *exec.Cmd
}

func newMountFixture(t *testing.T) *mountFixture {
	return newMountFixtureWithOptions(t, testcluster.Options{})
}

func newMountFixtureWithOptions(t *testing.T, options testcluster.Options) *mountFixture {
	cluster, directory := testcluster.Start(t, options), t.TempDir()
	fixture := &mountFixture{
		t: t, cluster: cluster, clusterPath: cluster.WriteConfig(1), mountPoint: filepath.Join(directory, "mount point"),
		certificatePath: cluster.WriteCertificate(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "workstation"}),
	}
	harness.RequireNoError(t, errors.Join(os.Chmod(filepath.Dir(directory), 0o755), os.Chmod(directory, 0o755), os.Mkdir(fixture.mountPoint, 0o755)))
	t.Cleanup(func() { _ = fixture.detachMount() })
	return fixture
}

func (fixture *mountFixture) detachMount() error { return sim.DetachMounts(fixture.mountPoint) }

func (fixture *mountFixture) isMounted() bool {
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(fixture.mountPoint))
	harness.RequireNoError(fixture.t, err)
	return len(mounts) > 0
}

// getMountArguments returns the command line of a mount in the foreground, with the program.
func (fixture *mountFixture) getMountArguments() []string {
	arguments := []string{string(harness.Program), "mount", "--cluster", fixture.clusterPath, "--cert", fixture.certificatePath, fixture.mountPoint}
	return append(append(arguments, sim.GetTracingFlags()...), fixture.extraFlags...)
}

// startProcess returns a mount process in the foreground, once it serves.
func (fixture *mountFixture) startProcess() *exec.Cmd {
	arguments := fixture.getMountArguments()
	process := exec.CommandContext(fixture.t.Context(), arguments[0], arguments[1:]...)
	process.Stderr, fixture.process = os.Stderr, process
	harness.RequireNoError(fixture.t, process.Start())
	harness.WaitUntil(fixture.t, "the mount answers", func() error {
		return exec.Command(string(harness.Program), "where", fixture.mountPoint).Run()
	})
	return process
}

func (fixture *mountFixture) getPath(name string) string {
	return filepath.Join(fixture.mountPoint, name)
}

// newCommandIn returns a command with the working directory name. exec.Cmd.Dir would enter it between vfork and exec,
// when the parent's thread cannot be preempted. A garbage collection would then stop the nodes, which run in this process.
func (fixture *mountFixture) newCommandIn(name string, arguments ...string) *exec.Cmd {
	return exec.Command("env", append([]string{"--chdir", fixture.getPath(name)}, arguments...)...)
}

// newShellCommand returns a command that runs script in the mount, with roamfs as $0.
func (fixture *mountFixture) newShellCommand(user uint32, groups []uint32, script string) *exec.Cmd {
	command := fixture.newCommandIn(".", "sh", "-ec", script, string(harness.Program))
	command.Env = []string{"LC_ALL=C", "PATH=/usr/bin:/bin", "SITE=" + fixture.cluster.GetConfig(1).Sites[0].Name}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user, Groups: groups}}
	return command
}

// expectOutput runs command, which must succeed exactly if isSuccess and print expected.
func expectOutput(t *testing.T, command *exec.Cmd, isSuccess bool, expected string) {
	t.Helper()
	if output, err := command.CombinedOutput(); (err == nil) != isSuccess || !strings.Contains(string(output), expected) {
		t.Errorf("%v printed %q (error %v), expected %q and success=%t", command.Args, output, err, expected, isSuccess)
	}
}

func TestMountReloadsACertificateWithARelativePath(t *testing.T) {
	fixture := newMountFixture(t)
	directory, logPath := filepath.Dir(fixture.certificatePath), filepath.Join(t.TempDir(), "log")
	fixture.certificatePath = filepath.Base(fixture.certificatePath)
	arguments := fixture.getMountArguments()
	process := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	process.Dir, process.Stderr = directory, openTestFile(t, logPath, os.O_CREATE|os.O_WRONLY)
	harness.RequireNoError(t, process.Start())
	waitForLog := func(text string) {
		harness.WaitUntil(t, "the mount logs "+text, func() error { return exec.Command("grep", "-q", text, logPath).Run() })
	}
	waitForLog("msg=mounted")
	harness.RequireNoError(t, process.Process.Signal(syscall.SIGHUP))
	waitForLog("reloaded the certificate")
	harness.RequireNoError(t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
}

func TestMountProcessEnds(t *testing.T) {
	fixture := newMountFixture(t)
	process := fixture.startProcess()
	_, err := openTestFile(t, fixture.getPath("open"), os.O_CREATE|os.O_WRONLY).WriteString("buffered")
	harness.RequireNoError(t, errors.Join(err, process.Process.Signal(syscall.SIGTERM), process.Wait()))
	expectErrno(t, "mkdir after SIGTERM", os.Mkdir(fixture.getPath("directory"), 0o755), syscall.ENOTCONN)

	process = fixture.startProcess()
	harness.RequireNoError(t, harness.CheckContent(fixture.getPath("open"), []byte("buffered")))
	harness.RequireNoError(t, process.Process.Kill())
	_ = process.Wait() // It reports the signal.

	process = fixture.startProcess() // It replaces the mount of the killed process.
	for node := range uint32(3) {
		fixture.cluster.StopNode(node + 1)
	}
	harness.RequireNoError(t, errors.Join(fixture.detachMount(), process.Wait()))
	if fixture.isMounted() {
		t.Error("still mounted after unmounting without nodes")
	}
}

func TestMountHelperCall(t *testing.T) {
	fixture := newMountFixture(t)
	callHelper := func(options string) *exec.Cmd {
		options += ",_netdev,x-systemd.automount,log_file=" + filepath.Join(t.TempDir(), "log")
		for _, flag := range sim.GetTracingFlags() {
			options += "," + strings.TrimPrefix(flag, "--")
		}
		return exec.Command(string(harness.Program), fixture.clusterPath, fixture.mountPoint, "-o", options)
	}
	certificate := "cert=" + fixture.certificatePath
	expectOutput(t, callHelper("rw"), false, "cert=FILE")
	expectOutput(t, callHelper("cert=/missing.pem"), false, "/missing.pem")
	expectOutput(t, callHelper(certificate+",fast"), false, `unknown mount option "fast"`)
	expectOutput(t, callHelper(certificate+",ro,block_cache_mib=64"), true, "")
	expectErrno(t, "mkdir in a read-only mount", os.Mkdir(fixture.getPath("directory"), 0o755), syscall.EROFS)
	expectOutput(t, callHelper(certificate), false, "already mounted")
	expectOutput(t, callHelper(certificate+",ro,subdir=/"), false, "already mounted")
	mountAll := exec.Command("bash", append([]string{"-c", `"$@"; exit`, "-a"}, callHelper(certificate+",ro").Args...)...)
	mountAll.Args[0] = "mount" // The helper's parent has the arguments of "mount -a".
	expectOutput(t, mountAll, true, "")
}

func TestCommandsResolvePaths(t *testing.T) {
	fixture := newMountFixture(t)
	fixture.startProcess()
	outsideLink := filepath.Join(t.TempDir(), "link")
	harness.RequireNoError(t, errors.Join(
		os.MkdirAll(fixture.getPath("shot/empty"), 0o755), os.WriteFile(fixture.getPath("shot/\xff"), []byte("123"), 0o644),
		os.Symlink(fixture.getPath("shot"), outsideLink), os.Symlink(outsideLink, fixture.getPath("link"))))
	runCommand := func(arguments ...string) *exec.Cmd {
		return fixture.newCommandIn("shot/empty", append([]string{string(harness.Program)}, arguments...)...)
	}
	for _, path := range []string{"../\xff", outsideLink + "/\xff", "../../link/\xff", "../../../mount point/shot/\xff"} {
		expectOutput(t, runCommand("where", path), true, "3 B at ")
	}
	expectOutput(t, runCommand("where", "missing"), false, "no such file")
	expectOutput(t, runCommand("where", "../../.."), false, "not inside a roamfs mount")
	expectOutput(t, runCommand("move", ".", "--to", "atlantis"), false, `unknown site "atlantis"`)
	expectOutput(t, runCommand("hold", "..", "--at", fixture.cluster.GetConfig(1).Sites[0].Name), true, "is held at")
	expectOutput(t, runCommand("where", ".", "--json"), true, `"held_at"`)
}

func TestPermissionsOfOtherUsers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start processes of other users")
	}
	const member, outsider, team = 2001, 2002, 3000
	fixture := newMountFixture(t)
	fixture.startProcess()
	harness.RequireNoError(t, errors.Join(
		os.Chmod(filepath.Dir(string(harness.Program)), 0o755),
		os.Mkdir(fixture.getPath("team"), 0), os.Chown(fixture.getPath("team"), 0, team), unix.Chmod(fixture.getPath("team"), 0o2770),
		os.WriteFile(fixture.getPath("setuid"), nil, 0), unix.Chmod(fixture.getPath("setuid"), 0o4777)))
	runAs := func(user uint32, script string) *exec.Cmd {
		return fixture.newShellCommand(user, map[uint32][]uint32{member: {team}}[user], script)
	}
	expectOutput(t, runAs(member, "umask 022; mkdir team/d; echo >team/d/f; stat -c %u:%g:%a team/d team/d/f"), true, "2001:3000:2755\n2001:3000:644")
	expectOutput(t, runAs(member, `$0 where team/d/f; $0 prefetch team --wait; $0 move team --to "$SITE" --wait`), true, "is owned by")
	expectOutput(t, runAs(outsider, "echo >>setuid; stat -c mode=%a setuid"), true, "mode=777")
	expectOutput(t, runAs(outsider, "$0 where team"), true, "owner")
	address := startServer(t, runAs(outsider, "exec $0 dashboard ."), findURL)
	expectResponse(t, "GET", address+"count.json?path=team", http.StatusOK, `"fragments_by_site":{"site1":1}`, `"partial":true`)
	expectResponse(t, "GET", address+"survey.json?offset=0&path=team", http.StatusUnprocessableEntity, "permission denied")
	for _, script := range []string{"cat team/d/f", "$0 where team/d", "$0 where -r .", "$0 prefetch team", `$0 move team --to "$SITE"`, `$0 hold team --at "$SITE"`} {
		expectOutput(t, runAs(outsider, script), false, "ermission denied")
	}
}
