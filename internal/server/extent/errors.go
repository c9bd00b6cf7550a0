package extent

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/extent/block"
	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrNotFound means that Extent.site lacks the extent and no other site offered it. The caller's
	// inode is outdated.
	ErrNotFound = store.ErrNotFound
	// ErrUnreachable means that a needed node or site completed no round trip for fragment.RefusalTimeout.
	ErrUnreachable = errors.New("extent replicas are unreachable")
	// ErrNoSpace means that too few replicas have space for the extent.
	ErrNoSpace = errors.New("no space for extent")
	// ErrCorrupt means that every copy of a block failed its checksum.
	ErrCorrupt = block.ErrCorrupt
	// ErrInvalid means that a request is malformed or not permitted.
	ErrInvalid = errors.New("invalid extent request")
)

var errorsByCode = map[pb.ExtentCode]error{
	pb.ExtentCode_EXTENT_CODE_NOT_FOUND:   ErrNotFound,
	pb.ExtentCode_EXTENT_CODE_UNREACHABLE: ErrUnreachable,
	pb.ExtentCode_EXTENT_CODE_NO_SPACE:    ErrNoSpace,
	pb.ExtentCode_EXTENT_CODE_CORRUPT:     ErrCorrupt,
	pb.ExtentCode_EXTENT_CODE_INVALID:     ErrInvalid,
}

// retryInterval separates the attempts of an operation whose peers are unavailable.
const retryInterval = 50 * time.Millisecond

// unavailableError is a failure that a retry may cure. It hides the identity of its cause.
type unavailableError struct {
	// silentSince is when the peers stopped completing round trips, or the time of the failure if they have not.
	silentSince time.Time
	cause       error
}

func (err *unavailableError) Error() string { return err.cause.Error() }

// newUnavailableError combines the failures of several peers, any one of which could have sufficed.
func newUnavailableError(causes ...error) error {
	combined := &unavailableError{cause: errors.Join(causes...)}
	for _, cause := range causes {
		if unavailable, isUnavailable := errors.AsType[*unavailableError](cause); isUnavailable && unavailable.silentSince.After(combined.silentSince) {
			combined.silentSince = unavailable.silentSince
		}
	}
	if combined.silentSince.IsZero() {
		combined.silentSince = time.Now()
	}
	return combined
}

func isUnavailable(err error) bool {
	_, isFound := errors.AsType[*unavailableError](err)
	return isFound
}

// retryUntilRefusal repeats attempt while it is unavailable, until its peers have been silent, or
// it has kept failing, for fragment.RefusalTimeout. A long attempt was a transfer in progress, and
// counts only for the time that it takes to detect a failure.
func retryUntilRefusal(ctx context.Context, attempt func() error) error {
	for failingDuration := time.Duration(0); ; failingDuration += retryInterval {
		start := time.Now()
		err := attempt()
		if err != nil && ctx.Err() != nil {
			return ctx.Err()
		}
		unavailable, isUnavailable := errors.AsType[*unavailableError](err)
		if !isUnavailable {
			return err
		}
		failingDuration += min(time.Since(start), maxDetectionDelay)
		if max(failingDuration, time.Since(unavailable.silentSince)) >= fragment.RefusalTimeout {
			return &codedError{ErrUnreachable, fmt.Sprintf("%v: %v", ErrUnreachable, err)}
		}
		if clock.SleepFor(ctx, retryInterval) != nil {
			return ctx.Err()
		}
	}
}

// staleMapError refuses a request that was made for an outdated replica set.
type staleMapError struct{ current *pb.ExtentReplicaSet }

func (err *staleMapError) Error() string {
	return fmt.Sprintf("the replica set is outdated: site map version %d has voters %v and learners %v",
		err.current.GetVersion(), err.current.GetVoters(), err.current.GetLearners())
}

// codedError is one of errorsByCode with the text of its cause.
type codedError struct {
	kind error
	text string
}

func (err *codedError) Error() string { return err.text }
func (err *codedError) Unwrap() error { return err.kind }

func encodeError(err error) *pb.ExtentResponse {
	response := &pb.ExtentResponse{Code: pb.ExtentCode_EXTENT_CODE_UNAVAILABLE, Error: err.Error()}
	if stale, isStale := errors.AsType[*staleMapError](err); isStale {
		response.Code, response.ReplicaSet = pb.ExtentCode_EXTENT_CODE_STALE_MAP, stale.current
	} else if unavailable, isUnavailable := errors.AsType[*unavailableError](err); isUnavailable {
		response.SilenceNs = int64(time.Since(unavailable.silentSince))
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		response.Code = pb.ExtentCode_EXTENT_CODE_NO_SPACE
	} else if errors.Is(err, store.ErrConflict) {
		response.Code = pb.ExtentCode_EXTENT_CODE_INVALID
	}
	for code, kind := range errorsByCode {
		if errors.Is(err, kind) {
			response.Code = code
		}
	}
	return response
}

func decodeError(response *pb.ExtentResponse) error {
	switch kind := errorsByCode[response.Code]; {
	case response.Code == pb.ExtentCode_EXTENT_CODE_OK:
		return nil
	case response.Code == pb.ExtentCode_EXTENT_CODE_STALE_MAP:
		return &staleMapError{response.ReplicaSet}
	case kind != nil:
		return &codedError{kind, response.Error}
	default:
		return &unavailableError{time.Now().Add(-time.Duration(response.SilenceNs)), errors.New(response.Error)}
	}
}
