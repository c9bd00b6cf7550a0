package test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestStrictStatRefusesOnlyTheRemoteAncestorInACut(t *testing.T) {
	if !procfs.CanReadStacks() {
		t.Skip("--strict-stat needs CAP_SYS_ADMIN")
	}
	mount := newMountFixtureWithOptions(t, testcluster.Options{SiteCount: 2})
	mount.extraFlags = []string{"--strict-stat"}
	mount.startProcess()
	remoteSite := mount.cluster.GetConfig(1).Sites[1].Name
	script := fmt.Sprintf("mkdir -p show/shot; echo old >show/shot/scene; $0 hold show --at %s; $0 hold show/shot --at $SITE", remoteSite)
	expectOutput(t, mount.newShellCommand(0, nil, script), true, "")
	show := openTestFile(t, mount.getPath("show"), os.O_RDONLY)
	mount.cluster.SetSiteDown(2, true)
	defer mount.cluster.SetSiteDown(2, false)
	checkRefusals := func() error {
		_, pathErr := os.Stat(show.Name())
		_, descriptorErr := show.Stat()
		if !errors.Is(pathErr, syscall.EHOSTUNREACH) || !errors.Is(descriptorErr, syscall.EHOSTUNREACH) {
			return fmt.Errorf("stat and fstat have the errors %w and %w, expected EHOSTUNREACH", pathErr, descriptorErr)
		}
		return nil
	}
	harness.WaitUntil(t, "the lease on the ancestor has ended", checkRefusals)
	for index := range 20 {
		content := fmt.Append(nil, index)
		harness.RequireNoError(t, os.WriteFile(mount.getPath("show/shot/scene"), content, 0o644))
		_, err := os.Stat(mount.getPath("show/shot"))
		harness.RequireNoError(t, errors.Join(err, harness.CheckContent(mount.getPath("show/shot/scene"), content), checkRefusals()))
	}
	mount.cluster.SetSiteDown(2, false)
	harness.WaitUntil(t, "stat succeeds after the heal", func() error {
		_, err := show.Stat()
		return err
	})
}
