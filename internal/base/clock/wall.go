package clock

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/simhook"
)

// GetWallTime returns the time of day, which can jump and has no monotonic reading. Nodes and mounts
// read it only here, and use time.Now only for durations.
func GetWallTime() time.Time { return time.Now().Round(0).Add(simhook.WallOffset.GetValue()) }
