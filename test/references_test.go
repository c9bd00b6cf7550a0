package test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// unlinkedReferences has the flags of a descriptor for each name that createReferencedNames makes.
var unlinkedReferences = map[string]int{"fifo": os.O_RDWR, "path": unix.O_PATH, "open": os.O_RDONLY, "directory": unix.O_PATH}

func createReferencedNames(t *testing.T, directory string) {
	harness.RequireNoError(t, errors.Join(os.MkdirAll(directory+"/directory", 0o755), syscall.Mkfifo(directory+"/fifo", 0o644)))
	for _, name := range []string{"path", "open", "unused"} {
		harness.RequireNoError(t, os.WriteFile(directory+"/"+name, []byte("content"), 0o644))
	}
}

func TestUnlinkedFragmentsLastAsLongAsTheirReferences(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	var references []*os.File
	for _, user := range []string{"vancouver-1", "tokyo-1"} {
		createReferencedNames(t, cluster.GetPath("vancouver-1", user))
		for name, flags := range unlinkedReferences {
			file, err := os.OpenFile(cluster.GetPath(user, user, name), flags, 0)
			harness.RequireNoError(t, err)
			t.Cleanup(func() { _ = file.Close() })
			references = append(references, file)
		}
		harness.RequireNoError(t, harness.CheckContent(cluster.GetPath(user, user, "unused"), []byte("content")))
		harness.RequireNoError(t, os.RemoveAll(cluster.GetPath("vancouver-1", user)))
	}
	waitForFragments := func(expected int) {
		harness.WaitUntil(t, "the unreferenced fragments are freed", func() error {
			audit, err := harness.Program.AuditCluster(t.Context(), cluster.GetPath("vancouver-1"))
			if err == nil && audit.Fragments > int64(expected) {
				err = fmt.Errorf("fsck counts %d fragments, expected %d", audit.Fragments, expected)
			}
			return err
		})
	}
	// The root stays, and so does the parent of each referenced dentry.
	waitForFragments(1 + 2 + len(references))
	time.Sleep(6 * time.Second) // Every shard has then asked about its orphans.
	for _, file := range references {
		var status unix.Stat_t
		if err := unix.Fstat(int(file.Fd()), &status); err != nil || status.Nlink != 0 {
			t.Errorf("fstat of %s returned %d links and error %v, expected 0 links", file.Name(), status.Nlink, err)
		}
		if status.Mode&syscall.S_IFMT == syscall.S_IFREG {
			harness.RequireNoError(t, harness.CheckContent(fmt.Sprint("/proc/self/fd/", file.Fd()), []byte("content")))
		}
		harness.RequireNoError(t, file.Close())
	}
	waitForFragments(1)
}

func TestMountPointSurvivesChangesOfOtherMounts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a tmpfs needs root")
	}
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	mountPoint := cluster.GetPath("vancouver-1", "job/scratch")
	harness.RequireNoError(t, errors.Join(os.MkdirAll(mountPoint, 0o755), os.MkdirAll(cluster.GetPath("vancouver-1", "library/asset"), 0o755)))
	harness.RequireNoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=1m"))
	defer syscall.Unmount(mountPoint, syscall.MNT_DETACH) //nolint:errcheck // It fails only if the test has.
	harness.RequireNoError(t, os.WriteFile(mountPoint+"/marker", nil, 0o644))
	for _, changed := range []string{"library/new", "job/new", "new"} {
		time.Sleep(3 * time.Second) // The kernel caches names only in a directory that was unchanged for 2 s.
		_, err := os.Stat(cluster.GetPath("vancouver-1", "library/asset"))
		harness.RequireNoError(t, errors.Join(err, harness.CheckContent(mountPoint+"/marker", nil)))
		harness.RequireNoError(t, os.WriteFile(cluster.GetPath("tokyo-1", changed), nil, 0o644))
		harness.RequireNoError(t, harness.CheckContent(mountPoint+"/marker", nil))
	}
}
