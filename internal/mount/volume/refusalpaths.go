package volume

import (
	"errors"
	"strconv"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// refusalError is EHOSTUNREACH with its cause as the whole message.
type refusalError string

func (cause refusalError) Error() string { return string(cause) }
func (refusalError) Unwrap() error       { return syscall.EHOSTUNREACH }

// NameFragments replaces the fragment IDs in a refusal by their paths, because nodes know only IDs. An ID that
// is not in paths becomes otherPath, unless that is empty. Other errors are returned unchanged.
func NameFragments(err error, paths map[uint64]string, otherPath string) error {
	if !errors.Is(err, syscall.EHOSTUNREACH) {
		return err
	}
	cause := strings.TrimSuffix(err.Error(), ": "+syscall.EHOSTUNREACH.Error())
	return refusalError(fragment.ReplaceFormatted(cause, func(formatted string) string {
		for id, path := range paths {
			if fragment.Format(id) == formatted {
				return strconv.Quote(path)
			}
		}
		if otherPath == "" {
			return formatted
		}
		return strconv.Quote(otherPath)
	}))
}
