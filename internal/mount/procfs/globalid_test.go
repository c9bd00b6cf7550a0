package procfs

import (
	"os"
	"testing"
)

func TestGlobalIDIsMoreThanTheThreadID(t *testing.T) {
	thread := Thread(os.Getpid())
	if first, second := thread.ReadGlobalID(), thread.ReadGlobalID(); first != second || Thread(first) != thread || first == uint64(thread) {
		t.Errorf("thread %d has the IDs %#x and %#x, expected twice the same with a hash above %#[1]x", thread, first, second)
	}
}
