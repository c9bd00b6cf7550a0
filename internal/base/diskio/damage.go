package diskio

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
)

// ErrDamaged reports stored bytes that are missing or invalid in a way that a crash cannot explain.
var ErrDamaged = errors.New("a stored file is damaged; if `roamfs status` shows a leader for each shard of the site and none copying file data, " +
	"move the data directory aside and start the node, which then copies its data from the others; otherwise keep the directory")

// MarkDamage turns the error of reading a store into one line with ErrDamaged, unless its cause is outside the files,
// such as a permission or a lack of space. It returns nil for nil.
func MarkDamage(err error) error {
	if err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case 0, syscall.ENOENT, syscall.EBADMSG, syscall.EUCLEAN: // File systems report a failed checksum with the last two.
		return fmt.Errorf("%s: %w", strings.ReplaceAll(err.Error(), "\n", "; "), ErrDamaged)
	default:
		return err
	}
}
