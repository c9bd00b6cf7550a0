# 339: `SEEK_END` on a mapped file queued behind all writers up to 8 times

**Found by** the independent tester of the last fixes (a model): one call took over 10 s beside four writers, with no fault. It is a regression of [336](336-sigbus-beside-appends.md).

**Cause.** The call acquires the write lease to lower the kernel's size. The next writer's request released that lease before the call had used it, so the call queued again.

**Fix.** The release waits for such a request as for a READ, for at most 0.5 s. A refused acquisition now fails the call at once, instead of leaving that to a further request.

**Cost.** The next writer waits for those lookups. The script of 336 makes 2.8 times as many reads, and had 4 failures in 18,723 against 1 in 6,652 before.

**Tests** (Linux 7.3.0-fc-v892). The slowest call of `seek_to_end_takes_many_write_turns.py` took 12.9 s before the fix, and 2.3 s after. `seek_to_end_is_refused_late.py` passed both times.
