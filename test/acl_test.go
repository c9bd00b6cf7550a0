package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestDefaultACLReplacesTheUmask(t *testing.T) {
	first, second := startTwoMounts(t)
	// The later creates in a directory are buffered, so the mount predicts what they inherit.
	expectOutput(t, first.newShellCommand(0, nil, `mkdir plain shot; setfacl -d -m u:2001:rwx,g::-,o::- shot; umask 027
		for name in 1 2 3 4 5; do exec 3>shot/$name 4>plain/$name; stat -Lc %a /dev/fd/3 /dev/fd/4; done | sort -u | xargs`), true, "640 660")
	expectOutput(t, first.newShellCommand(0, nil, "umask 077; mkdir shot/d plain/d; mkfifo shot/p plain/p; stat -c %a shot/[dp] plain/[dp] | xargs"), true, "770 660 700 600")
	expectOutput(t, second.newShellCommand(firstUID, nil, "cd shot; for name in 1 2 3 4 5 d/new; do echo >>$name; done; echo written"), true, "written")
	expectOutput(t, second.newShellCommand(secondUID, []uint32{0}, "cat shot/5"), false, "Permission denied")
	// cp -p removes the inherited entries, and sets the mode, with an ACL of three entries.
	expectOutput(t, first.newShellCommand(0, nil, "cp -p plain/[1-5] shot/d; cp -p shot/[1-5] plain/d; mkdir copy; cp -p plain/[1-5] copy"), true, "")
	expectOutput(t, second.newShellCommand(0, nil, "stat -c %A shot/d/[1-5] copy/* | sort -u | xargs; getfacl -s shot/d/[1-5] copy/*; echo end"), true, "-rw-r-----\nend")
	expectOutput(t, second.newShellCommand(0, nil, "getfacl -cnE plain/d/5 | xargs"), true, "user::rw- user:2001:rwx group::--- mask::rw- other::---")
}

func TestCommandsKeepAndObeyACLs(t *testing.T) {
	first, second := startTwoMounts(t)
	expectOutput(t, first.newShellCommand(0, nil, `mkdir -p shot/inner; echo text >shot/inner/scene; chmod -R o= shot
		setfacl -R -m u:2001:rwX,g::-,d:u:2001:rwX shot; (cd shot; getfacl -Rn .) >expected`), true, "")
	checkTree := func(name string) {
		t.Helper()
		expectOutput(t, second.newShellCommand(0, nil, "cd "+name+"; getfacl -Rn . | diff - ../expected"), true, "")
		expectOutput(t, second.newShellCommand(firstUID, nil, "cat "+name+"/inner/scene"), true, "text")
		expectOutput(t, second.newShellCommand(secondUID, []uint32{0}, "cat "+name+"/inner/scene"), false, "Permission denied")
	}
	expectOutput(t, first.newShellCommand(secondUID, []uint32{0}, "$0 prefetch shot --wait"), false, "permission denied")
	expectOutput(t, first.newShellCommand(firstUID, nil, "mkdir own; $0 seal shot --as own/snapshot; mv own/snapshot ."), true, "")
	checkTree("snapshot")
	expectOutput(t, first.newShellCommand(0, nil, "$0 chmod -R g-w shot; getfacl -cn shot/inner/scene | grep mask"), true, "mask::r--")
	expectOutput(t, first.newShellCommand(firstUID, nil, "$0 rm -r shot/inner"), false, "ermission denied")
	expectOutput(t, first.newShellCommand(0, nil, "$0 rm -r shot; $0 restore snapshot shot; $0 unseal snapshot"), true, "")
	checkTree("shot")
	checkTree("snapshot")
	expectOutput(t, first.newShellCommand(firstUID, nil, "$0 rm -r shot/inner"), true, "")
}

func TestDescriptorShowsAnotherMountsACLChange(t *testing.T) {
	first, second := startTwoMounts(t)
	harness.RequireNoError(t, os.Mkdir(first.getPath("shot"), 0o755))
	descriptorPath := fmt.Sprint("/proc/self/fd/", openTestFile(t, second.getPath("shot"), os.O_RDONLY).Fd(), "/")
	if acls := describeACLs(t, descriptorPath); acls != "" {
		t.Errorf("a new directory has%s", acls)
	}
	time.Sleep(time.Second) // The attributes expire, so the first recall has only the kernel's ACLs to invalidate.
	for _, user := range []string{"2001", "2002", "2003"} {
		expectOutput(t, first.newShellCommand(0, nil, "setfacl -m u:"+user+":r,d:u:"+user+":r shot"), true, "")
		if actual, expected := describeACLs(t, descriptorPath), describeACLs(t, first.getPath("shot")); actual != expected {
			t.Errorf("after the entry of user %s, the descriptor has%s, expected%s", user, actual, expected)
		}
	}
}

func TestPathPinHasTheCurrentACL(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	owned, pinned := cluster.GetPath("vancouver-1", "show"), cluster.GetPath("tokyo-1", "show")
	harness.RequireNoError(t, errors.Join(os.MkdirAll(owned+"/shot", 0o755), os.WriteFile(owned+"/shot/scene", nil, 0o644)))
	cluster.RunCommand("move", owned+"/shot", "--to", "tokyo", "--wait")
	root := int(openTestFile(t, filepath.Dir(pinned), os.O_RDONLY).Fd())
	openScene := func(uid uintptr) error {
		return runAsUser(uid, func() error { return openAndClose(root, "show/shot/scene", os.O_RDONLY) })
	}
	harness.RequireNoError(t, openScene(secondUID))
	harness.RequireNoError(t, exec.Command("setfacl", "-m", "u:2001:rx,o::-", owned).Run())
	cluster.RunSimCommand("partition", "tokyo", "vancouver")

	// The refusal also shows that tokyo's leases have ended, so only its pin can answer.
	expectErrno(t, "remove the ACL in the cut", syscall.Removexattr(owned, permission.AccessACLXattr), syscall.EHOSTUNREACH)
	harness.RequireNoError(t, openScene(firstUID))
	expectErrno(t, "open by a user without an entry", openScene(secondUID), syscall.EACCES)
	if actual, expected := describeACLs(t, pinned), describeACLs(t, owned); actual != expected {
		t.Errorf("the pin has%s, expected%s", actual, expected)
	}
}

func TestMountWithoutKernelACLsStillDenies(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	fixture := newMountFixture(t)
	fixture.extraFlags = []string{"-o", "noacl"}
	fixture.startProcess()
	expectOutput(t, fixture.newShellCommand(0, nil, `mkdir -p shot/denied; echo text >shot/scene; cp shot/scene shot/denied
		setfacl -m u:2001:- shot/scene shot/denied; $0 seal shot --as snapshot`), true, "")
	for _, tree := range []string{"shot", "snapshot"} {
		expectOutput(t, fixture.newShellCommand(secondUID, nil, "cd "+tree+"; cat scene denied/scene | xargs"), true, "text text")
		for _, script := range []string{"cat scene", "stat denied/scene"} {
			expectOutput(t, fixture.newShellCommand(firstUID, nil, "cd "+tree+"; "+script), false, "Permission denied")
		}
	}
}
