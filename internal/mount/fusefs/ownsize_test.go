package fusefs

import (
	"os"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// The reply is held, so the call has taken effect, and the kernel has not applied it.
func TestSendfileSeesATruncationBeforeItReturns(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	content := strings.Repeat("a", 8192)
	for name, expected := range map[string]string{"page": content[:4096], "byte": "a", "growth": content + string(make([]byte, 100))} {
		mount.addFile(name, content)
		reader, writer := mount.openFile(name, os.O_RDONLY), mount.openFile(name, os.O_WRONLY)
		data, err := readWithSendfile(reader, 2*len(content), 0)
		expectBytes(t, "sendfile before the truncation", data, err, content)
		results := make(chan []byte)
		mount.callDaemon("DelayReply", ReplyDelay{Opcode: fusedev.OpSetattr, Duration: shortDelay})
		go func() {
			mount.callDaemon("WaitUntilDelayed", false)
			data, _ := readWithSendfile(reader, 2*len(content), 0)
			results <- data
		}()
		checkError(t, writer.Truncate(int64(len(expected))))
		if data := <-results; string(data) != expected {
			t.Errorf("sendfile returned %d bytes during the truncation %q, expected %d", len(data), name, len(expected))
		}
	}
}

func TestSendfileSeesAnExtensionThatWasObserved(t *testing.T) {
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	observations := map[string]func(name string, reader *os.File){
		"pread": func(_ string, reader *os.File) {
			_, err := readOnce(reader, 1, 29)
			checkError(t, err)
		},
		"stat":   func(name string, _ *os.File) { mount.expectSize(name, 30) },
		"commit": func(name string, _ *os.File) { mount.callDaemon("PrepareCommit", name) },
	}
	for observationName, observe := range observations {
		for _, callName := range []string{"write", "fallocate"} {
			name, call := observationName+"-"+callName, extendingCalls[callName]
			path := mount.addFile(name, strings.Repeat("a", 10))
			reader, writer := mount.openFile(name, os.O_RDONLY), mount.openFile(name, os.O_WRONLY)
			mount.runDuringDelayedReply(ReplyDelay{Opcode: call.opcode, IsHeld: true}, func() {
				if err := call.run(path, writer); err != nil {
					t.Error(err)
				}
			}, func() {
				observe(name, reader)
				if size, err := getKernelSize(int(reader.Fd()), ""); size != 30 {
					t.Errorf("the kernel's size is %d after %s (error %v), expected 30", size, name, err)
				}
			})
		}
	}
}

// PrepareCommit does what a volume does before it sends buffered writes to the owner.
func (daemon *Daemon) PrepareCommit(name string, _ *bool) error {
	daemon.backend.mutex.Lock()
	id := daemon.backend.names[name]
	daemon.backend.mutex.Unlock()
	daemon.backend.invalidator.PrepareMutation([]uint64{id}, nil)
	return nil
}
