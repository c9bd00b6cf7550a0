package fragment

import (
	"strings"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// FormatOmissionCause returns an adjective, such as "busy".
func FormatOmissionCause(cause pb.OmissionCause) string {
	return strings.ToLower(strings.TrimPrefix(cause.String(), "OMISSION_CAUSE_"))
}
