# Bug 957: at a quota, an earlier close saved the next overwrite's truncation

**Found by** a failure of `TestRefusedOverwriteKeepsTheOldContent`. In a loop, 2 of 200 refused overwrites replaced the old content by a prefix, each after a refused `ftruncate`.

**Cause.** A close without unsaved bytes releases the write lease 25 ms later. That timer saved a truncation that had been buffered meanwhile. The kernel's late release of the closed handle could do so too.

**Fix.** A buffered truncation restarts the timer, and the release of a handle that has no part in an overwrite leaves it alone.

**Cost.** None.

**Test.** The same, with a pause after such a truncation.
