# Bug 006: `TestOpenAfterATruncationLeavesTheKernelTheTrueSize` failed once

**Found by** a run of CI beside seven other clusters, on Linux 7.3.0. The kernel had the marker, and the test took 0.93 s. 5,400 runs of it alone under load passed.

**Cause**, inferred. The mock never renews its lease of 1 s, so the mount rightly sets the marker after 0.5 s. A sleep of 0.6 s after the open gives the same failure.

**Fix.** This test gets a lease of a minute. Its assertion is unchanged. It passes with that sleep, and still fails if the open sets the marker.
