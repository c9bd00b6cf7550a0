# 333: in a cut, closing one mapping discarded the stores of another

**Found by** the independent tester of the core (a model). The loss was reported as `EIO`, although no other mount used the file.

**Cause.** The kernel writes back through the handle that was mapped last. The end of that handle was the last attempt for its queued stores, although other handles remained.

**Fix.** With [321](321-stores-after-munmap.md), the stores of that script reach the buffer before the lease ends, and it passes (Linux 7.3.0-fc-v793). Stores that are still queued, as after a pause in a cut, now pass to another handle of the file.

**Cost.** None.

**Tests.** `TestRefusedStoresPassToAnotherHandle`, and `close_discards_stores_of_other_mapping.py`.
