# Bug 515: a lack of space counts as a loss

**Found by** the independent tester of operations (a model).

**How it showed.** A full owner made the recovery list a file as incomplete although a third site had its bytes.

**Cause.** Any staging error counted as a loss.

**Fix.** Only "no site has it, and all answer" does. Other errors fail the step.

**Cost.** A recovery needs space at each owner for the bytes that it recovers.

**Test.** `TestRecoveryFailsWhileAnOwnerLacksSpaceForSurvivingExtents`.
