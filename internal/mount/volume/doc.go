// Package volume is the inode-level engine of a mount. The FUSE adapter and the public client are
// thin layers on it.
//
// Every error unwraps to a syscall.Errno (see GetErrno). The engine checks no POSIX permissions: its
// caller does. A mutation that fails with EHOSTUNREACH or EINTR took effect whole or not at all.
//
// Invariants:
//   - Bytes enter a file's buffer only under a valid read lease on an inode that names this mount
//     as the writer, or are committed before their write returns. A contended file is written
//     through to its owner instead, only while this mount has no write lease on it. Every other mount's access recalls
//     that write lease, which commits the buffer.
//   - Likewise, a file is created without a request only under the directory's write lease. That
//     lease is released only after all such files exist at the owner.
//   - A buffer is discarded only after its commit, or with an error for every handle that wrote to it.
//     A refused commit keeps it, and is repeated in the background.
//   - A read of a file never waits for a mutation, because that mutation's recalls may wait for the read.
//
// Locks are taken in this order: names, a directory's operation lock, a file's lock table, a file's
// operation lock, the commit of its locks, one writeLease.mutex or confirmedLocks.mutex, then a stripe of the state table
// or a shard of the session. Only the first five are held during a request.
//
// journal/client-writes.md and journal/client-reads.md explain the design.
package volume
