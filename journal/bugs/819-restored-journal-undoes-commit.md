# 819: a restored journal undid a commit

**Found** by an independent tester, a model: `test/bugs/finds/admin/u4_restored_journal_undoes_commit.py`. A confirmed row was lost after a takeover during its transaction.

**Cause.** The new mount process did not know when the exclusive locks began, and so marked no removal as part of a transaction.

**Fix.** A lock from before a takeover counts as older than any file. That also works after a takeover from an older program, which hands over no time. [trash-restore.md](../trash-restore.md#journals) has why the rule about locks stays.

**Tests.** `TestRestoreOmitsJournalOfATransactionAcrossATakeover`.

**Cost.** An older sibling that the process removes under such a lock stays out of a restored tree too. It can be restored by its path.
