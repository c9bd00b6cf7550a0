# 969, 970: a restore confused a move of its top with a change of permissions

**Found** by an independent tester, a model, in the fix of 820: `since_refuses_moved_public_tree.py` and `restore_fills_opened_private_directory.py` in `test/bugs/finds/admin`.

**Cause.** One time recorded both events. For the top of a restore it refused 8 of 12 public subdirectories after a move (969), and was ignored for deeper entries after a `chmod` (970).
The directory of a name that the caller gave was not compared at all.

**Fix.** From format 5 on, a directory that moves keeps the time of its last change of permissions apart. That time counts for the top at any depth, and for the directory of a given name.

**Tests.** `TestTrash/merging`.

**Cost.** 10 bytes in each directory that has moved. Until format 5 is active, a move of the top counts as a change of its permissions.
No row of format 4 tells the two apart, and a new program cannot add one there without diverging from older replicas. So until then the restore leaves those names out, and says so.
