# 822: a restore took two processes for one

**Found** by an independent tester, a model: `test/bugs/finds/admin/trash_restore_mixes_removals_of_equal_pid.py`. A lock file that another machine had removed came back with the tree.

**Cause.** The remover was the bare process ID.

**Fix.** It also has a hash of the boot ID, the PID namespace and the start time.

**Tests.** `TestGlobalIDIsMoreThanTheThreadID`.

**Cost.** One more read of `/proc` for each removal.
