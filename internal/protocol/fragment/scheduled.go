package fragment

import "time"

// ScheduledTimeLayout starts the name of a scheduled snapshot. It is in UTC, and has no colon, which SMB forbids.
const ScheduledTimeLayout = "2006-01-02T150405Z"

// MayBeScheduled selects the entries whose seals can show that a policy has published them.
func MayBeScheduled(name []byte, child uint64) bool {
	if !IsSealedRoot(child) {
		return false
	}
	_, err := time.Parse(ScheduledTimeLayout, string(name[:min(len(name), len(ScheduledTimeLayout))]))
	return err == nil
}
