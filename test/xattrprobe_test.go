package test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// Samba's module uses this number.
const ioctlTestXattrs = 0x52f4

func TestXattrProbeOfAPinnedDirectoryDoesNotWaitForTheHeal(t *testing.T) {
	run := startRemountRun(t, "--on-unreachable", "wait")
	parentPath, ownPath := run.GetPath("tokyo-1", "shows"), run.GetPath("tokyo-1", "shows", "shot")
	harness.RequireNoError(t, os.MkdirAll(ownPath, 0o755))
	run.RunCommand("hold", parentPath, "--at", "vancouver")
	run.RunCommand("hold", ownPath, "--at", "tokyo")
	parent, own := openTestFile(t, parentPath, os.O_RDONLY), openTestFile(t, ownPath, os.O_RDONLY)
	testXattrs := func(directory *os.File) error { return unix.IoctlSetInt(int(directory.Fd()), ioctlTestXattrs, 0) }
	harness.RequireNoError(t, testXattrs(parent))
	run.RunSimCommand("partition", "vancouver", "tokyo")
	defer run.RunSimCommand("heal")
	harness.WaitUntil(t, "the probe of the parent is refused", func() error {
		if err := testXattrs(parent); !errors.Is(err, syscall.EHOSTUNREACH) {
			return errors.Join(fmt.Errorf("expected %w", syscall.EHOSTUNREACH), err)
		}
		return nil
	})
	harness.RequireNoError(t, testXattrs(own))
}
