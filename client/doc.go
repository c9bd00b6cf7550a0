// Package client reads and writes a roamfs cluster from a Go program, without FUSE. It runs the same
// engine as a mount and gives the same guarantees:
//
//   - Every file is linearizable. A Write that has returned is visible to every later read at any site.
//   - A write is saved once File.Sync or File.Close returns nil. Check their errors.
//   - A rename is atomic, also between directories that different sites own.
//   - A call whose data is owned by an unreachable site fails with syscall.EHOSTUNREACH within five
//     seconds, except as docs/guarantees.md says under "In a cut".
//     A mutation that fails with it, or because its context ended, takes effect whole or not at all,
//     and never after the client's next lookup of its names, or its next open or change of its files.
//     A call whose context has already ended sends nothing.
//
// Paths are separated by slashes and start at the root of the file system, with or without a leading
// slash. So does the absolute target of a symbolic link. Errors are *fs.PathError or *os.LinkError
// and wrap a syscall.Errno, so errors.Is works with fs.ErrNotExist and the like.
//
// A Client caches metadata and bytes under leases, and a hit needs no request. It checks POSIX
// permissions for Options.User. That protects against mistakes only: like a mount, the holder of a
// certificate can act as any user.
//
// Dial returns one client. To run thousands in one process, call Connect once and then
// Connection.NewClient for each. They share sockets, but not their identities, leases or caches.
package client
