# Bug 011: the tests of `client` and `internal/server/node` ran out of descriptors

**Found by** the reviewer of CI's reliability (a model), with `GOMAXPROCS=32` on four busy cores (Linux 7.3.0-fc-v892). Two of three runs of `client`, and one of three of `node`, failed with "too many open files".

**Cause.** On 32 cores, each package ran up to 32 clusters in one process, whose limit is 20,000 descriptors. Whether it exceeded that depended on which tests overlapped. Only `internal/mount/volume` had a lower default of `-parallel`.

**Fix.** All three packages use `testcluster.RunTests`, which runs 16 tests at a time. No test has changed.

**Test.** The sampled peak of `client` fell from the limit to 11,100 descriptors.
