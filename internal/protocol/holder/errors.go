package holder

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Errors that callers distinguish with errors.Is. Each also wraps the errno that reports it.
var (
	// ErrConflict means that a mutation named outdated entries and had no effect.
	ErrConflict = fmt.Errorf("directory changed concurrently: %w", syscall.ESTALE)
	// ErrFenced means that the write lease or lock that a mutation relied on has ended.
	ErrFenced = fmt.Errorf("write lease or lock was revoked: %w", syscall.EIO)
	// ErrClosed is the result of a request to a closed Session.
	ErrClosed = fmt.Errorf("client is closed: %w", syscall.ENOTCONN)
)

// ErrExtentLost accompanies EHOSTUNREACH if a request needed an extent of which no site has a good replica.
var ErrExtentLost = errors.New("no site has a good replica")

// IsOutcomeUnknown reports whether the mutation that failed with err may have taken effect.
func IsOutcomeUnknown(err error) bool {
	return errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.EINTR) || errors.Is(err, ErrClosed)
}

// NewInterruptError returns the error of a call whose ctx has ended. It wraps EINTR and the cause.
func NewInterruptError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", syscall.EINTR, context.Cause(ctx))
}

func convertReplyCode(reply *pb.Reply) error {
	switch reply.Code {
	case pb.Code_CODE_OK:
		return nil
	case pb.Code_CODE_ERRNO:
		if reply.Detail != "" {
			return fmt.Errorf("%s: %w", reply.Detail, syscall.Errno(reply.Errno))
		}
		return syscall.Errno(reply.Errno)
	case pb.Code_CODE_GONE:
		return syscall.ESTALE
	case pb.Code_CODE_CONFLICT:
		return ErrConflict
	case pb.Code_CODE_FENCED:
		return ErrFenced
	case pb.Code_CODE_UNREACHABLE:
		if reply.Errno == uint32(syscall.ENODATA) {
			return fmt.Errorf("%s: %w: %w", reply.Detail, ErrExtentLost, syscall.EHOSTUNREACH)
		}
		return fmt.Errorf("%s: %w", reply.Detail, syscall.EHOSTUNREACH)
	default:
		return fmt.Errorf("unexpected reply code %v (%s): %w", reply.Code, reply.Detail, syscall.EIO)
	}
}
