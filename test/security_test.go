package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestRootIsUnprivilegedUnderRootSquash(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can test what root may do")
	}
	const member, team = 2001, 3000
	trusted := newMountFixture(t)
	trusted.startProcess()
	squashed := *trusted
	squashed.mountPoint = filepath.Join(filepath.Dir(trusted.mountPoint), "squashed")
	squashed.certificatePath = trusted.cluster.WriteCertificate(pki.Identity{Role: pki.RoleMount, Site: 1, Name: "squashed", RootSquash: true})
	harness.RequireNoError(t, errors.Join(os.Mkdir(squashed.mountPoint, 0o755), os.Chmod(filepath.Dir(string(harness.Program)), 0o755)))
	t.Cleanup(func() { _ = squashed.detachMount() })
	squashed.startProcess()

	expectOutput(t, trusted.newShellCommand(0, nil, `umask 022; mkdir private team public; mkdir -m 777 open; echo secret >private/f; echo text >public/f
		echo secret >key; chmod 640 key; touch sticky open/f; touch setuid; chmod 4777 setuid; cp /bin/true program; chmod 711 program
		chown 2001 private; chmod 700 private; chown :3000 team; chmod 2770 team`), true, "")
	for _, script := range []string{
		"cat private/f", "ls private", "mkdir team/d", "stat -c %g team/d | grep 3000", "for i in $(seq 30); do echo $i >team/$i; done; chgrp 2001 team/1",
		"echo 1 >team/d/f; mv team/d team/e; rm -r team/e", "touch own; mv own own2; rm own2", "umask 222; echo text >team/readonly",
	} {
		expectOutput(t, squashed.newShellCommand(member, []uint32{team}, script), true, "")
	}
	for script, expected := range map[string]string{
		"cat public/f; ./program":                     "text",
		"echo 1 >new; stat -c %u:%g new; rm new":      "65534:65534",
		"mkdir d; chmod 700 d; mv d open/; rm open/f": "",
		"echo >>setuid; stat -c mode=%a setuid":       "mode=777",
		"$0 where public/f; $0 status .":              "healthy",
	} {
		expectOutput(t, squashed.newShellCommand(0, nil, script), true, expected)
	}
	expectOutput(t, squashed.newShellCommand(member, nil, `python3 -c "import os; file = os.open('open/tool', os.O_CREAT | os.O_WRONLY); os.write(file, b'code'); os.fchmod(file, 0o4755); os.close(file)"
		stat -c mode=%a open/tool`), true, "mode=4755")
	// The kernel would let root through a name that it has cached for member.
	expectOutput(t, squashed.newShellCommand(0, nil, "setpriv --reuid 2001 ls -l private private/f; stat private/f"), false, "stat: cannot stat")
	for _, script := range []string{
		"cat private/f", "ls private", "cat key", "echo >>public/f", "touch public/f", "touch public/new", "rm public/f", "mv public/f open/",
		"mv public/f public/g", "$0 where private/f", `$0 move public --to "$SITE"`, `$0 hold public --at "$SITE"`, "$0 prefetch key",
	} {
		expectOutput(t, squashed.newShellCommand(0, nil, script), false, "ermission denied")
	}
	for _, script := range []string{"chmod 666 key", "chown 65534 key", "touch mine; chown 0 mine", "rm sticky", "mv sticky open/", "ln key link", "mknod device c 1 3"} {
		expectOutput(t, squashed.newShellCommand(0, nil, script), false, "not permitted")
	}
	// The restore of a user's own file does not need the owner of its directory.
	expectOutput(t, trusted.newShellCommand(0, nil, "$0 seal team --as team-snapshot; rm team/30"), true, "")
	expectOutput(t, squashed.newShellCommand(member, []uint32{team}, "$0 restore team-snapshot/30 team"), true, "Restored 1 name")
	expectOutput(t, trusted.newShellCommand(0, nil, "mkdir -p open/show/shot; chown -R 2001 open/show; $0 quota set open/show/shot --files 10"), true, "")
	expectOutput(t, trusted.newShellCommand(member, nil, "$0 seal open/show"), false, "has a quota")
	expectOutput(t, squashed.newShellCommand(member, []uint32{0}, "cat key"), false, "ermission denied")
	expectOutput(t, squashed.newShellCommand(0, nil, "$0 fsck ."), false, "root squash")
	expectErrno(t, "truncate", os.Truncate(squashed.getPath("public/f"), 0), syscall.EACCES)
	expectErrno(t, "set a trusted attribute", unix.Setxattr(squashed.getPath("mine"), "trusted.name", nil, 0), syscall.EPERM)
	expectOutput(t, trusted.newShellCommand(0, nil, "cat public/f team/30 team/readonly; stat -c %a key"), true, "text\n30\ntext\n640")
}

// Every process gets a new certificate and has its old one revoked, while files are saved across the link.
func TestCertificatesAreRenewedAndRevoked(t *testing.T) {
	running := harness.StartCluster(t, buildTopology(2, 1))
	privatePath := filepath.Join(string(running.Directory), "private")
	harness.RequireNoError(t, os.Mkdir(running.GetPath("vancouver-1", "shot"), 0o755))
	running.RunCommand("hold", running.GetPath("vancouver-1", "shot"), "--at", "vancouver")

	var savedCount atomic.Int64
	var isStopped atomic.Bool
	var load errgroup.Group
	load.Go(func() (err error) {
		for ; err == nil && !isStopped.Load(); savedCount.Add(1) {
			name := fmt.Sprint("shot/", savedCount.Load())
			content := []byte(strings.Repeat(name, 20_000))
			if err = os.WriteFile(running.GetPath("tokyo-1", name), content, 0o644); err == nil {
				err = harness.CheckContent(running.GetPath("vancouver-1", name), content)
			}
		}
		isStopped.Store(true)
		return err
	})
	reloadCount := 0
	reloadProcesses := func() {
		running.ReadStatus().SignalProcesses(syscall.SIGHUP)
		reloadCount++
		harness.WaitUntil(t, "all processes have reloaded", func() error {
			if count := strings.Count(readLogs(t, running), "reloaded the certificate"); count < 8*reloadCount {
				return fmt.Errorf("the logs have %d reloads", count)
			}
			return nil
		})
	}
	oldSerials := renewCertificates(t, privatePath)
	reloadProcesses()
	revokeSerials(t, privatePath, oldSerials...)
	reloadProcesses()
	for target := savedCount.Load() + 3; savedCount.Load() < target && !isStopped.Load(); {
		time.Sleep(10 * time.Millisecond)
	}
	isStopped.Store(true)
	harness.RequireNoError(t, load.Wait())

	credentials, err := pki.LoadCredentials(filepath.Join(privatePath, "mount-tokyo-1.pem"))
	harness.RequireNoError(t, err)
	revokeSerials(t, privatePath, credentials.GetSerial())
	reloadProcesses()
	harness.WaitUntil(t, "the revoked mount is refused", func() error {
		if _, err := os.ReadFile(running.GetPath("tokyo-1", "shot/0")); !errors.Is(err, syscall.EHOSTUNREACH) {
			return errors.Join(errors.New("the read did not fail with EHOSTUNREACH"), err)
		}
		return nil
	})
	// The read can be refused for its extent, while the lease on the file still lasts.
	harness.WaitUntil(t, "the leases of the revoked mount have ended", func() error {
		if _, err := os.Stat(running.GetPath("tokyo-1", "shot/0")); !errors.Is(err, syscall.EHOSTUNREACH) {
			return errors.Join(errors.New("stat did not fail with EHOSTUNREACH"), err)
		}
		return nil
	})
	harness.RequireNoError(t, os.WriteFile(running.GetPath("vancouver-1", "shot/0"), nil, 0o644))
	if logs := readLogs(t, running); !strings.Contains(logs, "certificate is revoked") || !strings.Contains(logs, "on the nodes tokyo-") {
		t.Errorf("the logs name neither the revocation nor the nodes that do not answer:\n%s", logs)
	}
}

// renewCertificates replaces the certificates of a simulation's processes, and returns the old serials.
func renewCertificates(t *testing.T, privatePath string) (oldSerials []string) {
	paths, err := filepath.Glob(privatePath + "/*-[0-9].pem")
	harness.RequireNoError(t, err)
	config, err := cluster.Load(privatePath + "/admin.toml")
	harness.RequireNoError(t, err)
	for _, path := range paths {
		old, err := pki.LoadCredentials(path)
		harness.RequireNoError(t, err)
		identity := old.GetIdentity()
		expectOutput(t, exec.Command(string(harness.Program), "cert", "issue", "--cluster", privatePath+"/admin.toml", "--authority", privatePath+"/authority.pem",
			"--role", identity.Role.String(), "--name", identity.Name, "--site", config.GetSiteName(identity.Site), "--out", path+".new"), true, "")
		harness.RequireNoError(t, os.Rename(path+".new", path))
		oldSerials = append(oldSerials, old.GetSerial())
	}
	return oldSerials
}

func revokeSerials(t *testing.T, privatePath string, serials ...string) {
	paths, err := filepath.Glob(privatePath + "/*.toml")
	harness.RequireNoError(t, err)
	for _, path := range paths {
		config, err := cluster.Load(path)
		harness.RequireNoError(t, err)
		config.RevokedSerials = append(config.RevokedSerials, serials...)
		harness.RequireNoError(t, os.WriteFile(path, config.Format(), 0o600))
	}
}

func readLogs(t *testing.T, running *harness.Cluster) string {
	paths, err := filepath.Glob(running.Directory.GetLogDirectory() + "/*.log")
	harness.RequireNoError(t, err)
	var logs []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		logs = append(logs, content...)
	}
	return string(logs)
}
