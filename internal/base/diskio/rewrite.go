// Package diskio holds what all stores of a node do about a failing disk.
//
// Invariants:
//   - Each failed write, sync or creation of a file reaches the node's FailureHandler before its caller.
//   - Recovery trusts no byte whose sync may have failed until it has written and synced that byte again.
package diskio

import (
	"errors"
	"io"
)

const rewriteChunkLength = 1 << 20

// RewriteRange writes the bytes of a range back to it, up to the end of the file, so that the next sync
// includes them. After a failed sync, Linux keeps the pages in its cache and marks them clean: they read
// correctly and a later sync succeeds, although they are not on the disk.
func RewriteRange(file interface {
	io.ReaderAt
	io.WriterAt
}, offset, length int64,
) error {
	buffer := make([]byte, min(length, rewriteChunkLength))
	for end := offset + length; offset < end; {
		readLength, readErr := file.ReadAt(buffer[:min(end-offset, rewriteChunkLength)], offset)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		if _, err := file.WriteAt(buffer[:readLength], offset); err != nil || readErr != nil {
			return err
		}
		offset += int64(readLength)
	}
	return nil
}
