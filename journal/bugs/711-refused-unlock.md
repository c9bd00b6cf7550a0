# 711: a refused unlock left the range locked

**Found by** the independent tester of the connectors (a model). Samba ignores the result of an unlock, and so do most programs.

**Cause.** The mount counted the unlock as done, but repeated only that of a close. The same mistake kept a *lock* that was granted although its reply was lost.

**Fix.** After any lock request with an unknown outcome, the mount gives each part of its range the lock that the owner had confirmed there, or none. It tries every 2 s, instead of 4. A queue of the refused unlocks would have missed the second case.

**Mistake.** The first version unlocked every gap between the owner's locks, under the file's mutex. The independent tester of this fix (a model) showed that with 150 locks a `close` then took 24 s (`leads/refused_lock_stalls_file`).
It also only unlocked, so a refused conversion stayed exclusive on the bytes that had been shared (`leads/refused_lock_is_half_applied`). A refused downgrade is undone only if nobody has taken a shared lock since.

**Tests.** `TestRefusedLockRequestLeavesOnlyConfirmedLocks`; `clients/samba_unlock_in_cut_leaves_lock`.
