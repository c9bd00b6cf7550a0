# Bug 510: the repair hides changes, and forgets a copy

**Found by** the independent testers of the operator's tools and of the known issues (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an interruption, no run listed 20 freed names. | The list was in memory and printed last. | Each path is written before its step is sent, and a failed write stops the repair. | `TestInterruptedRecoveriesReportEveryChange` |
| A second recovery forgot a copy, and listed the intact tree as incomplete. | The first one made every site pin the root, and a later copy kept that old pin. | Only a site with a copy renews such a pin, and a new copy replaces an older one. | `TestSecondRecoveryKeepsACopyThatWasAddedAfterTheFirst` |
| Damage could need a second run. | A whole handoff can fall between the scan's pages of two sites. | Each arrival in the move logs during a scan counts as unverified. | `TestFragmentThatEvadesTheScanIsUnverified` |

A line now states an intention. If its step does nothing, a later line about the same path says what happened instead.
The endless retry of an incomplete copy is [bug 512](512-copy-of-lost-bytes.md).

My first test of the interruption ran ever longer recoveries on one cluster, and passed with the report after the step: no run stopped at that step.

## The pointers to lost fragments are no defect

They stay on purpose, and break no promise. The brief's pointer storm is about forwarding chains and lookups, and these pointers cause neither.

- They cannot be deleted safely. A pointer to a removed site may be stale, because the fragment had moved on to a site that remains. At its home a missing pointer means "deleted", and a later recovery compares their epochs.
- They do not grow. Each existed while its file did, so a site stores no more after the loss than before.

`TestPointersToLostFragmentsAreIdle` loses a site and runs 10 simulated minutes: the pointers are the same, no message names the lost file, and a read of it is told that it is gone.
A repair also keeps the damaged names in memory, but only while that command runs.
