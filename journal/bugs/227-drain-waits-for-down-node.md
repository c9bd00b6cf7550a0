# Bug 227: `node drain` waited without a message for a successor that was never started

**Found by** the independent tester of the operator's tools (a model).

**Cause.** A node counts as active until `replacement_timeout`, and only then does the command fail.

**Fix.** The command names the nodes that are down at its start. It keeps waiting, because a successor may only be rebooting.

**Cost.** One status query.

**Test** (Linux 7.3.0-fc-v892): `operator/drain_waits_for_unstarted_node`, which fails without the fix.
