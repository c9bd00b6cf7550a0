# 435: a lost lock fails another process's utime or truncate

Found by the independent tester of the core (a model). 6 s after a paused mount had resumed, a process that never had the lock got `EIO`.

## Cause

`mutateUnbuffered` requires the mount's locks on the file, and the call that discovered their loss returned it.

## Fix, in part

A change without a size is repeated, at the cost of one round trip: a lock protects only bytes.

## What stays open

The truncation that discovers the loss still fails. Repeating it was rejected without a run: a truncation by path, or `O_TRUNC`, names no
descriptor, and the holder of a `flock` can be any process that has inherited one. The former holder's truncation would then destroy what
its successor has saved. `TestLostLockFailsEveryCallOnItsHandlesOnly` requires that `EIO`. A fix must first prove that the caller does not rely on the lock.

## Test

`history/lost_lock_fails_unrelated_calls` fails without the fix and passes with it (7.3.0-fc-v892). With `--truncate` it is expected to fail.
