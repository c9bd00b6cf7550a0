# Missing names without a timeout

## Problem

A warm scene load sent 142,000 FUSE requests, of which 60,000 were failed lookups that the previous load had made too. A name's timeout ended with its lease, after at most 2.75 s.

## Options

| Option | Result |
|---|---|
| Long timeouts for all names | A prototype gained nothing over the next row: 1.58 s against 1.52 s. An inode's attributes last 500 ms, so a GETATTR replaces each LOOKUP that is saved. It would also put moved directories and changed owners at risk. |
| Long timeouts for missing names, with records that last as long, so that a recall expires them | On paper it has a hole. After a pause or a cut, the mount learns of the change and of the lost lease from one reply. The invalidation then runs beside the GETATTR that lets a walk pass. It usually wins: a test of that case passed 4 of 4 times. |
| **The same, guarded by the directory's version** | Chosen. |

Each path walk checks the directory's attributes before it reads a dentry, and their timeout ends with the lease. So the mount notes the directory's data version and mode before a failed lookup.
A reply with other attributes, or with those of a path lease or a pin, first expires the names, by the steps of [directory-lock-deadlock.md](directory-lock-deadlock.md).
That needs nothing of the lease protocol, which may evict, lose or restart what it likes.

It also makes most recalls free. If the directory's attributes have had no timeout for 750 ms, a recall sends no notification, and the names survive it if the entries have not changed,
as after a new leader.

## The waits that a timeout used to end

| Case | Now |
|---|---|
| A name that got its timeout under 250 ms ago | Unchanged: it is counted from the reply, not to the expiry. |
| The mount cannot walk to the directory, or has too many probes | The withheld GETATTR fails with `ESTALE` after 3 s. Its call releases the lock, and its repetition waits in the path walk. |
| The listing fails, as in a cut | The same 750 ms after the start of the expiration, for all holders of the lock together. A call that the kernel does not repeat waits 1.5 s, and then gets `EHOSTUNREACH`. |
| The mount's own `chown`, and the moves of directories | Unchanged: they have timeouts of their own, and concern existing names. |
| The kernel rejects a notification | It is repeated. |

`NOTIFY_INC_EPOCH` would end all of them, but it unmounts what is mounted below.

## Wrong guesses

- One `ESTALE` seemed enough. With the probes disabled, the repetitions cached their own names as missing again, stalled on those, and failed after 30 s. A directory that has stalled keeps no more names.
- One timeout of 750 ms for each request in a cut seemed enough. A `stat` of the site's own file then timed out together with the refused create that held the lock of a remote ancestor; see [638](bugs/638-stat-beside-refused-create.md).
- The root seemed to be a directory like any other. But the mount's own lookups of a file's size walk through it, and recalls wait for those. It keeps no names.

## Measurements

scenebench's shot on a second mount, five cores of a busy machine, alternating. The local disk took 0.73 and 0.74 s.

| | Warm load, s | Of that, texture paths | Requests | CPU time of the mount, s |
|---|---|---|---|---|
| Before | 2.84, 3.52 | 1.23, 1.65 | 142,000 | 5.2, 5.9 |
| After | 2.10, 2.27 | 0.32, 0.38 | 82,000 | 2.3, 2.5 |

The first load does not change. The mount has one map entry for each kept name, at most 16,384 in a directory, until the kernel forgets that directory.
The first path walk after a change of the directory waits for one notification per name.

`bench promises --duration 50s --rtt 20ms --clients 2 --groups 1 --profiles general,siblings --faults mount-pause,partition,node-kill`:

| Program | Operations | Violations |
|---|---|---|
| As built | 54,479 | 0 |
| Without the comparison of versions (negative control) | 49,910 | 2 |

That control also fails `TestPausedMountFindsANameThatItsKernelHadAsMissing` and `fusefs/keptnames_test.go`.
