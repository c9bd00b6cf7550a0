# Bug 620: `move --wait` reported a subtree as moved without its sealed trees

**Found by** the independent tester of operations (a model), who retired a site as the refusal of `site remove` advised, and lost a sealed tree.

**Cause.** The walk skipped sealed trees without a word.

**Fix.** `move` and `hold` count the sealed trees that stay at other sites, and name the command that copies them. `--json` has the count as `skipped_sealed_trees`, and the refusal of `site remove` has that step.
Failing instead would make each shot with a snapshot in it unmovable.

**Tests.** `TestMoveCountsSealedTreesAtOtherSites`, `operator/move_reports_sealed_tree_as_moved`.
