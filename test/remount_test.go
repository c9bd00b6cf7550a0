package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/mount/remount"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// remountRun takes over the mount vancouver-1 of two sites.
type remountRun struct {
	*harness.Cluster
	t *testing.T
	// arguments is the command line of the first process, and process the one that serves the mount.
	arguments           []string
	process             int
	mountPoint, pidPath string

	load       *exec.Cmd
	loadInput  io.WriteCloser
	loadOutput *bufio.Scanner
}

func startRemountRun(t *testing.T, flags ...string) *remountRun {
	run := &remountRun{t: t, Cluster: harness.NewCluster(t), pidPath: filepath.Join(t.TempDir(), "pid")}
	run.RunSimCommand(append([]string{"up", "--detach", "--sites", "2", "--nodes-per-site", "1", "--shards", "4"}, flags...)...)
	run.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "4ms")
	run.process, run.mountPoint = run.ReadStatus().Sites[0].Mounts[0].PID, run.GetPath("vancouver-1")
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", run.process))
	harness.RequireNoError(t, err)
	run.arguments = strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")
	t.Cleanup(func() {
		if harness.RequireNoError(t, sim.DetachMounts(run.mountPoint)); t.Failed() {
			log, _ := os.ReadFile(run.pidPath + ".log") // No takeover may have begun.
			t.Logf("the new processes have logged:\n%s", log)
		}
		_ = syscall.Kill(run.process, syscall.SIGTERM) // It may have exited.
	})
	return run
}

func (run *remountRun) startLoad() {
	run.load = exec.CommandContext(run.t.Context(), "python3", "-B", "testdata/remount_load.py", run.mountPoint, run.GetPath("tokyo-1"))
	run.load.Stderr, run.load.Cancel = os.Stderr, func() error { return syscall.Kill(-run.load.Process.Pid, syscall.SIGKILL) }
	input, inputErr := run.load.StdinPipe()
	output, outputErr := run.load.StdoutPipe()
	harness.RequireNoError(run.t, errors.Join(inputErr, outputErr, run.load.Start()))
	if run.loadInput, run.loadOutput = input, bufio.NewScanner(output); !run.loadOutput.Scan() {
		run.t.Fatal("the load has failed at its start")
	}
}

func (run *remountRun) waitForLoad(step string) {
	run.t.Helper()
	if _, err := fmt.Fprintln(run.loadInput); err != nil || !run.loadOutput.Scan() {
		run.t.Fatalf("the load has failed after %s (error %v)", step, err)
	}
	run.t.Logf("after %s, the longest steps of the workers took %s s", step, run.loadOutput.Text())
}

func (run *remountRun) finishLoad() {
	harness.RequireNoError(run.t, errors.Join(run.loadInput.Close(), run.load.Wait()))
}

func (run *remountRun) newTakeoverCommand(flags ...string) *exec.Cmd {
	flags = append(flags, "--takeover", "--background", "--log-file", run.pidPath+".log", "--pid-file", run.pidPath)
	return exec.Command(run.arguments[0], slices.Concat(run.arguments[1:2], flags, run.arguments[2:])...)
}

func (run *remountRun) readProcess() {
	content, err := os.ReadFile(run.pidPath)
	harness.RequireNoError(run.t, err)
	run.process, err = strconv.Atoi(strings.TrimSpace(string(content)))
	harness.RequireNoError(run.t, err)
}

func (run *remountRun) takeOver() {
	run.t.Helper()
	previous, err := unix.PidfdOpen(run.process, 0)
	harness.RequireNoError(run.t, err)
	if output, err := run.newTakeoverCommand().CombinedOutput(); err != nil {
		run.t.Fatalf("the takeover has failed with %v: %s", err, output)
	}
	run.readProcess()
	harness.WaitUntil(run.t, "the old process has exited", func() error {
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(previous), Events: unix.POLLIN}}, 0); count != 1 {
			return errors.Join(errors.New("it is running"), err)
		}
		return unix.Close(previous)
	})
}

func TestTakeoversFailNoCall(t *testing.T) {
	run := startRemountRun(t)
	run.startLoad()
	for index := range 3 {
		run.takeOver()
		run.waitForLoad(fmt.Sprint("takeover ", index))
	}
	run.finishLoad()
	run.RequireCleanAudit("vancouver-1")
}

// runSuccessor takes stepCount steps of a successor, and keeps the descriptors that it receives. Its socket stays open.
func (run *remountRun) runSuccessor(stepCount int) *remount.Predecessor {
	ctx := run.t.Context()
	predecessor, err := remount.Connect(func(socketName string) error {
		_, err := control.Takeover.Invoke(ctx, run.mountPoint, control.TakeoverParameters{SocketName: socketName}, nil)
		return err
	})
	harness.RequireNoError(run.t, err)
	for _, step := range []func() error{
		func() error {
			_, descriptor, err := predecessor.ReceiveOffer(ctx)
			run.t.Cleanup(func() { _ = unix.Close(descriptor) })
			return err
		},
		func() error {
			_, err := predecessor.ReceiveKernelState(ctx)
			return err
		},
		func() error {
			_, _, err := predecessor.ReceiveState(ctx)
			return err
		},
	}[:stepCount] {
		harness.RequireNoError(run.t, step())
	}
	return predecessor
}

func TestMountContinuesAfterItsSuccessorFails(t *testing.T) {
	run := startRemountRun(t)
	run.startLoad()
	for stepCount := range 4 {
		run.runSuccessor(stepCount).Close()
		run.RunCommand("where", run.mountPoint)
		run.waitForLoad(fmt.Sprint("a failure after step ", stepCount))
	}
	run.takeOver()
	run.waitForLoad("the takeover")
	run.finishLoad()
}

func TestCommandsOutlastTakeovers(t *testing.T) {
	run := startRemountRun(t)
	ctx, stopCommands := context.WithCancel(t.Context())
	var commands sync.WaitGroup
	defer commands.Wait()
	defer stopCommands()
	for range 8 {
		commands.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if _, err := control.Locate.Invoke(t.Context(), run.mountPoint, struct{}{}, nil); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 2 {
		run.takeOver()
		run.runSuccessor(3).Close()
	}
}

func TestSuccessorKeepsNoDirectoryOrDescriptorOfItsCaller(t *testing.T) {
	run := startRemountRun(t)
	directory := t.TempDir()
	inherited, command := openTestFile(t, directory, os.O_RDONLY), run.newTakeoverCommand()
	command.Dir, command.ExtraFiles = directory, []*os.File{nil, nil, inherited}
	expectOutput(t, command, true, "")
	run.readProcess()
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", run.process))
	if err != nil || len(links) == 0 {
		t.Fatalf("the new process has no descriptors (error %v)", err)
	}
	for _, link := range append(links, fmt.Sprintf("/proc/%d/cwd", run.process)) {
		if target, _ := os.Readlink(link); target == directory { // The descriptor may have been closed.
			t.Errorf("%s is %s", link, target)
		}
	}
}

func TestStalledSuccessorCannotCommit(t *testing.T) {
	run := startRemountRun(t)
	file := openTestFile(t, run.mountPoint+"/file", os.O_CREATE|os.O_WRONLY)
	_, err := file.WriteString("before")
	harness.RequireNoError(t, err)
	predecessor := run.runSuccessor(3)
	defer predecessor.Close()
	_, err = file.WriteString(" and after") // It waits until the mount has given up.
	harness.RequireNoError(t, errors.Join(err, harness.CheckContent(run.GetPath("tokyo-1", "file"), []byte("before and after"))))
	if err := predecessor.Commit(); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("the late commit returned %v, expected EPIPE", err)
	}
}

func TestTakeoverKeepsBindMountsAndReportsEarlierLosses(t *testing.T) {
	run, bindPoint := startRemountRun(t), t.TempDir()
	harness.RequireNoError(t, errors.Join(os.MkdirAll(run.mountPoint+"/shot/sealed", 0o755), os.WriteFile(run.mountPoint+"/shot/sealed/frame", []byte("frame"), 0o644)))
	run.RunCommand("seal", run.mountPoint+"/shot/sealed", "--wait")
	directory := run.mountPoint + "/shot"
	if os.Geteuid() == 0 {
		harness.RequireNoError(t, unix.Mount(directory, bindPoint, "", unix.MS_BIND, ""))
		defer func() { harness.RequireNoError(t, unix.Unmount(bindPoint, unix.MNT_DETACH)) }()
		directory = bindPoint
	}
	sealed, locked := openTestFile(t, directory+"/sealed/frame", os.O_RDONLY), openTestFile(t, directory+"/locked", os.O_CREATE|os.O_RDWR)
	harness.RequireNoError(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX))

	// The other mount takes the lock while this one is paused.
	other := openTestFile(t, run.GetPath("tokyo-1", "shot", "locked"), os.O_RDWR)
	harness.RequireNoError(t, syscall.Kill(run.process, syscall.SIGSTOP))
	lockErr := unix.Flock(int(other.Fd()), unix.LOCK_EX)
	harness.RequireNoError(t, errors.Join(lockErr, syscall.Kill(run.process, syscall.SIGCONT)))
	_, err := locked.WriteString("unprotected")
	expectErrno(t, "a write under the lost lock", err, syscall.EIO)

	run.takeOver()
	_, err = locked.WriteString("unprotected")
	expectErrno(t, "that write after the takeover", err, syscall.EIO)
	if content, err := io.ReadAll(sealed); string(content) != "frame" {
		t.Errorf("the sealed file has %q (error %v), expected %q", content, err, "frame")
	}
	harness.RequireNoError(t, errors.Join(os.WriteFile(run.GetPath("tokyo-1", "shot", "new"), []byte("new"), 0o644), harness.CheckContent(directory+"/new", []byte("new"))))
}

func TestTakeoverIsRefused(t *testing.T) {
	run := startRemountRun(t)
	expectOutput(t, run.newTakeoverCommand("-o", "ro"), false, `-o is "nodev,nosuid,ro", but the mount has "nodev,nosuid"`)
	if command := run.newTakeoverCommand("--allow-untraceable-callers"); os.Geteuid() == 0 {
		expectOutput(t, exec.Command("setpriv", append([]string{"--bounding-set=-chown", "--inh-caps=-chown"}, command.Args...)...), false, "lacks the capabilities 0x1")
	}

	// The writes to a file of a site that is cut off cannot be saved, so they stay in this process.
	harness.RequireNoError(t, os.WriteFile(run.GetPath("tokyo-1", "file"), nil, 0o644))
	run.RunCommand("hold", run.GetPath("tokyo-1", "file"), "--at", "tokyo")
	run.RunCommand("move", run.GetPath("tokyo-1", "file"), "--to", "tokyo", "--wait")
	// The writer is another process, because each exec would close a copy of a descriptor of this one, and so save the file.
	const script = `import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
os.write(file, b"before")
print(flush=True)
sys.stdin.read()
os.write(file, b" and after")
os.close(file)`
	writer := exec.CommandContext(t.Context(), "python3", "-c", script, run.mountPoint+"/file")
	input, inputErr := writer.StdinPipe()
	output, outputErr := writer.StdoutPipe()
	writer.Stderr = os.Stderr
	harness.RequireNoError(t, errors.Join(inputErr, outputErr, writer.Start()))
	_, err := output.Read(make([]byte, 1))
	harness.RequireNoError(t, err)
	run.RunSimCommand("link", "vancouver", "tokyo", "--down")
	expectOutput(t, run.newTakeoverCommand(), false, "save the buffered writes")
	run.RunSimCommand("heal")
	harness.WaitUntil(t, "a takeover succeeds after the heal", func() error { return run.newTakeoverCommand().Run() })
	run.readProcess()
	harness.RequireNoError(t, errors.Join(input.Close(), writer.Wait(), harness.CheckContent(run.GetPath("tokyo-1", "file"), []byte("before and after"))))
}

func TestTakeoverAppliesTheReadAhead(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can set the read-ahead")
	}
	run := startRemountRun(t)
	expectOutput(t, run.newTakeoverCommand("--read-ahead-kib", "1024"), true, "")
	run.readProcess()
	expectOutput(t, exec.Command("sh", "-c", `cat /sys/class/bdi/$(mountpoint -d "$0")/read_ahead_kb`, run.mountPoint), true, "1024\n")
}

func TestTakeoverNeedsANode(t *testing.T) {
	run := startRemountRun(t)
	harness.RequireNoError(t, run.ControlProcess(sim.KindNode, "vancouver-1", sim.ActionKill))
	expectOutput(t, run.newTakeoverCommand(), false, "no node of the site in the cluster file has answered")
	harness.RequireNoError(t, syscall.Kill(run.process, 0))
}
