package fusefs

import (
	"context"
	"log"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// executionVariable makes the test binary submit a write to that path, and call execve(2) without waiting for it.
const executionVariable = "ROAMFS_TEST_WRITE_AND_EXECUTE"

// Initialisation runs on the main thread, whose ID survives execve(2).
func init() {
	if path := os.Getenv(executionVariable); path != "" {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|unix.O_DIRECT, 0)
		if err == nil {
			err = submitWriteAndRun(file, []byte("c"), 0, unix.RWF_NOAPPEND, false, func() { log.Fatal(syscall.Exec("/bin/true", nil, nil)) })
		}
		log.Fatal(err)
	}
}

// execve(2) waits for the write under the lock that a read of the thread's system call takes.
func TestExecutionDuringAnAsynchronousWriteReturns(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1")
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	context.AfterFunc(ctx, func() {
		if ctx.Err() == context.DeadlineExceeded {
			t.Error("execve has not returned after 10 s")
			_ = mount.process.Kill() // Nothing else ends the wait.
		}
	})
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), executionVariable+"="+mount.addFile("file", "ab")), os.Stderr
	mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpWrite, Duration: 300 * time.Millisecond, IsBeforeHandler: true})
	checkError(t, command.Run())
}
