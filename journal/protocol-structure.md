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

At first they also shared one type, `Leader`, which grew to over 300 methods. See [the split](#the-split-of-leader).

The transient lane of a channel is not a thing of its own. All messages are one-way and unreliable,
and the sender repeats them. That made forwarding one line (send the same message on, with the origin's
address), and made "ask all peers" the request itself instead of a lookup followed by a request:
1.5 extra round trips instead of 2.5.

## The split of Leader
"Each calls the other three" was wrong. A script assigned each method and field of `Leader` to one of 37 types by a
table, and derived the dependencies from the calls. After about ten methods that mixed two jobs had been divided, the graph had
one cycle: the executor waits for the fencer and the pin grantor, and both execute operations of their own. They get that one function.

| Option | Judgement |
|---|---|
| A package for each component | About 200 methods would become exported, and `termContext` with them. Not built. |
| Nine large types | Pins, extents and transactions each have a low half that the executor needs and a high half that needs the executor, so the nine would form cycles. Not built. |
| Components that point to the `Leader` | The dependencies would stay invisible. Not built. |
| **Small types with positional constructors, created in order** | A new dependency is a compile error until it is passed, and a cycle cannot be constructed. It costs about 600 lines. |

One table of 31 kinds of task locks became a `task.Mutex` or `task.MutexMap` in each component.

The trace hashes of 60 seeds were compared before and after. Twelve differed although the traces were equal up to their ends: the
simulation finds leaked table rows by reflection over `Leader`, did not follow the new pointers, and so ended runs early. No test had
failed. With that check repaired, all 60 are equal.
