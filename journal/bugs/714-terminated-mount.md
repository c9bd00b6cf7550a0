# 714: SIGTERM discarded buffered writes that needed over 7 s

**Found by** the independent tester of the operator's tools (a model): 44 of 96 MiB were lost on a healthy link of 50 Mbit/s.

**Cause.** A fixed timeout ended the save while it made progress.

**Fix.** The timeout is gone, and the unit has `TimeoutStopSec=infinity`. A cut still ends the save with a refusal, and a second signal ends the process. Each file that is not saved is logged with its path.

**Cost.** A shutdown waits for the save: up to 107 s for 256 MiB at 20 Mbit/s, by calculation.

**Test.** `sealing/sigterm_discards_buffered_writes`.
