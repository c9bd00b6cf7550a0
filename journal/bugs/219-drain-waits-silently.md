# Bug 219: `node drain` waited for good without a message

**Found by** the independent tester of operations (a model), twice in a random run. Another node was declared dead during the drain, and too few remained.

**Cause.** The number of active nodes was checked only at the start. The command also waited for good after `--cancel` from another terminal.

**Fix.** It repeats that check with each status, and fails with the cause in both cases. In the first, the site keeps the node draining.

**Cost.** The operator repeats the command after the other node has returned.

**Test.** `TestDrainThatCannotFinishFails`.
