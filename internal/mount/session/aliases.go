package session

import "github.com/guhl-pictures/roamfs/internal/protocol/holder"

type (
	// Handler receives the events of a Session.
	Handler = holder.Handler
	// Query selects the parts of a View.
	Query = holder.Query
	// View is the state of a fragment at one instant.
	View = holder.View
	// Link is one name of a directory.
	Link = holder.Link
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
