# 341: repeated chmod starved a page fault

**Found by** the independent tester of the mount's fixes (a model). With `chmod` or `utime` every 5 ms, a load from a mapping on the same mount took 10.7 to 14.5 s (Linux 7.3.0-fc-v892).

**Cause.** Since the second fix of 332, each such call drops the pages and replies with the marker. The READ of the last page must lower the size, which it may only do 20 ms after the latest of those replies.

**Fix.** These replies first let waiting READ requests finish, as a recall does.

**Cost.** Such a call can wait up to 500 ms for a page fault.

**Tests.** `TestImposedMarkerFollowsAWaitingFill`, which fails without that wait. The longest load of `repeated_chmod_starves_page_fault.py` took 0.07 s, and 0.54 s with `--utime`, in one run each.
