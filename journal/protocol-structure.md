# How the protocol code is structured

## Problem
Handoffs, transactions, recalls and pins are multi-step protocols that wait on each other. They must
replay from a seed, so they cannot use goroutines, locks or real timers.

## Options
| Option | For | Against |
|---|---|---|
| A goroutine per request, with mutexes, tested in `testing/synctest` | Plain Go | synctest fakes time but not scheduling order, so a seed does not replay. Every check-then-act needs a lock. |
| Explicit state machines, as in etcd's raft | Deterministic | A mutation has seven waits (duplicate, intent, writer, pins, recalls, prepares, commit), and any of them can restart it. Each would be a state with stored locals. |
| Coroutines from `iter.Pull` on one goroutine (chosen) | Deterministic, straight-line code, no locks | A task must recheck its conditions after each wait. A slow Pebble read blocks its shard. |

Only the third was built; the other two were rejected on paper. All safety conditions are checked
again in `state.Apply`, so a missed recheck in a task costs a useless log entry, not a wrong result.

## Departures from the first design
The first design had separate packages for handoff, location, transactions and channels. They share
the lease table, the frozen set and the peers' liveness, and each calls the other three, so they are
files of package `shard`. What has a one-way boundary is separate: `state`, `lease`, `placement`, `task`.

The transient lane of a channel is not a thing of its own. All messages are one-way and unreliable,
and the sender repeats them. That made forwarding one line (send the same message on, with the origin's
address), and made "ask all peers" the request itself instead of a lookup followed by a request:
1.5 extra round trips instead of 2.5.
