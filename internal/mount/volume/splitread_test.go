package volume

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func TestReadPartAfterAChange(t *testing.T) {
	const partLength = 128 << 10
	_, own := startOneSite(t)
	for name, test := range map[string]struct {
		// changedParts are overwritten with ones between the reads of the parts 0 and 1.
		changedParts []uint64
		progress     uint64
		isCallKnown  bool
		expectedByte byte
		expected     syscall.Errno
	}{
		"next part of a call":         {changedParts: []uint64{0, 1}, progress: partLength, isCallKnown: true},
		"new call":                    {changedParts: []uint64{0, 1}, isCallKnown: true, expectedByte: 1},
		"unknown, both changed":       {changedParts: []uint64{0, 1}, expected: syscall.EINTR},
		"unknown, the first changed":  {changedParts: []uint64{0}},
		"unknown, the second changed": {changedParts: []uint64{1}, expectedByte: 1},
		"unknown, the file has grown": {changedParts: []uint64{2}},
	} {
		handle := own.createFile(fragment.RootID, name, make([]byte, 2*partLength))
		first, content := new(ReadPart), make([]byte, partLength)
		_, _, err := handle.Read(WithReadPart(t.Context(), first), content, 0)
		requireErrno(t, err, 0)
		for _, index := range test.changedParts {
			requireErrno(t, handle.Write(t.Context(), bytes.Repeat([]byte{1}, partLength), index*partLength), 0)
		}
		second := &ReadPart{Previous: first, GetCallProgress: func() (uint64, bool) { return test.progress, test.isCallKnown }}
		_, _, err = handle.Read(WithReadPart(t.Context(), second), content, partLength)
		if count := bytes.Count(content, []byte{test.expectedByte}); GetErrno(err) != test.expected || err == nil && count != partLength {
			t.Errorf("%s: got the error %v and %d bytes of value %d, expected errno %d or %d of them", name, err, count, test.expectedByte, test.expected, partLength)
		}
		requireErrno(t, handle.Release(t.Context()), 0)
	}
}
