// Package prefetch copies to a mount's site what its applications will probably read next. It never
// affects what a read returns, only how long it takes.
//
// The planner sees which remote directories and files are used, and asks for five kinds of data, in
// this order:
//
//  1. The listings below a directory that a path walk has entered, with the smallest files.
//  2. The remaining files of a directory from which several files were opened.
//  3. The rest of a subtree in which whole directories are being read, if the reader keeps finding
//     new branches of it.
//  4. The small files of a subtree over which single opens are scattered.
//  5. The inodes of a subtree whose files are looked up but not opened.
//
// Invariants:
//   - The bytes requested during one burst of activity are at most a fixed allowance plus a multiple
//     of the bytes that the applications read. Only small files and inodes, which save a round
//     trip for few bytes, have further credit.
//   - Nothing is requested once the applications stop reading new data.
//   - The planner does no I/O and takes time as a parameter. Prefetcher runs it.
//
// journal/prefetch.md has the measurements.
package prefetch
