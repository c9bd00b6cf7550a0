package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// statementRunner is a Python process. Unlike this one, it has no children, whose closes would save its files.
type statementRunner struct {
	t      *testing.T
	input  io.Writer
	output *bufio.Scanner
}

func (fixture *mountFixture) startStatementRunner() *statementRunner {
	t := fixture.t
	const script = `import errno, fcntl, mmap, os, sys
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)`
	command := fixture.newCommandIn(".", "python3", "-I", "-c", script)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	command.Stderr = os.Stderr
	harness.RequireNoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() { _, _ = input.Close(), command.Wait() }) // Its mount may have been killed.
	return &statementRunner{t, input, bufio.NewScanner(output)}
}

// expectResult runs statement. expected is "ok" or the name of an errno.
func (runner *statementRunner) expectResult(statement, expected string) {
	runner.t.Helper()
	_, err := fmt.Fprintln(runner.input, statement)
	if runner.output.Scan(); err != nil || runner.output.Text() != expected {
		runner.t.Fatalf("%s: got %q (error %v), expected %q", statement, runner.output.Text(), err, expected)
	}
}

// startMountPair returns two mounts of one site, and the process of the second.
func startMountPair(t *testing.T) (first, second *mountFixture, secondProcess *os.Process) {
	first = newMountFixture(t)
	second = new(*first)
	second.mountPoint = filepath.Join(filepath.Dir(first.mountPoint), "second")
	harness.RequireNoError(t, os.Mkdir(second.mountPoint, 0o755))
	t.Cleanup(func() { _ = second.detachMount() })
	first.startProcess()
	return first, second, second.startProcess().Process
}

func TestUnlockSavesWhatTheLockProtected(t *testing.T) {
	first, second, process := startMountPair(t)
	const lock, store = "fcntl.lockf(file, fcntl.LOCK_EX); ", "mapping = mmap.mmap(file, 0); mapping[:3] = b'new'; "
	scenarios := map[string]string{
		"store":     lock + store + "fcntl.lockf(file, fcntl.LOCK_UN)",
		"write":     lock + "os.write(file, b'new'); fcntl.lockf(file, fcntl.LOCK_UN)",
		"downgrade": lock + store + "fcntl.lockf(file, fcntl.LOCK_SH)",
		"close":     lock + store + "os.close(os.open(name, os.O_RDONLY))",
		"flock":     "fcntl.flock(file, fcntl.LOCK_EX); " + store + "fcntl.flock(file, fcntl.LOCK_UN)",
		"log":       "log, file = file, os.open('index', os.O_RDWR); " + lock + "os.write(log, b'new'); " + store + "fcntl.lockf(file, fcntl.LOCK_UN)",
	}
	harness.RequireNoError(t, os.WriteFile(first.getPath("index"), []byte("old"), 0o644))
	for name := range scenarios {
		harness.RequireNoError(t, os.WriteFile(first.getPath(name), []byte("old"), 0o644))
	}
	for name, statement := range scenarios {
		second.startStatementRunner().expectResult(fmt.Sprintf("name = %q; file = os.open(name, os.O_RDWR); %s", name, statement), "ok")
	}
	harness.RequireNoError(t, process.Kill())
	for name := range scenarios {
		if err := harness.CheckContent(first.getPath(name), []byte("new")); err != nil {
			t.Error(err)
		}
	}
}

func TestFenceOfALockOnAMappingEndsTheOtherLocks(t *testing.T) {
	first, second, process := startMountPair(t)
	survivor, victim := first.startStatementRunner(), second.startStatementRunner()
	survivor.expectResult("names = 'mapped', 'written'; files = [os.open(name, os.O_RDWR | os.O_CREAT) for name in names]", "ok")
	survivor.expectResult("for file in files: os.write(file, b'old'); os.fsync(file); fcntl.lockf(file, fcntl.LOCK_SH, 1, 128)", "ok")
	victim.expectResult("files = [os.open(name, os.O_RDWR) for name in ('mapped', 'written')]; mapping = mmap.mmap(files[0], 0); mapping[0]", "ok")
	victim.expectResult("for file in files: fcntl.lockf(file, fcntl.LOCK_EX, 1, 120)", "ok")
	victim.expectResult("mapping[:3] = b'new'; os.write(files[1], b'new')", "ok")
	harness.RequireNoError(t, process.Kill())
	survivor.expectResult("os.pread(files[0], 3, 0)", "EIO")
	survivor.expectResult("os.pread(files[1], 3, 0)", "ok") // This process has not mapped the file of its lost lock.
	survivor.expectResult("os.close(os.open('mapped', os.O_RDWR)); os.pread(os.open('mapped', os.O_RDWR), 3, 0)", "ok")
}

func TestEachReadObeysALostLock(t *testing.T) {
	first, second, process := startMountPair(t)
	reader, writer := second.startStatementRunner(), first.startStatementRunner()
	writer.expectResult("file = os.open('file', os.O_RDWR | os.O_CREAT); os.write(file, bytes(256 << 10)); os.fsync(file)", "ok")
	reader.expectResult("holder, *sources = [os.open('file', os.O_RDONLY) for _ in range(5)]; fcntl.lockf(holder, fcntl.LOCK_SH)", "ok")
	reader.expectResult("target, pipe = os.open('copy', os.O_WRONLY | os.O_CREAT), os.pipe()[1]; os.fsync(target)", "ok")
	harness.RequireNoError(t, process.Signal(syscall.SIGSTOP))
	writer.expectResult("fcntl.lockf(file, fcntl.LOCK_EX); os.pwrite(file, b'new', 0); os.fsync(file)", "ok")
	harness.RequireNoError(t, process.Signal(syscall.SIGCONT))
	reader.expectResult("os.copy_file_range(sources[0], target, 256 << 10)", "EIO")
	reader.expectResult("os.copy_file_range(sources[1], target, 4096, 0, 1)", "EIO")
	reader.expectResult("os.sendfile(target, sources[2], 0, 4096)", "EIO")
	reader.expectResult("os.splice(sources[3], pipe, 4096)", "EIO")
	reader.expectResult("assert os.sendfile(target, os.open('file', os.O_RDONLY), 0, 4096) == 4096", "ok")
}

func TestLostLockOnAMappingFailsTheFilesBesideIt(t *testing.T) {
	first, second, process := startMountPair(t)
	survivor, unrelated, victim := first.startStatementRunner(), first.startStatementRunner(), second.startStatementRunner()
	const mapIndex = "index = os.open('index', os.O_RDWR); mapping = mmap.mmap(index, 0); mapping[0]; "
	survivor.expectResult("os.mkdir('other'); names = 'index', 'data', 'log', 'other/data'; [open(name, 'w').write('old') for name in names]", "ok")
	survivor.expectResult(mapIndex+"fcntl.lockf(index, fcntl.LOCK_SH, 1, 128); _, data, log, other = [os.open(name, os.O_RDWR) for name in names]; os.pread(data, 3, 0)", "ok")
	unrelated.expectResult("data = os.open('data', os.O_RDONLY)", "ok")
	victim.expectResult(mapIndex+"fcntl.lockf(index, fcntl.LOCK_EX, 1, 120); mapping[:3] = b'new'", "ok")
	harness.RequireNoError(t, process.Kill())
	_ = second.detachMount() // The next mount fails if this has.
	second.startProcess()
	second.startStatementRunner().expectResult("fcntl.lockf(os.open('index', os.O_RDWR), fcntl.LOCK_EX); [open(name, 'r+').write('new') for name in ('data', 'log')]", "ok")
	for _, statement := range []string{"os.pread(data, 3, 0)", "os.pwrite(log, b'bad', 0)", "os.ftruncate(log, 0)"} {
		survivor.expectResult(statement, "EIO")
	}
	survivor.expectResult("os.pread(other, 3, 0); assert open('log').read() == 'new'", "ok")
	unrelated.expectResult("assert os.pread(data, 3, 0) == b'new'", "ok")
}
