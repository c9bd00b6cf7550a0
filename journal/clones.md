# Copies that share extents, holes and unnamed files

`cp` of a cache read and wrote every byte, through the page cache. `unseal` could already commit slices of another file's extents, with a
reference for each. The question was how an ordinary write can do that.

## Where a copy takes effect

| Option | Result |
|---|---|
| A mutation at the owners, across both files | Atomic, but a transaction with the source, which may be at another site. Each call would need its own rules for the kernel's size, mappings, lost locks and unknown outcomes. |
| A commit during the call | An extent that was freed since the read makes that commit a refusal, which a mount repeats for good. |
| **Slices in the target's buffer** | Chosen. From then on it is a buffered write, so all those rules hold unchanged. |

The source is read first, and no lock of it is held afterwards, so two copies in opposite directions cannot deadlock. A buffered copy must keep its
extents until its commit, although the target's inode does not name them yet. So a reference has the fence of the target's write lease, and the auditor keeps it as it keeps an
extent that was stored under that fence. The write checks that the lease is still the same. Any failure before that gives `EOPNOTSUPP`, and the kernel copies the bytes.

The references go to the target's site during the call, at most 256 MiB of foreign bytes at a time. Leaving that to the commit would make one `close` carry 100 GB,
and a cut would then block a file that the site owns. Up to 64 KiB are copied as bytes. A refused `AddReferences` can leave a row for an extent that no longer exists, which keeps no bytes.

## The kernel

`__fuse_copy_file_range` truncates whole pages of the target after the reply, with any store that a mapping has made in them. So a copy is served only if it starts at a page
boundary and ends at one or at the end of the file; XFS and Btrfs share under the same condition. Kernels without the check of `outarg.size` drop all pages after a copy of 0 bytes at
offset 0, so the end of the source is left to the kernel too. The truncation precedes the new size, with `FUSE_I_SIZE_UNSTABLE` set, exactly as in `fallocate`. The call is therefore a write until
its reply, and an extension afterwards.

The kernel ignores lookups during that truncation, and a short `READ` of one of its pages needs a lookup. Beside readers that mapped the file's end, the two waited for each other
for 2 s, and the `READ` failed. So a call that sets the flag is not served while the mount has pages of the target.

The first `READ` of a file could still meet such a call (bug 451). It also needs another mount's change during the call, since only the marker makes a short `READ` need a lookup:
1,004 and 1,380 races without one had no stall, and 3 of 329 with one took 3 s. Two changes follow.

| Change | Result in `TestHeavyFirstPageReadDoesNotDeadlockWithACopy` |
|---|---|
| None | `sendfile` gives `EIO` after 2 s. |
| Fail the `READ` as soon as its lookup is ignored while the copying thread sleeps. The kernel repeats a read-ahead. | No timeout, but still `EINTR` in both runs. The repeated `READ` of the last page can win that page's lock against the copy, and the kernel does not repeat it again. 851 races of a Python script had shown no such error, so this first seemed enough. |
| Also leave the copy to the kernel while another descriptor of the mount can read the target | No error. Such a copy shares no extents. |

The caller's own descriptor cannot count, or no target with `O_RDWR` would share extents. A read through it, or through one that is opened during the call, relies on the first change.
Beside another mount's change, a page read still waits up to 1 s for the kernel's attribute timeout, and a copy waits for that page.

A copy that was shortened to a page boundary of the target could end inside a page of the source. The caller's next call then read the rest of that page later, and the history check found it torn.
Such a call is left to the kernel.

The kernel shortens a range to its own size, which can be the marker. Its copy within one file then extended the source, and went on to read the hole: 1,000,000 bytes came from a file of 100,010.
The mount now serves such a call also unaligned, if the target's pages are beyond the end and so have no stores. The other cases remain under bug 310, as does the kernel's `EINVAL` for an overlap, which precedes any request.

Punching zeroes partial pages in place after the reply, whenever its thread runs. The mount drops those two pages again once the call has ended.

## Holes

A hole is a slice without an extent, in the buffer and in `SlicePatch`, and is never stored. Inline content would show through it, so the part of a hole within the
inline length is written as zeros. Only ranges with data get holes, so punching a sparse petabyte costs nothing.

## Unnamed files

`O_TMPFILE` creates an orphan with `is_linkable`, in the directory's shard. The operation on the directory only checks the permission, so it recalls no lease.
The orphan collector treats it like any unlinked file. A restore from the [trash](trash.md) uses it to give a file its name last.
