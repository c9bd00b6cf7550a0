package fusefs

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// keptDirectory is the name of a directory below the root, which keeps no names. All directories of a memoryBackend have the same entries.
const keptDirectory = "kept"

var keptDirectoryID = fragment.NewID(1, 0, 1<<20, true)

func (daemon *Daemon) AddKeptDirectory(bool, *bool) error {
	daemon.backend.changeRemotely(fragment.RootID, true, func() { daemon.backend.names[keptDirectory] = keptDirectoryID })
	return nil
}

// CreateInKeptDirectory is another mount's creation of an empty file.
func (daemon *Daemon) CreateInKeptDirectory(name string, _ *bool) error {
	daemon.backend.changeRemotely(keptDirectoryID, false, func() { daemon.backend.createLocked(name) })
	return nil
}

// startKeptMount returns a mount whose paths are relative to keptDirectory.
func startKeptMount(t *testing.T, environment ...string) *testMount {
	mount := startMount(t, environment...)
	mount.callDaemon("AddKeptDirectory", true)
	mount.root = mount.getPath(keptDirectory)
	return mount
}

// cacheMissingNames returns once the kernel has cached each of names as missing, and their lease has ended.
func (mount *testMount) cacheMissingNames(names ...string) {
	mount.t.Helper()
	// A reply that is written late is revoked, so this can take several attempts.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(memoryLeaseDuration) {
		mount.takeCounts() // One LOOKUP is that of the directory.
		for _, name := range names {
			mount.expectSize(name, -1)
		}
		if mount.takeCounts().Requests[fusedev.OpLookup] == 1 {
			return
		}
	}
	mount.t.Fatalf("the kernel looks one of %q up again after each lease, expected no request", names)
}

func TestMissingNameThatIsCreatedAfterItsLeaseIsFound(t *testing.T) {
	for name, findName := range map[string]func(mount *testMount, directory *os.File) error{
		"stat": func(mount *testMount, _ *os.File) error { return unix.Stat(mount.getPath("name"), new(unix.Stat_t)) },
		"relative to a descriptor": func(_ *testMount, directory *os.File) error {
			return unix.Fstatat(int(directory.Fd()), "name", new(unix.Stat_t), 0)
		},
		"after a stat of the directory": func(mount *testMount, directory *os.File) error {
			_, err := directory.Stat()
			return errors.Join(err, unix.Access(mount.getPath("name"), unix.F_OK))
		},
		"after a change of the directory's times": func(mount *testMount, directory *os.File) error {
			return errors.Join(unix.Futimes(int(directory.Fd()), nil), unix.Access(mount.getPath("name"), unix.F_OK))
		},
	} {
		t.Run(name, func(t *testing.T) {
			mount := startKeptMount(t)
			directory := mount.openFile(".", os.O_RDONLY)
			mount.cacheMissingNames("name", "other")
			time.Sleep(memoryLeaseDuration)
			mount.addFile("name", "1")
			checkError(t, findName(mount, directory))
			mount.expectSize("other", -1)
		})
	}
}

func TestMissingNameThatIsCreatedUnderALaterLeaseIsFound(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"attributes have a timeout": 0, "attributes have expired": memoryLeaseDuration} {
		t.Run(name, func(t *testing.T) {
			mount := startKeptMount(t)
			mount.cacheMissingNames("remote", "local")
			time.Sleep(idleDuration)
			mount.callDaemon("CreateInKeptDirectory", "remote")
			mount.expectSize("remote", 0)
			checkError(t, os.WriteFile(mount.getPath("local"), []byte("22"), 0o666))
			mount.expectSize("local", 2)
		})
	}
}

// failingProber is that of a mount which cannot walk to the directory.
type failingProber struct{}

func (failingProber) RevalidateName(kernelcache.Name)  {}
func (failingProber) IsUncached(kernelcache.Name) bool { return false }

func (daemon *Daemon) DisableProbes(bool, *bool) error {
	daemon.fs.cache.SetNameProber(failingProber{})
	return nil
}

// Each call holds the lock that the expiration needs, and no timeout ends the outdated name.
func TestCallsUnderTheLockOfADirectoryWithKeptNamesSucceed(t *testing.T) {
	for name, hasProbes := range map[string]bool{"with probes": true, "without probes": false} {
		t.Run(name, func(t *testing.T) {
			mount := startKeptMount(t)
			if !hasProbes {
				mount.callDaemon("DisableProbes", true)
			}
			for index := range cachedNameCount {
				mount.expectSize(formatFrameName(index), -1)
			}
			mount.expectSize("created", -1)
			var calls sync.WaitGroup
			mount.runDuringDelayedReply(ReplyDelay{Opcode: fusedev.OpLookup, IsHeld: true}, func() { mount.getSize("lock holder") }, func() {
				for index := range queuedCallCount {
					calls.Go(func() {
						if err := syscall.Mknod(mount.getPath(formatFrameName(index)), syscall.S_IFIFO|0o666, 0); err != nil {
							t.Errorf("mknod of %q: %v", formatFrameName(index), err)
						}
					})
				}
				time.Sleep(queueDelay)
				mount.callDaemon("CreateInKeptDirectory", "created")
				calls.Go(func() { mount.expectSize("created", 0) })
			})
			calls.Wait()
			if count := mount.takeCounts().WaitTimeouts; hasProbes && count != 0 {
				t.Errorf("a timeout has ended %d waits, expected none", count)
			}
		})
	}
}
