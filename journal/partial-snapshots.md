# Scheduled snapshots under faults

## Problem

A policy was all or nothing. One unreadable file, one file at a cut-off site or one snapshot that did not fit ended its backups. After a site's loss it went on, and
expired each snapshot with the lost files.

## What a snapshot does with a part that it cannot read

| Option | Verdict |
|---|---|
| Take the part from the previous snapshot | The tree would mix two times, and the part's extents are often at the site that is down. Not built. |
| Omit it, and record that in the mark (chosen) | The rest is still of one instant. The mark is in each pin, so it lists 32 paths and counts the others. |

A failover would make a snapshot partial, and so cost an interval of the recovery point where a retry costs 5 s. So only the second attempt omits what is unreachable.

A busy tree fails to converge because each new level of directories takes a round trip and is not paused until it has been read. Pausing the descendants at the owner would not
suffice: 16 levels at 150 ms take the longest pause, 2.4 s. With that load, an attempt now ends in under 80 s without about 10 of 170 paths. Before, it had not ended after 80 s.

## What expires

| Option | Verdict |
|---|---|
| Suspend each policy at a site's removal | All trees lose their protection on the worst day, until someone repeats each `protect`. Not built. |
| Keep all snapshots from before a removal | A day of changes of each tree, for good, also after a planned retirement. Not built. |
| Keep only the last whole snapshot | With a file that is always unreadable, that is weeks old, and the snapshots with a lost site's files expire. Not built. |
| Compare the omitted paths | Private temporary files make each list differ, so nothing would expire. Not built. |
| A snapshot is dispensable only after a later one whose *gaps* are a subset of its own (chosen) | The gaps are the removed sites and the causes of omissions. That keeps a few snapshots per removal, and `fsck --repair` lists them by the same rule. |

The removed sites are read after the capture, so an error can only make a snapshot count as later than the loss.

## A copy that does not fit

| Option | Verdict |
|---|---|
| Remove the snapshot | It is valid history within `--keep`. Not built. |
| An operation that clears a copy | Each site keeps its references for as long as the root exists, so the audit would need a new verdict. Not built. |
| Replace the root by one with the same manifest and no copy (chosen) | Deleting a root already frees its references. The owner checks that no copy has become complete meanwhile. |

Giving up a copy when its snapshot expires would never finish one that takes longer than `--keep`. So the schedule changes to a later snapshot only if that lacks fewer bytes than the rest of the present copy.

## A later `chmod`

Replacing each snapshot by one with a stricter guard needs no change of the mount, but leaves the recovery point without a complete copy for some round trips.
So `set_guard` changes the root, whose lease and pins it revokes like a `chmod`. A mount reads the top directory of a scheduled snapshot under that lease, which the check of its name needed anyway.
A guard only gets stricter, so two schedules cannot undo each other. The random test found that Linux ignores an ACL whose mask is empty, which my comparison of two ACLs had missed.
