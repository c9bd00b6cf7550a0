package fusefs

import (
	"fmt"
	"testing"
)

// lockCheckRecorder is a Handle that records its latest check of locks.
type lockCheckRecorder struct {
	Handle
	lastCheck string
}

func (recorder *lockCheckRecorder) CheckLockOwner(owner uint64) error {
	recorder.lastCheck = fmt.Sprint("owner ", owner)
	return nil
}

func (recorder *lockCheckRecorder) RecordLockThread(thread uint32) {
	recorder.lastCheck = fmt.Sprint("thread ", thread)
}

func TestSyncChecksOnlyTheLockOwnerOfItsThreadsWrite(t *testing.T) {
	const owner = 7
	for _, scenario := range []struct {
		writeThread, syncThread uint32
		expected                string
	}{{1, 1, "owner 7"}, {1, 2, "thread 2"}, {0, 0, "thread 0"}} {
		recorder := new(lockCheckRecorder)
		file := &openFile{handle: recorder}
		checkError(t, file.checkWriterLocks(scenario.writeThread, owner))
		recorder.lastCheck = ""
		if file.recordLockThread(scenario.syncThread); recorder.lastCheck != scenario.expected {
			t.Errorf("%+v: the check was of %q", scenario, recorder.lastCheck)
		}
	}
}
