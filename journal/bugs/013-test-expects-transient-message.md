# Bug 013: `TestSiteThatIsNotAdmittedIsNotRecorded` failed after a slow restart

**Found by** the reviewer of CI's reliability (a model), in one of two complete runs of its package on four busy cores (Linux 7.3.0-fc-v892).

**Cause.** The test was wrong. It waited for "waiting for site2 to", but once a request to that site has failed, its error follows the name. The restart took 9 s, and the log has only the longer message.

**Fix.** The test waits until the message names site 2 and not site 3, which is the same state. Its assertions and timeouts are unchanged.
