// Package state is the replicated state machine of one shard at one site. Apply is a deterministic
// function of the rows and a command; View reads the rows.
//
// Invariants:
//   - A site owns a fragment exactly if its shard has the fragment's Inode row. Release deletes that
//     row in the same command that appends it to the outbox, and Install consumes each outbox
//     element once, so there is never more than one.
//   - A site has entry rows only of directories that it owns, that a transfer is bringing, or that have an EntryCopy.
//   - Every condition that safety depends on (ownership, epoch, intents, fences, pins, duplicates)
//     is checked here, at apply time. The leader's own checks only avoid useless commands.
//   - A fragment's home has its Inode row, an intent that creates it, or a pointer, until it is deleted.
//   - A prepared operation cannot fail later: whatever could invalidate it conflicts with its intent.
//   - A command that fails changes nothing but the record of its outcome.
package state
