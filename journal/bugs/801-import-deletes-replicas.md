# 801: the import deleted intact replicas

**Found** by an independent tester, a model: `test/bugs/finds/leads/import_deletes_intact_replicas.py`. With an empty metadata directory, one inverted byte
in each of two segments cost 400 of 400 last replicas. One `SIGKILL` during the import cost up to 176 of 360.

**Cause.** The import and the replay took the first invalid record or hole for the end of a segment, and made the rest garbage. A crashed import was continued by the replay.

**Fix.** Both use `segmentScanner`, which examines every page outside of a record.

- A segment has an import row with its parsed length until all of it is parsed. Each attachment resumes there, and `Reclaim` never removes such a file.
- The import indexes a record with a valid header and bad data as damaged, so its good blocks stay usable. The replay omits it, since it may be a torn write.
- Searching after a damaged header could take user data for a record. Each new header therefore has a random key of its segment. The replay knows it from the index,
  and the import from the record at offset 0. Without either, only the checksums decide.

**Tests.** `TestSeededFileSystemFaults` fails a call, crashes at any call, inverts bytes and deletes the index. Without the fix, 12 of its 12 seeds lose intact extents.
`import_test.go` has the single cases.

**Wrong guess.** The first replay reported a failed read only at its end, when later records had moved the indexed length past it. 3 of 200 seeds found that.

**Cost.** 9 bytes per record header. A segment with a damaged header keeps those bytes, and is read again from there at each start.
