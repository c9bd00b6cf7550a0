// Package prefetch is a mount's only predictor. It brings to the site and to the mount what the applications
// will probably read next. It never affects what a read returns, only how long it takes.
//
// It has three sources of knowledge:
//
//   - Working sets. It records what each group of processes uses, stores that under the file whose opening began
//     it, and replays the set when any mount opens that file again (recording.go, replay.go).
//   - References. Without a set, it follows the paths in the text files that were read, and replays what they name (references.go).
//   - Guesses. Each directory and file has a probability of use, estimated from the visits near it. Whatever is
//     likely to save more time than its transfer takes is fetched, best first (tree.go, speculation.go, sequence.go).
//
// One cost model serves a WAN link and the site's own network: a stall is worth the bytes that the link could
// carry meanwhile (account.go).
//
// Invariants:
//   - The expected waste of the guesses on a link is at most what it could have carried while applications waited for it.
//   - A replay is ahead of the applications by a bounded number of bytes, so a set that is not being used stops.
//   - Nothing is requested once the applications stop using new data.
//   - The planner does no I/O and takes time as a parameter. One goroutine of Prefetcher runs it.
//
// journal/working-sets.md, handover-round-trips.md, text-references.md, false-stalls.md and replay-requests.md have the measurements.
package prefetch
