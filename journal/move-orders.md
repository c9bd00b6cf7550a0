# An accepted move survives cuts and restarts

## Problem
`move` without `--wait` printed "is moving to tokyo" and returned. The handoffs existed only in the memory of the source's
leaders, and ended at their first failure. After a cut of 10 s, part of a shot stayed behind for good, and nothing said so.
A change of leader, a lock, or more than 262,144 handoffs in one shard had the same effect.

## Options

| Option | Result |
|---|---|
| The mount repeats the move in the background | Not built. It ends with the workstation, which its user may switch off right after the command. |
| One durable job for the subtree, at the owner of its root | Not built. That site would need to walk the tree with a user's rights, and to reach every other owner. Two jobs on overlapping trees have no order. |
| Keep failed handoffs in the queue | Not built. It covers cuts, but no restart. |
| A row for each fragment at its owner (chosen) | A later command overwrites the row, so the last one wins for each fragment. The release deletes it in the same log entry. |

The rows cost one more log entry for each request of up to 1,024 fragments. A command with `--wait` stores none: it reports its own
failure, and a failed `hold` must leave nothing behind that takes effect later.

A leader reads the table once at its start, and again only while an order lacks a handoff and its destination answers. A long cut
therefore costs no scans.

## Failures
Lack of space, lost bytes and a removed destination end an order at once, because repeating the copy would keep the link and the
destination's disks busy (`move-space.md`). A lock or a writer ends it after an hour in which the destination has answered. Without a limit, a file
would leave days after the command, when its user's program ends. The row keeps the cause for `where`.

## Mistakes
Orders respect the backoff of failed copies, and each command in a cut doubled that, up to 30 minutes. One seed in 40 left an order
unfinished for 10 minutes. A command now clears the backoff (`TestRepeatedCommandsInACutDoNotDelayTheMove`).

The first version stored orders for sealed roots, which never move. The seeded simulation's new check, that no order remains in an idle cluster, found that.

## Tests
`TestAcceptedMoveSurvivesCutAndRestart`, `TestLaterCommandReplacesAcceptedMove`, `TestAcceptedMoveWaitsForLockUntilItsTimeout`.
