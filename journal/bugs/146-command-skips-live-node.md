# Bug 146: commands called a site unreachable although one of its nodes ran

**Found by** a fixer (a model), from reading. With one node of tokyo running and london down, 10 of 40 runs of `status --cert` showed tokyo as unreachable. `site remove` relies on that answer.

**Cause.** All calls share the index of the entry node, and each attempt read it again. The failures of a concurrent call advanced it, so a call tried a dead node twice and skipped the live one.

**Fix.** A call reads the index once, and tries each node from there.

**Cost.** None.

**Test** (Linux 7.3.0-fc-v892): `operator/status_skips_live_node`, in which 0 of 40 runs are now wrong.
