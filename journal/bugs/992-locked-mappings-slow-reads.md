# Bug 992: each access visited all locked and mapped files of its mount

**Found by** the independent tester of the fix of 873 (a model). With 2,000 of them, a read in another directory took 3,520 µs of CPU time instead of 30.

**Cause.** `lockedMappings` was one set.

**Fix.** It is indexed by directory. A created or write-only handle uses the directories of its latest access, and visits all before the first.

**What remains.** An access still visits those of its own directory.

**Tests.** `TestAccessIgnoresLockedMappingsOfOtherDirectories`, `clients/locked_mappings_slow_other_reads`.
