// Package remount is the exchange in which a new process, the successor, takes over a running mount from its predecessor.
//
//	successor                              predecessor
//	control.Takeover, names a socket  -->  connects, and checks the successor's rights
//	starts its watchdog               <--  pb.RemountOffer, and a descriptor of the FUSE connection
//	ready                             -->  drains (fusefs/drain.go); programs wait from its last part on
//	imports                           <--  pb.KernelState, which grows with the kernel's cache
//	ready                             -->  stops answering the nodes
//	imports                           <--  pb.MountState, and the descriptors of the postponed requests
//	commit, and then serves           -->  exits
//
// Invariants:
//   - At most one process answers requests, sends notifications or speaks for the mount ID. The predecessor ends all three
//     before it sends the pb.MountState, and the successor starts them after its commit.
//   - The state has no unsaved write and no lease, and the kernel caches nothing under one. So the time between the two
//     processes can be as long as that of a paused mount without a stale read or a lost write.
//   - Each request is answered once: it has had its reply, is in the state without an effect, or is in the kernel's queue.
//   - One write decides. The predecessor shuts its direction down before it gives up, so the commit succeeds exactly if the
//     predecessor reads it. Without a commit, the predecessor imports the state itself.
//
// journal/mount-takeover.md has the alternatives.
package remount

const (
	// StateVersion is that of the messages that this program sends. A release must accept that of the previous one.
	StateVersion = 2
	// minStateVersion is the oldest that it accepts.
	minStateVersion = 1
)
