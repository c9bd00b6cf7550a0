# Bug 419: a root-squashed mount in a container ignored supplementary groups

**Found by** the independent tester of the connectors (a model). A member of a directory's group got `EACCES`, and `EPERM` from `chgrp`.

**Cause.** Such a mount cannot read its callers' groups, and says so in their credentials. `SquashRoot` dropped that flag, so unknown groups counted as none.

**Fix.** The flag stays, except for user 0, whose groups the kernel does not check, and it never stands for group 0. A certificate could already state any other group.

**Tests:** `TestRootSquashKeepsUnknownGroupsOfOtherUsers`; `guards/squashed_container_mount_ignores_groups`.
