# Bug 147: `site remove paris` removed seoul

**Found by** the independent tester of the operator's tools (a model). `site add paris` with an outdated cluster file was refused, but left paris in that file with seoul's number.
Undoing that while seoul was down removed seoul for good. `node remove` ended another node in the same way.

**Cause.** Commands took numbers from the file alone, and a removal sends only a number.

**Fix.** Each addition and removal first compares the file with the added nodes in the map of each reachable site, and is refused if a number has only other names there. A refused addition no longer writes the file.

My first version refused if any site had another name. The independent tester of these fixes (a model) added two nodes at once from two copies of the file. The sites then disagreed, and every command was refused,
also `site remove` of a lost site (`operator/additions_in_cut_block_membership_commands`). A removal of such a number applies to both of its half-added members.
The next tester (a model) lost a serving site that way, so `site remove` now needs both names (`operator/removal_of_half_added_site_removes_serving_site`). A node is removed only if it has no replicas.

**Cost.** One status query per command, up to 6 s if a site is silent.

**Tests** (Linux 7.3.0-fc-v892): `TestClusterFileWithTheNumberOfAnotherMemberIsRefused`, and `operator/undoing_failed_add_removes_other_member`, also with `--node`.
