package placement

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ExplainLackOfSpace returns why fragments with byteCount bytes cannot move to a site that has space.
// It returns "" if they can, or if space is nil.
func ExplainLackOfSpace(space *pb.SiteSpace, byteCount uint64) string {
	switch {
	case space.GetIsFull():
		return "too many of its nodes are full"
	case space != nil && byteCount > space.MoveCapacityBytes:
		return fmt.Sprintf("the move needs %s, and %s are available beyond the %d%% that the site keeps for its own saves",
			humanize.IBytes(byteCount), humanize.IBytes(space.MoveCapacityBytes), fragment.MoveHeadroomPercent)
	}
	return ""
}
