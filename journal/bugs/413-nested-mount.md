# Bug 413: a snapshot of a nested mount was empty

**Found by** the independent tester of the guards (a model). The command exited with 0.

**Cause.** The mount process resolved the path as text, and knew no mount points.

**Fix.** It reads them from the command's `mountinfo`.

**Test.** `TestCommandsKeepToTheirMount`; `guards/command_ignores_nested_mount`.

[Bug 406](406-commands-keep-to-their-mount.md) has the shared design, the rejected options and the cost.
