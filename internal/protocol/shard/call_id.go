package shard

// IsCallID reports whether requestID, of a message between shards, belongs to one request and its replies.
// Heartbeats and pushes share their IDs, and other one-way messages have none.
func IsCallID(requestID uint64) bool {
	return requestID&(getHeartbeatID(1)-1) > getPushID(0)
}
