package extentrpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrNotFound means that Extent.site lacks the extent and no other site offered it. The caller's
	// inode is outdated.
	ErrNotFound = block.ErrNotFound
	// ErrIncompleteSearch is an ErrNotFound without the answer of a node that may cache the extent. For an extent
	// of a removed site, that cache can be the only copy.
	ErrIncompleteSearch = fmt.Errorf("%w, but a node that may cache it has not answered", ErrNotFound)
	// ErrUnreachable means that a needed node or site completed no round trip for fragment.RefusalTimeout.
	ErrUnreachable = errors.New("extent replicas are unreachable")
	// ErrNoSpace means that too few replicas have space for the extent.
	ErrNoSpace = errors.New("no space for extent")
	// ErrCorrupt means that every copy of a block failed its checksum.
	ErrCorrupt = block.ErrCorrupt
	// errDiskOffline is the cause of an UnavailableError for which IsDiskOffline holds.
	errDiskOffline = errors.New("a replica is on an offline disk")
	// ErrInvalid means that a request is malformed or not permitted.
	ErrInvalid = errors.New("invalid extent request")
)

var errorsByCode = map[pb.ExtentCode]error{
	pb.ExtentCode_EXTENT_CODE_NOT_FOUND:         ErrNotFound,
	pb.ExtentCode_EXTENT_CODE_UNREACHABLE:       ErrUnreachable,
	pb.ExtentCode_EXTENT_CODE_NO_SPACE:          ErrNoSpace,
	pb.ExtentCode_EXTENT_CODE_CORRUPT:           ErrCorrupt,
	pb.ExtentCode_EXTENT_CODE_INVALID:           ErrInvalid,
	pb.ExtentCode_EXTENT_CODE_INCOMPLETE_SEARCH: ErrIncompleteSearch,
}

const (
	// RetryInterval separates the attempts of an operation whose peers are unavailable.
	RetryInterval = 50 * time.Millisecond
	// MaxDetectionDelay is the longest silence that a failed call is taken to prove. The transport
	// closes a silent connection after about this long.
	MaxDetectionDelay = 1500 * time.Millisecond
)

// UnavailableError is a failure that a retry may cure. It hides the identity of its cause.
type UnavailableError struct {
	// SilentSince is when the peers stopped completing round trips, or the time of the failure if they have not.
	SilentSince time.Time
	Cause       error
}

func (err *UnavailableError) Error() string { return err.Cause.Error() }

// NewUnavailableError combines the failures of several peers, any one of which could have sufficed.
func NewUnavailableError(causes ...error) error {
	combined := &UnavailableError{Cause: errors.Join(causes...)}
	for _, cause := range causes {
		if unavailable, isFound := errors.AsType[*UnavailableError](cause); isFound && unavailable.SilentSince.After(combined.SilentSince) {
			combined.SilentSince = unavailable.SilentSince
		}
	}
	if combined.SilentSince.IsZero() {
		combined.SilentSince = time.Now()
	}
	return combined
}

// IsUnavailable reports whether err wraps an UnavailableError.
func IsUnavailable(err error) bool {
	_, isFound := errors.AsType[*UnavailableError](err)
	return isFound
}

// NewDiskOfflineError returns the UnavailableError for a replica whose disk is offline and may return.
func NewDiskOfflineError(text string) error {
	return NewUnavailableError(&CodedError{Kind: errDiskOffline, Text: text})
}

// IsDiskOffline reports whether err, or one of the failures that it combines, is from NewDiskOfflineError.
func IsDiskOffline(err error) bool {
	switch wrapper := err.(type) { //nolint:errorlint // It visits each wrapped error, and UnavailableError has no Unwrap.
	case *UnavailableError:
		return IsDiskOffline(wrapper.Cause)
	case interface{ Unwrap() error }:
		return IsDiskOffline(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(wrapper.Unwrap(), IsDiskOffline)
	}
	return errors.Is(err, errDiskOffline)
}

// RetryUntilRefusal repeats attempt while it is unavailable, until its peers have been silent, or
// it has kept failing, for fragment.RefusalTimeout. A long attempt was a transfer in progress, and
// counts only for the time that it takes to detect a failure.
func RetryUntilRefusal(ctx context.Context, attempt func() error) error {
	for failingDuration := time.Duration(0); ; failingDuration += RetryInterval {
		start := time.Now()
		err := attempt()
		if err != nil && ctx.Err() != nil {
			return ctx.Err()
		}
		unavailable, isFound := errors.AsType[*UnavailableError](err)
		if !isFound {
			return err
		}
		failingDuration += min(time.Since(start), MaxDetectionDelay)
		if max(failingDuration, time.Since(unavailable.SilentSince)) >= fragment.RefusalTimeout {
			return &CodedError{Kind: ErrUnreachable, Text: fmt.Sprintf("%v: %v", ErrUnreachable, err)}
		}
		if clock.SleepFor(ctx, RetryInterval) != nil {
			return ctx.Err()
		}
	}
}

// StaleMapError refuses a request that was made for an outdated replica set.
type StaleMapError struct{ Current *pb.ExtentReplicaSet }

func (err *StaleMapError) Error() string {
	return fmt.Sprintf("the replica set is outdated: site map version %d has voters %v and learners %v",
		err.Current.GetVersion(), err.Current.GetVoters(), err.Current.GetLearners())
}

// CodedError is one of errorsByCode with the text of its cause.
type CodedError struct {
	Kind error
	Text string
}

func (err *CodedError) Error() string { return err.Text }
func (err *CodedError) Unwrap() error { return err.Kind }

// EncodeError returns the response that reports err to the caller.
func EncodeError(err error) *pb.ExtentResponse {
	response := &pb.ExtentResponse{Code: pb.ExtentCode_EXTENT_CODE_UNAVAILABLE, Error: err.Error()}
	if stale, isStale := errors.AsType[*StaleMapError](err); isStale {
		response.Code, response.ReplicaSet = pb.ExtentCode_EXTENT_CODE_STALE_MAP, stale.Current
	} else if unavailable, isFound := errors.AsType[*UnavailableError](err); isFound {
		response.SilenceNs, response.IsDiskOffline = int64(time.Since(unavailable.SilentSince)), IsDiskOffline(err)
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		response.Code = pb.ExtentCode_EXTENT_CODE_NO_SPACE
	}
	for code, kind := range errorsByCode {
		if errors.Is(err, kind) {
			response.Code = code
		}
	}
	if errors.Is(err, ErrIncompleteSearch) { // It matches two codes.
		response.Code = pb.ExtentCode_EXTENT_CODE_INCOMPLETE_SEARCH
	}
	return response
}

func decodeError(response *pb.ExtentResponse) error {
	switch kind := errorsByCode[response.Code]; {
	case response.Code == pb.ExtentCode_EXTENT_CODE_OK:
		return nil
	case response.Code == pb.ExtentCode_EXTENT_CODE_STALE_MAP:
		return &StaleMapError{Current: response.ReplicaSet}
	case kind != nil:
		return &CodedError{Kind: kind, Text: response.Error}
	case response.IsDiskOffline:
		return NewDiskOfflineError(response.Error)
	default:
		return &UnavailableError{SilentSince: time.Now().Add(-time.Duration(response.SilenceNs)), Cause: errors.New(response.Error)}
	}
}
