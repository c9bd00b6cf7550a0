package diskio

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

const rebuildRemedy = "if this node has exited and `roamfs status` then shows a leader for each shard of the site, none copying file data, " +
	"and no node that may have the only copy of some, move the data directory aside and start the node, which then copies its data from the others; otherwise keep the directory"

// ErrDamaged reports stored bytes that are missing or invalid in a way that a crash cannot explain.
var ErrDamaged = errors.New("a stored file is damaged; " + rebuildRemedy)

// RemoveRemedy returns damage, which is nil or has ErrDamaged, for a node that still runs. The remedy is not safe then,
// because the leaders that it asks for may depend on this node's votes.
func RemoveRemedy(damage error) error {
	if damage == nil {
		return nil
	}
	return errors.New(strings.ReplaceAll(damage.Error(), rebuildRemedy, "keep this node running until it exits by itself, and then follow the last line of its log"))
}

// MarkDamage turns the error of reading a store into one line, which has ErrDamaged only if Pebble or the file system
// reports lost bytes. An error with another errno, such as a permission or a lack of space, is unchanged. It returns nil for nil.
func MarkDamage(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	switch {
	// File systems report a failed checksum with EBADMSG or EUCLEAN.
	case errno == syscall.ENOENT, errno == syscall.EBADMSG, errno == syscall.EUCLEAN, !hasErrno && pebble.IsCorruptionError(err):
		return wrapDamage(err)
	case hasErrno:
		return err
	default:
		return fmt.Errorf("%s: remove this cause; only if that is impossible, and %s", formatLine(err), rebuildRemedy)
	}
}

// MarkContentDamage is MarkDamage for the error of reading or decoding the content of a file. That is damage unless an errno has another cause.
func MarkContentDamage(err error) error {
	if errno, _ := errors.AsType[syscall.Errno](err); err != nil && !errors.Is(err, ErrDamaged) && (errno == 0 || errno == syscall.EIO) {
		return wrapDamage(err)
	}
	return MarkDamage(err)
}

func wrapDamage(err error) error { return fmt.Errorf("%s: %w", formatLine(err), ErrDamaged) }

func formatLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }
