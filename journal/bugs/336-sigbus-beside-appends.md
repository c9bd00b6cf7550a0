# 336: a page fault got `SIGBUS` while other mounts appended (partly fixed)

**Found by** the independent tester of the fixes of the mount (a model): 16 to 18 in about 3,000 reads through descriptors with `O_RDWR`, beside remote appends and `chmod` (Linux 7.3.0-fc-v793). It is a regression of [321](321-stores-after-munmap.md).

**Cause.** A `stat` with a new mode lowers the kernel's size with the mount's own lookups, which then wait for a READ. That READ waited for the write lease, and so for a recall, which left the lookups behind. Once the file had grown, the READ had to fail.

**Fix.** On a file that has had pages for stores, those lookups run under the write lease, whose release serves their READ.

- `stat` and `SEEK_END` acquire that lease first, up to 8 times. A lookup that arrives after its release is ignored, and none begins without it beside a READ.
- The release stops the fills within its revocation, so that no lookup begins in between.
- A recall of the read lease alone no longer counts as the end of the write lease.

The acquisition alone made it worse, with 36 to 39 failures in about 1,900 reads. With the other steps, four runs had none in 7,805 reads, and a fifth had one in 1,722.

**What remains.** The race is still possible at a file's first page, at an `open`, after 8 leases that were each released before the lookups, and if a release meets the restoration of the size.

**Cost.** On such a file, `SEEK_END` after another mount's change, and `stat` after its `chmod`, take a turn among the writers.

**Tests.** `TestStatWithANewModeLowersTheSizeOfAFileWithStoresUnderTheWriteLease`, and `mapping_gets_sigbus_beside_appends.py`.

## Beside the mount's own truncations

Traces of `truncation_beside_write_gives_sigbus.py` on four busy cores showed two causes (Linux 7.3.0-fc-v892). In both, a lookup had stored a size and waited for a READ with more bytes.

| Cause | Fix | Test |
|---|---|---|
| The next truncation extended the file before the READ was repeated. After a reduction, the same order stalled the truncation for 2 s. | A truncation first waits up to 500 ms for the earlier lookups, as a write does. | `TestTruncationWaitsForALookupOfTheOldSize` |
| The READ's result was older than the lookup, and already outdated. | It is repeated instead of failing. | `TestReadThatIsOlderThanALookupIsRepeated` |

A READ failed in 2 of 6 runs before, and in 0 of 9 after. It still fails if the mount is delayed beyond that wait, or if the lease ends during it, so the script remains an expected failure.

## Beside the mount's own appends

Traces of `mapping_gets_sigbus_beside_appends.py` showed an append that took effect during a lookup, because a write did not wait for lookups once a recall had begun. It now waits, for at most 2 s, while the recalled lease lasts.
On four busy cores, 4 of 6 runs had one `SIGBUS` before, and 0 of 12 after. The test is `TestWriteWaitsForALookupDuringARecall`.
