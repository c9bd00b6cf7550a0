package fusefs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/watchdog"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// mountPointVariable makes the test binary serve a memoryBackend at that path.
	mountPointVariable = "ROAMFS_TEST_MOUNT_POINT"
	// noExpireOnlyVariable makes it behave as on a kernel without FUSE_EXPIRE_ONLY.
	noExpireOnlyVariable = "ROAMFS_TEST_NO_EXPIRE_ONLY"
	// noSharedMappingVariable leaves out the capability that kernels before Linux 6.6 lack.
	noSharedMappingVariable = "ROAMFS_TEST_NO_SHARED_MAPPING"
	// directReadsVariable selects the default of Mount.HasCachedReads. The other mode is the harder one.
	directReadsVariable = "ROAMFS_TEST_DIRECT_READS"
	// untraceableVariable sets Mount.AllowsUntraceableCallers, as otherNamespaceSetting does.
	untraceableVariable = "ROAMFS_TEST_UNTRACEABLE"
	// waitVariable sets Mount.WaitsForHeal.
	waitVariable = "ROAMFS_TEST_WAIT"
	// cgroupVariable is the directory of the cgroup that it enters.
	cgroupVariable = "ROAMFS_TEST_CGROUP"
	// pageLimitVariable sets the limit of pages to testPageLimit.
	pageLimitVariable = "ROAMFS_TEST_PAGE_LIMIT"
	// longLeaseVariable makes each lease outlast the test.
	longLeaseVariable = "ROAMFS_TEST_LONG_LEASE"
	// pauseFileVariable is a path. If that exists, a new watchdog stops itself before it handles any signal.
	pauseFileVariable = "ROAMFS_TEST_PAUSE_FILE"
)

func TestMain(m *testing.M) {
	if _, err := os.Stat(os.Getenv(pauseFileVariable)); err == nil {
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // A process may signal itself.
	}
	watchdog.RunIfRequested()
	mountPoint := os.Getenv(mountPointVariable)
	if mountPoint == "" {
		os.Exit(m.Run())
	}
	if err := runDaemon(mountPoint); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// Daemon is the RPC service of the process that serves the mount.
type Daemon struct {
	activeReadCount atomic.Int64
	lookupCount     atomic.Int64
	*fusedev.Device
	backend       *memoryBackend
	fs            *fileSystem
	requestCounts [fusedev.OpcodeCount]atomic.Int64
	// nextDelay applies to one reply, between computing and writing it.
	nextDelay             atomic.Pointer[ReplyDelay]
	isDelayed, isReleased chan struct{}
	// nextReadHandler replaces the handler of one READ.
	nextReadHandler atomic.Pointer[fusedev.Handler]
}

// RemoteWrite writes Data at Offset and sets the size. It creates the file if necessary.
type RemoteWrite struct {
	Name         string
	Data         []byte
	Offset, Size int
	// Mode, if not 0, replaces the permission bits of an existing file.
	Mode uint32
	// IsExpired omits the recall.
	IsExpired bool
}

// ReplyDelay delays the next reply to Opcode.
type ReplyDelay struct {
	Opcode   uint32
	Duration time.Duration
	// IsBeforeHandler delays the request instead.
	IsBeforeHandler bool
	// IsHeld makes Duration begin at ReleaseReply.
	IsHeld bool
	// SkipCount is the number of such requests that pass first.
	SkipCount int
}

// Counts are the numbers of requests by opcode, of Handle.Sync calls, and of waits for a withheld lease.
type Counts struct {
	Requests       [fusedev.OpcodeCount]int64
	Syncs, Demands int64
	// AttributeChanges counts the calls of Backend.SetAttributes.
	AttributeChanges int64
	// WaitTimeouts is the total of Mount.GetWaitTimeoutCount.
	WaitTimeouts int64
}

func runDaemon(mountPoint string) error {
	if cgroup := os.Getenv(cgroupVariable); cgroup != "" {
		if err := os.WriteFile(filepath.Join(cgroup, "cgroup.procs"), []byte("0"), 0); err != nil {
			return err
		}
	}
	options := fusedev.Options{Source: "memory", Capabilities: capabilities | fuse.CAP_POSIX_ACL}
	if os.Getenv(directReadsVariable) == "" {
		options.Capabilities |= CachedReadCapabilities
	}
	if os.Getenv(noSharedMappingVariable) != "" {
		options.Capabilities &^= fuse.CAP_DIRECT_IO_ALLOW_MMAP
	}
	device, err := fusedev.Mount(mountPoint, options)
	if err != nil {
		return err
	}
	mount := &Mount{HasCachedReads: os.Getenv(directReadsVariable) == "", device: device, logger: slog.Default()}
	mount.AllowsUntraceableCallers = slices.Contains(os.Environ(), otherNamespaceSetting) || os.Getenv(untraceableVariable) != ""
	mount.WaitsForHeal = os.Getenv(waitVariable) != ""
	daemon := &Daemon{Device: mount.device, isDelayed: make(chan struct{}, 1), isReleased: make(chan struct{}, 1)}
	mount.cache = kernelcache.New(daemon, slog.Default())
	mount.SetRoot(fragment.RootID)
	mount.createLookahead()
	if err := mount.startWatchdog(mountPoint, false); err != nil {
		return err
	}
	daemon.backend = &memoryBackend{invalidator: mount.cache, names: map[string]uint64{}, files: map[uint64]*memoryFile{}, leased: map[uint64]bool{}, expiries: map[uint64]clock.Instant{}}
	if os.Getenv(pageLimitVariable) != "" {
		mount.cache.SetPageLimit(testPageLimit)
	}
	if os.Getenv(longLeaseVariable) != "" {
		daemon.backend.leaseExtension = time.Minute
	}
	daemon.fs = newFileSystem(mount, databaseBackend{daemon.backend})
	mount.cache.SetBackend(lookupCounter{cacheBackend{daemon.backend, daemon.fs}, &daemon.lookupCount})
	if err := rpc.Register(daemon); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		rpc.ServeConn(os.Stdin)
		close(daemon.isReleased)
		// A read-ahead may still need a lookup of the daemon's own, and would retry for a minute if nothing served that.
		for deadline := time.Now().Add(drainTimeout); daemon.activeReadCount.Load() > 0 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	}()
	err = mount.device.Serve(ctx, func(request *fusedev.Request) syscall.Errno {
		if request.Opcode < fusedev.OpcodeCount {
			daemon.requestCounts[request.Opcode].Add(1)
		}
		if request.Opcode == fusedev.OpRead {
			daemon.activeReadCount.Add(1)
			defer daemon.activeReadCount.Add(-1)
			if handle := daemon.nextReadHandler.Swap(nil); handle != nil {
				return (*handle)(request)
			}
		}
		daemon.applyDelay(request.Opcode, true)
		defer daemon.applyDelay(request.Opcode, false)
		return daemon.fs.serveRequest(request)
	})
	return errors.Join(err, mount.device.Unmount(), mount.device.Close(), mount.watchdog.Stop())
}

func (daemon *Daemon) applyDelay(opcode uint32, isBeforeHandler bool) {
	if delay := daemon.nextDelay.Load(); delay != nil && delay.Opcode == opcode && delay.IsBeforeHandler == isBeforeHandler && daemon.nextDelay.CompareAndSwap(delay, nil) {
		if delay.SkipCount > 0 {
			delay.SkipCount--
			daemon.nextDelay.Store(delay)
			return
		}
		if daemon.isDelayed <- struct{}{}; delay.IsHeld {
			<-daemon.isReleased
		}
		time.Sleep(delay.Duration)
	}
}

func (daemon *Daemon) CanExpireNames() bool {
	return os.Getenv(noExpireOnlyVariable) == "" && daemon.Device.CanExpireNames()
}

func (daemon *Daemon) WriteFile(write RemoteWrite, _ *bool) error {
	backend := daemon.backend
	backend.mutex.Lock()
	file := backend.files[backend.names[write.Name]]
	backend.mutex.Unlock()
	if file == nil {
		backend.changeRemotely(fragment.RootID, write.IsExpired, func() { backend.createLocked(write.Name).writeLocked(write.Data, write.Offset, write.Size) })
	} else {
		backend.changeRemotely(file.id, write.IsExpired, func() {
			file.writeLocked(write.Data, write.Offset, write.Size)
			file.mode = cmp.Or(write.Mode, file.mode)
		})
	}
	return nil
}

func (daemon *Daemon) RemoveName(name string, _ *bool) error {
	daemon.backend.changeRemotely(fragment.RootID, false, func() { delete(daemon.backend.names, name) })
	return nil
}

func (daemon *Daemon) DelayReply(delay ReplyDelay, _ *bool) error {
	daemon.nextDelay.Store(&delay)
	return nil
}

func (daemon *Daemon) WaitUntilDelayed(bool, *bool) error {
	<-daemon.isDelayed
	return nil
}

func (daemon *Daemon) ReleaseReply(bool, *bool) error {
	daemon.isReleased <- struct{}{}
	return nil
}

// TakeCounts returns the counts since the previous call.
func (daemon *Daemon) TakeCounts(_ bool, counts *Counts) error {
	for opcode := range counts.Requests {
		counts.Requests[opcode] = daemon.requestCounts[opcode].Swap(0)
	}
	counts.Syncs, counts.Demands = daemon.backend.syncCount.Swap(0), daemon.backend.demandCount.Swap(0)
	counts.AttributeChanges = daemon.backend.attributeChangeCount.Swap(0)
	counts.WaitTimeouts = daemon.fs.cache.GetWaitTimeoutCount()
	return nil
}

// testMount is a mount of a memoryBackend that another process serves.
type testMount struct {
	t       testing.TB
	root    string
	process *os.Process
	client  *rpc.Client
	// isKilled states that the test ends the process.
	isKilled bool
}

// startMount must not be used by a parallel test. Each child process closes a copy of every descriptor at its execve(2), which
// sends a FLUSH to the mounts of all running tests, writes their dirty pages back and delays their RELEASE requests.
func startMount(t testing.TB, environment ...string) *testMount {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	checkError(t, err)
	remote := os.NewFile(uintptr(sockets[1]), "remote")
	mount := &testMount{t: t, root: t.TempDir(), client: rpc.NewClient(os.NewFile(uintptr(sockets[0]), "local"))}
	command := exec.Command(os.Args[0])
	command.Env = append(append(os.Environ(), mountPointVariable+"="+mount.root, "GORACE=atexit_sleep_ms=0"), environment...)
	if slices.Contains(environment, otherNamespaceSetting) {
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	}
	command.Stdin, command.Stderr = remote, os.Stderr
	checkError(t, errors.Join(command.Start(), remote.Close()))
	mount.process = command.Process
	t.Cleanup(func() {
		if err := errors.Join(mount.client.Close(), command.Wait()); !mount.isKilled {
			checkError(t, err)
		}
	})
	mount.takeCounts() // The daemon answers once it has mounted.
	return mount
}

// runOnEachKernel runs test with and without FUSE_EXPIRE_ONLY.
func runOnEachKernel(t *testing.T, test func(*testing.T, *testMount)) {
	for name, environment := range map[string][]string{"this kernel": nil, "no EXPIRE_ONLY": {noExpireOnlyVariable + "=1"}} {
		t.Run(name, func(t *testing.T) {
			test(t, startMount(t, environment...))
		})
	}
}

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (mount *testMount) callDaemon(method string, argument any) {
	mount.t.Helper()
	checkError(mount.t, mount.client.Call("Daemon."+method, argument, new(bool)))
}

func (mount *testMount) takeCounts() (counts Counts) {
	mount.t.Helper()
	checkError(mount.t, mount.client.Call("Daemon.TakeCounts", false, &counts))
	return counts
}

func (mount *testMount) getPath(name string) string { return filepath.Join(mount.root, name) }

// addFile creates a file without a recall, so that its directory does not count as contended.
func (mount *testMount) addFile(name, content string) string {
	mount.callDaemon("WriteFile", RemoteWrite{Name: name, Data: []byte(content), Size: len(content), IsExpired: true})
	return mount.getPath(name)
}

func (mount *testMount) writeRemotely(name, content string) {
	mount.callDaemon("WriteFile", RemoteWrite{Name: name, Data: []byte(content), Size: len(content)})
}

func (mount *testMount) openFile(name string, flags int) *os.File {
	mount.t.Helper()
	file, err := os.OpenFile(mount.getPath(name), flags, 0o666)
	checkError(mount.t, err)
	mount.t.Cleanup(func() { _ = file.Close() })
	return file
}

// getSize returns -1 for a missing name.
func (mount *testMount) getSize(name string) int64 {
	mount.t.Helper()
	status, err := os.Stat(mount.getPath(name))
	if errors.Is(err, syscall.ENOENT) {
		return -1
	} else if err != nil {
		mount.t.Error(err)
		return -2
	}
	return status.Size()
}

func (mount *testMount) expectSize(name string, expected int64) {
	mount.t.Helper()
	if size := mount.getSize(name); size != expected {
		mount.t.Errorf("size of %q is %d, expected %d (-1 means missing)", name, size, expected)
	}
}

func (mount *testMount) expectContent(name, expected string) {
	mount.t.Helper()
	if content, err := os.ReadFile(mount.getPath(name)); err != nil || string(content) != expected {
		mount.t.Errorf("content of %q is %q (error %v), expected %q", name, content, err, expected)
	}
}
