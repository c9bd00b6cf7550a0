package shard

// activityTable counts the messages of the mounts that are being probed. An overloaded mount still sends heartbeats
// while a probe waits among its unread replies.
type activityTable map[uint64]*mountActivity

type mountActivity struct{ observerCount, messageCount int }

func (table activityTable) recordMessage(mount uint64) {
	if activity := table[mount]; activity != nil {
		activity.messageCount++
	}
}

// observeMount must be followed by stop. hasSent reports whether a message of mount has arrived since its previous call.
func (table activityTable) observeMount(mount uint64) (hasSent func() bool, stop func()) {
	if table[mount] == nil {
		table[mount] = new(mountActivity)
	}
	activity := table[mount]
	activity.observerCount++
	seenCount := activity.messageCount
	hasSent = func() bool {
		previousCount := seenCount
		seenCount = activity.messageCount
		return seenCount != previousCount
	}
	return hasSent, func() {
		if activity.observerCount--; activity.observerCount == 0 {
			delete(table, mount)
		}
	}
}
