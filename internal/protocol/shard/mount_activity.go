package shard

import "github.com/guhl-pictures/roamfs/internal/protocol/lease"

// activityTable counts the messages of the mounts that are being probed. An overloaded mount still sends heartbeats
// while a probe waits among its unread replies.
type activityTable struct {
	mounts map[uint64]*mountActivity
	// renewer answers the heartbeats that do not reach the leader.
	renewer *lease.Renewer
}

type mountActivity struct{ observerCount, messageCount int }

func (table activityTable) recordMessage(mount uint64) {
	if activity := table.mounts[mount]; activity != nil {
		activity.messageCount++
	}
}

// observeMount must be followed by stop. hasSent reports whether a message of mount has arrived since its previous call.
func (table activityTable) observeMount(mount uint64) (hasSent func() bool, stop func()) {
	if table.mounts[mount] == nil {
		table.mounts[mount] = new(mountActivity)
	}
	activity := table.mounts[mount]
	activity.observerCount++
	seenCount, seenExpiry := activity.messageCount, table.renewer.GetExpiry(mount)
	hasSent = func() bool {
		previousCount, previousExpiry := seenCount, seenExpiry
		seenCount, seenExpiry = activity.messageCount, table.renewer.GetExpiry(mount)
		return seenCount != previousCount || seenExpiry > previousExpiry
	}
	return hasSent, func() {
		if activity.observerCount--; activity.observerCount == 0 {
			delete(table.mounts, mount)
		}
	}
}
