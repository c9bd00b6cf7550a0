# Overwrites at a quota

An overwrite is a truncation and then a stream of unknown length. With the fix of [860](bugs/860-quota-and-truncation.md), the owner admitted the truncation and refused the growth.
A larger overwrite then replaced a saved file by a prefix, or by nothing ([942](bugs/942-synchronous-overwrite-at-quota.md)). Format 4 had refused the `open`, and kept the file.

**Rule.** At a byte quota, a truncation to 0 bytes that is the first change through a descriptor is an unsaved change, like a write. The owner gets it with the new bytes, and accepts both or neither.

The mount marks that truncation with `starts_overwrite`, which the owner refuses only at a reached limit. Below it, nothing changes. The kernel sends `O_TRUNC` as a truncation by path,
so the mount relates it to the latest `open` by the same thread, if that thread still waits in an open.
Without such proof, or if it removes refused writes, a truncation is saved at once. Saving it late on a guess broke P1 ([954](bugs/954-confirmed-truncation-is-not-saved.md)).

| Option | Result |
|---|---|
| Refuse each truncation to 0, as format 4 did | It frees no space, and SQLite cannot end a transaction (860). |
| Refuse only `O_TRUNC` | `: >log` and overwrites of equal size fail, and Samba truncates by descriptor. |
| Admit an overwrite of any size | `program >log` could fill the site. |
| Put the old content back after the refusal | It removes bytes that `fsync` has confirmed, and can revive a hot journal. |
| Buffer the truncation (chosen) | Nine kinds of larger overwrite keep the old content, and the others succeed. |

Three commits had to wait for the new bytes: the one before an `O_SYNC` write, the one before an `ftruncate`, and the close of a duplicate, by which a shell and `dd` redirect.
That close is skipped only while the buffer has no bytes and the process has another descriptor of the file's only writable handle.

## What cannot be kept

The truncation is saved like any write: by `fsync`, after 5 s, or when another mount uses the file. One that starts below the limit is saved at once. The file may then regain its size, and a larger overwrite leaves a prefix.
At that point, others may have read the new state. The owner can only admit the growth, which ends the quota, or refuse it, or take back saved changes. A local disk refuses too. The trash has the old content.

**Cost.** At the limit, two more round trips to the owner for each overwrite, and a listing of the process's descriptors for each close before the first write. Otherwise 3 bytes in the log entry of the truncation.
