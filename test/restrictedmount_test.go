package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// startWriterAndSecondMount is startTwoMounts whose first mount runs script before configure prepares the second.
func startWriterAndSecondMount(t *testing.T, script string, configure func(second *mountFixture)) (first, second *mountFixture) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	first = newMountFixture(t)
	second = new(*first)
	second.mountPoint = filepath.Join(filepath.Dir(first.mountPoint), "second")
	harness.RequireNoError(t, os.Mkdir(second.mountPoint, 0o755))
	t.Cleanup(func() { _ = second.detachMount() })
	first.startProcess()
	expectOutput(t, first.newShellCommand(0, nil, script), true, "")
	configure(second)
	second.startProcess()
	return first, second
}

func TestReadOnlyCertificateReadsAndChangesNothing(t *testing.T) {
	first, second := startWriterAndSecondMount(t, `mkdir shot; echo text >shot/scene; seq 200000 >shot/large
		sqlite3 shot/database 'create table t (x); insert into t values (42)'; $0 seal shot --as snapshot`, func(second *mountFixture) {
		second.certificatePath = second.cluster.WriteCertificate(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "reader", IsReadOnly: true})
	})
	expectOutput(t, second.newShellCommand(0, nil, `$0 where -r shot; $0 where -r snapshot; $0 prefetch shot --wait; $0 status .; $0 trash list shot
		seq 200000 | cmp - shot/large; cmp shot/large snapshot/large; flock -s shot/scene cat shot/scene; sqlite3 shot/database 'select x from t'`), true, "text\n42")
	expectOutput(t, first.newShellCommand(0, nil, "echo changed >shot/scene"), true, "")
	expectOutput(t, second.newShellCommand(0, nil, "touch new"), false, "Read-only")

	// Only the nodes are left to refuse.
	harness.RequireNoError(t, unix.Mount("", second.mountPoint, "", unix.MS_REMOUNT, ""))
	for _, script := range []string{
		"touch new", "echo >>shot/scene", "rm shot/scene", "mv shot other", "chmod 0 shot", "setfacl -m u:1:r shot/scene",
		"$0 rm -r shot", "$0 seal shot --as copy", "$0 unseal snapshot", `$0 hold shot --at "$SITE"`,
	} {
		expectOutput(t, second.newShellCommand(0, nil, script), false, "ead-only")
	}
	expectOutput(t, second.newShellCommand(0, nil, "cat shot/scene; ls | xargs"), true, "changed\nshot snapshot\n")
}

func TestMountOfASubdirectory(t *testing.T) {
	first, second := startWriterAndSecondMount(t, "mkdir -p shows/alpha/a/inner shows/alpha/b shows/beta; echo text >shows/alpha/scene", func(second *mountFixture) {
		for text, expected := range map[string]string{"shows/gamma": "no such file", "shows/alpha/scene": "not a directory"} {
			second.extraFlags = []string{"-o", "subdir=" + text}
			arguments := second.getMountArguments()
			expectOutput(t, exec.Command(arguments[0], arguments[1:]...), false, expected)
		}
		second.extraFlags = []string{"-o", "subdir=/shows/alpha/"}
	})
	runScript := func(fixture *mountFixture, script, expected string) {
		t.Helper()
		expectOutput(t, fixture.newShellCommand(0, nil, script), true, expected)
	}
	runScript(second, "ls | xargs; cat scene; echo saved >b/new; mv b/new new; ls ../second | xargs", "a b scene\ntext\na b new scene\n")
	runScript(first, "cat shows/alpha/new; rm shows/alpha/new; chmod 751 shows/alpha", "saved")
	runScript(second, "test ! -e new; stat -c %a .", "751")
	runScript(second, "$0 where scene; $0 where ../second/a; $0 seal a --as snapshot; $0 chmod -R 700 b; echo scene | $0 prefetch --files-from - --wait", "")
	runScript(first, "ls shows/alpha/snapshot; stat -c %a shows/alpha/b", "inner\n700")

	// A working directory follows a rename inside the subdirectory, and is stale after one to the outside.
	inner := int(openTestFile(t, second.getPath("a/inner"), os.O_RDONLY).Fd())
	runScript(first, "cd shows/alpha; mv a/inner b; touch b/sibling", "")
	harness.RequireNoError(t, openAndClose(inner, "../sibling", os.O_RDONLY))
	runScript(first, "cd shows; mv alpha/b/inner beta; touch beta/sibling", "")
	expectErrno(t, "open above a directory that has left", openAndClose(inner, "../sibling", os.O_RDONLY), syscall.ESTALE)

	runScript(first, "mv shows/alpha renamed; echo changed >renamed/scene", "")
	arguments := append(second.getMountArguments(), "--takeover", "--background", "--log-file", filepath.Join(t.TempDir(), "log"))
	expectOutput(t, exec.Command(arguments[0], arguments[1:]...), true, "")
	runScript(second, "cat scene; mkdir later; ls -d later", "changed\nlater")
}

func TestMountOfASealedSubdirectory(t *testing.T) {
	_, second := startWriterAndSecondMount(t, "mkdir -p shot/inner; echo text >shot/inner/scene; $0 seal shot --as snapshot", func(second *mountFixture) {
		second.extraFlags = []string{"--subdir", "snapshot"}
	})
	expectOutput(t, second.newShellCommand(0, nil, "$0 where inner/scene; cd inner; cat ../inner/scene"), true, "text")
	expectOutput(t, second.newShellCommand(0, nil, "touch new"), false, "Read-only")
}

func TestMountOfAReplacedSubdirectoryFails(t *testing.T) {
	for name, scenario := range map[string]struct{ before, after string }{
		"seal":               {"", "$0 seal shows/alpha/shot"},
		"seal of ancestor":   {"", "$0 seal shows"},
		"unseal":             {"$0 seal shows/alpha/shot", "$0 unseal shows/alpha/shot"},
		"unseal of ancestor": {"$0 seal shows/alpha", "$0 unseal shows/alpha"},
		"absorption":         {"$0 seal shows/alpha", "$0 seal shows"},
		"renamed ancestor":   {"mkdir archive", "mv shows archive; cat ../second/scene; $0 seal archive"},
		"removal":            {"", "$0 rm -r shows; mkdir -p shows/alpha/shot"},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := startWriterAndSecondMount(t, "mkdir -p shows/alpha/shot; echo text >shows/alpha/shot/scene; "+scenario.before, func(second *mountFixture) {
				second.extraFlags = []string{"--subdir", "shows/alpha/shot"}
			})
			reader := second.startStatementRunner()
			reader.expectResult("file = os.open('scene', os.O_RDONLY)", "ok")
			expectOutput(t, first.newShellCommand(0, nil, "cat ../second/scene; "+scenario.after), true, "text")
			reader.expectResult(fmt.Sprintf("os.stat(%q)", second.getPath("scene")), "ESTALE")
			reader.expectResult("assert mmap.mmap(file, 0, prot=mmap.PROT_READ)[:] == b'text\\n'; os.close(file); os.chdir('/')", "ok")
			arguments := append(second.getMountArguments(), "--takeover", "--background", "--log-file", filepath.Join(t.TempDir(), "log"))
			expectOutput(t, exec.Command(arguments[0], arguments[1:]...), true, "")
			reader.expectResult(fmt.Sprintf("os.listdir(%q)", second.mountPoint), "ESTALE")
			expectOutput(t, exec.Command("umount", second.mountPoint), true, "")
		})
	}
}
