# 816: one user emptied all users' trash

**Found** by an independent tester, a model: `test/bugs/finds/admin/u20_one_user_empties_trash.py`. Overwrites of one file of 16 MiB discarded another user's entry of 1 KiB within 8 s.

**Cause.** The oldest entries of the site went first.

**Fix.** The user with the largest trash goes first, with the superseded versions: [trash-space.md](../trash-space.md#order).

**Tests.** `TestDiscardTakesSupersededVersionsOfTheLargestUser`.

**Cost.** An index in each leader's memory while a node is short of space.
