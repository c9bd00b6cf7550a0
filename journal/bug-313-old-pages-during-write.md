# 313: old pages after `read` had returned the new bytes (one case of several)

**Found by** the history check, and listed again by an independent tester (a model).

**Cause.** The mount dropped a written range after the write had taken effect. A page that was filled just before stayed in use until then.

**Fix.** The range is also dropped before the write takes effect, and a READ that overlaps it waits until the write has ended.

**Cost.** One more notification per write of a file that has pages. Not measured.

**Test.** `TestOverwrittenPageIsNotCachedWhileTheWriteTakesEffect`. It replaces the check that an overwrite drops nothing before its effect.

**Not tried:** the old end of file during an append, zeros past the end, old attributes for an instant, torn calls, and a hypervisor's pause. docs/posix.md has the step of the kernel behind each.
