# 344: a lost `fcntl` lock failed later processes

**Found by** a review of the code (a model), and reproduced by the fixer. After the holder had exited, 50 of 50 new processes got `EIO` from an inherited descriptor that never had a lock (Linux 7.3.0-fc-v892).

**Cause.** The kernel derives a lock's owner from the address of the descriptor table, and reuses it. The mount kept each owner of a lost lock for as long as the file was open.

**Fix.** It forgets the owner at its next `close` of the file, which ends that process's locks in any case. An exit closes each descriptor. There is no cost.

**Test.** `lost_lock_outlives_its_process.py`.
