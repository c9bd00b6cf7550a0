# Bug 012: `TestDrainThatCannotFinishFails` failed after a slow start

**Found by** the reviewer of CI's reliability (a model), in both complete runs of its package on four busy cores (Linux 7.3.0-fc-v892).

**Cause**, inferred from the versions of the site map. The test was wrong. A node that has sent no update is dead once the map's leader has run for `replacement_timeout`, which is 6 s here.
After a longer set-up, the added node was still dead when the drain began. The drain was rightly refused, and the test waited for its progress.

**Fix.** The test begins the drain once the added node is up and active. Its assertions and timeouts are unchanged.
