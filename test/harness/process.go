package harness

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

// stackDumpTimeout is how long a test process may take to print its goroutines after its timeout.
const stackDumpTimeout = 5 * time.Second

// runTestProcess runs this test binary without the tests that match skipPattern, and returns its
// output once none of its processes and mounts remains. Its files stay only if it failed.
func runTestProcess(ctx context.Context, skipPattern string, timeout time.Duration) ([]byte, error) {
	directory, err := createTestDirectory()
	if err != nil {
		return nil, err
	}
	outputFile, err := os.Create(filepath.Join(directory, "output"))
	if err != nil {
		return nil, err
	}
	defer outputFile.Close()
	// The runner writes no test log, so "go test" never caches the result.
	command := exec.Command(os.Args[0], slices.Concat(os.Args[1:],
		[]string{"-test.skip=" + skipPattern, "-test.timeout=" + timeout.String(), "-test.testlogfile="})...)
	command.Env = append(os.Environ(), programVariable+"="+string(Program), "TMPDIR="+directory)
	command.Stdout, command.Stderr = outputFile, outputFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}

	// A process that is blocked on a paused mount cannot exit until its simulation has stopped.
	ctx, cancel := context.WithTimeout(ctx, timeout+stackDumpTimeout)
	exitResult := make(chan error, 1)
	go func() {
		exitResult <- command.Wait()
		cancel()
	}()
	<-ctx.Done()
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // This fails if the group is empty.
	if err = stopSimulations(directory); err == nil {
		err = <-exitResult
	}
	output, readErr := os.ReadFile(outputFile.Name())
	if err = errors.Join(err, readErr); err != nil {
		return output, errors.Join(err, errors.New("  its files are in "+directory))
	}
	return output, os.RemoveAll(directory)
}

// createTestDirectory returns a path without symbolic links, as in the mount table. Processes of
// other users can enter it.
func createTestDirectory() (string, error) {
	directory, err := os.MkdirTemp("", "roamfs-test-")
	if err != nil {
		return "", err
	}
	if err := os.Chmod(directory, 0o755); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

// stopSimulations stops the simulations in the subdirectories of directory, and detaches all mounts
// below it, which ends their processes.
func stopSimulations(directory string) error {
	privatePaths, err := filepath.Glob(directory + "/*/private")
	for _, path := range privatePaths {
		simulation, stopErr := sim.Open(filepath.Dir(path))
		if stopErr == nil {
			stopErr = simulation.Stop()
		}
		err = errors.Join(err, stopErr)
	}
	return errors.Join(err, sim.DetachMounts(directory))
}
