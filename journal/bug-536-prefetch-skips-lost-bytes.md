# Bug 536: `prefetch --wait` succeeded without the bytes of a removed site (open)

**Found by** the independent tester of the operator's fixes (a model). After `site remove`, the command printed "is cached", and reads gave `EIO` (Linux 7.3.0-fc-v892).
