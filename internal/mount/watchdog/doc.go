// Package watchdog drops the kernel's pages of open files when the mount process cannot, because it is
// paused or has died. A second process shares the FUSE device and a Table of deadlines with the mount
// process. See journal/mount-watchdog.md.
//
// Invariants:
//   - Arming and disarming a slot make no system call.
//   - Once the watchdog has claimed a slot, only Disarm changes it for the mount process.
//   - The watchdog raises a file's size only before Disarm returns, and Disarm reports it.
//   - Before it drops the pages of a file, it cancels the replies that could fill some, or after which a caller reads its size.
//   - The watchdog reads requests only to relay them while it drops pages that can be dirty or a padded one that is locked, and to fail them after the mount
//     process has stopped serving.
package watchdog
