# Bug 510: the repair hides changes, forgets a copy, and retries for good

**Found by** the independent testers of the operator's tools and of the known issues, and a second tester of operations (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an interruption, no run listed 20 freed names. | The list was in memory and printed last. | Each path is written before its step is sent, and a failed write stops the repair. | `TestInterruptedRecoveriesReportEveryChange` |
| A second recovery forgot a copy, and listed the intact tree as incomplete. | The first one made every site pin the root, and a later copy kept that old pin. | Only a site with a copy renews such a pin, and a new copy replaces an older one. | `TestSecondRecoveryKeepsACopyThatWasAddedAfterTheFirst` |
| Damage could need a second run. | A whole handoff can fall between the scan's pages of two sites. | Each arrival in the move logs during a scan counts as unverified. | `TestFragmentThatEvadesTheScanIsUnverified` |
| A copy of an incomplete tree retried its first batch every 2 s, and `--wait` never returned. | One lost extent failed its batch. | The rest is copied, the search backs off to 30 minutes, and the commands fail with `EIO`. | `TestCopyOfAnIncompleteTreeTakesTheRestAndFails` |
| A full owner made the recovery list a file as incomplete although a third site had its bytes. | Any staging error counted as a loss. | Only "no site has it, and all answer" does. Other errors fail the step. | `TestRecoveryFailsWhileAnOwnerLacksSpaceForSurvivingExtents` |
| `site remove` removed a site and then hung, because another was suspended. | It checked only that the others answer. | It refuses if one is outdated or has a shard without a leader, and the repair if one is suspended. | `TestRemovalNeedsEachRemainingSiteToServeOrToWaitForTheLostOne` |

A line now states an intention. If its step does nothing, a later line about the same path says what happened instead.

## Not fixed

Stored pointers to lost fragments are never deleted, and a repair keeps all damaged names in memory. Neither gives a wrong answer. I did not try to delete the pointers:
at a home, a missing pointer means "deleted", and a later recovery compares their epochs.
