# 435: a lost lock fails another process's utime or truncate

Found by the independent tester of the core (a model). 6 s after a paused mount had resumed, a process that never had the lock got `EIO`.

## Cause

`mutateUnbuffered` requires the mount's locks on the file, and the call that discovered their loss returned it.

## Fix, in part

A change without a size is repeated, at the cost of one round trip: a lock protects only bytes.

## Second fix: truncations

Repeating every truncation was rejected without a run. One by path names no descriptor, and the holder of a `flock` can be any process that has inherited one.
The former holder's truncation would then destroy what its successor has saved. `TestLostLockFailsEveryCallOnItsHandlesOnly` requires that `EIO`.

A truncation is now repeated once in two cases:

- It names a descriptor. The repetition fails if that descriptor had the lock, as a write does.
- `/proc` shows that the caller has no descriptor of the file. The mount reads that only after a loss.

## What stays open

A truncation by path still fails once if its caller has another descriptor of the file, is untraceable, or is the Go client.
`/proc` does not tell which FUSE handle a descriptor has, so such a caller sends the same request and shows the same descriptors as one that has inherited the lock.
An error for both is better than the former holder's truncation. No further fix was tried.

## Test

`history/lost_lock_fails_unrelated_calls` fails without either fix and passes with both (7.3.0-fc-v892). It also requires the former holder's `EIO`. With `--open` it is expected to fail.
