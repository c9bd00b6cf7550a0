# 804: a stalled disk stopped the other disks

**Found** by an independent tester, a model: `stalled_disk_stops_other_disks.py` and `stalled_disk_hangs_saves.py` in `test/bugs/finds/leads`. A frozen disk stayed `online`.
It stopped the reclamation of the other disk and the node's start. With another node down, it blocked 7 to 10 of 12 saves for good.

**Cause.** Nothing measured the calls to a data disk. `Reclaim` and `Open` visited the disks in sequence, and a put waited in its own goroutine.

**Fix.** `stall.go` counts each call to a disk by the check before its start, so a pause of the process is no stall. A disk with a call of 2 s is avoided, and one with a call
of 10 s fails. The last online disk has 60 s, since an overload would otherwise turn slow saves into errors. A put runs on another goroutine, and is repeated on another disk after the failure.
Each disk reclaims on its own goroutine. `Open` waits 3 s per disk, and a later attachment verifies its own segments. A stalled disk is attached again when its writes have returned.

The start still hung after that, since Pebble's `Lock` holds a mutex of the process while it creates its file. The store now has its own.

Pebble's `WithDiskHealthChecks` was rejected: it does not support the concurrent writes and fsyncs of a lane.

**Tests.** `stall_test.go` stalls a disk at each of 24 calls of puts and reclamation, and at 6 calls of its attachment.

**Open.** A read that is already blocked is not abandoned, because it fills its caller's buffer. Clients ask another node, but the scrubber or a repair waits with it.
A node's stop waits for blocked writes, and its start for a `stat` that blocks after the disk's attachment.

**Cost.** One goroutine per put on a node with separate data disks.
