# Bug 872: a large mapping returned old bytes

**Found by** an independent tester (a model): for 1.3 s with 12 GiB in a cut, and for 4.3 s with 30 GiB and no fault.

**Cause.** The kernel drops about 6 GiB of pages a second, and the time allowed for that was a constant 500 ms.

**Fix.** The pages of a mount's open files are limited to 3 GiB, and their files are revoked up to 1 s earlier. [page-limit.md](../page-limit.md) has the options, the margins and the cost.

**Tests.** `TestPageBudgetBoundsThePagesOfOpenFiles`, `TestMappingsStayWithinThePageLimitAndKeepTheirStores`, the workloads `evicted-*` of `mountsim`,
`stress/large_mapping_serves_stale_bytes` and `stress/mapped_files_outlive_their_leases`.
