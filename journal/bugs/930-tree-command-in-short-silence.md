# Bug 930: a tree command failed when one link or node failed

**Found by** an independent tester (a model). `roamfs chmod -R` exited with 1 after a silence of 1.5 s, which other calls survive.

**Cause.** The owner applies no batch of a suspect site, whose command may have reported a failure already. It answered with a final refusal.

**Fix.** It answers that it has applied nothing. A command that still runs repeats those changes as mutations.

**Cost.** Up to 512 mutations instead of that batch.

**Test.** `TestBatchOfASuspectSiteIsNotRefused`.
