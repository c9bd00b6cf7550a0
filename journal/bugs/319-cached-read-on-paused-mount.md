# 319: with `--cached-reads`, `read` on a paused mount was stale

**Found by** the independent tester of the fix of bug 302 (a model), which caused it.

**Cause.** Without `AUTO_INVAL_DATA`, a cached `read` revalidates only beyond the file's size.

**Fix.** A mount with that option asks for the capability again. **Cost:** there, a `stat` that sees a new `mtime` is again a trigger of what remains of bug 302.

**Test.** The script `cached_read_is_stale_on_paused_mount.py`. It has no Go test.
