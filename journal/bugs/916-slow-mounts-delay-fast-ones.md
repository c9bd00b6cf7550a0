# Bug 916 (open): mounts with slow links delay the other mounts of their site

**Found by** an independent tester (a model), who read the send gate after the work on the farm's launch. `e8c9515e` has it too. `10fae959` has no gate, and passes.

**How it shows.** Twelve mounts whose own links have 20 Mbit/s each read a large file. Another mount with an unlimited link then needs 22 s for 48 files of 1 MiB, instead of 0.3 s.
Four slow mounts make that 1.8 s, and twelve at 100 Mbit/s 0.15 s.

**Cause, by reading.** A connection stops counting against [the gate's limit](../send-gate.md) only after 10 ms without an acknowledgement, and one of 20 Mbit/s has one every few milliseconds.
Eight such connections fill the gate at any limit, although their bytes wait at their own links. The limit then follows their rate.

**Fix.** None is tried yet. A connection could stop counting when bytes are acknowledged that were admitted after its oldest unacknowledged one. That needs a run with 1,000 mounts, whose acknowledgements are slow for lack of CPU.

**Test.** `finds/storage/slow_mounts_delay_fast_mount.py`, which needs `tc`.
