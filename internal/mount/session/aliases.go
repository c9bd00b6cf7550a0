package session

import "github.com/guhl-pictures/roamfs/internal/protocol/holder"

// The types in the methods of Session.
type (
	Handler = holder.Handler
	Query   = holder.Query
	View    = holder.View
	Link    = holder.Link
)

// MaxPathDepth is holder.MaxPathDepth.
const MaxPathDepth = holder.MaxPathDepth

// The errors of Session, and the functions for its results.
var (
	ErrConflict       = holder.ErrConflict
	ErrFenced         = holder.ErrFenced
	ErrClosed         = holder.ErrClosed
	IsOutcomeUnknown  = holder.IsOutcomeUnknown
	NewInterruptError = holder.NewInterruptError
	FindGrant         = holder.FindGrant
)
