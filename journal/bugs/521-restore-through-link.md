# Bug 521: `restore` created its directory beside a symbolic link

**Found by** the independent tester of operations (a model). `restore SNAPSHOT link/../new` succeeded, and created `new` beside the link instead of beside its target.

**Cause.** `filepath.Clean` and `filepath.Join` cancel `..` against the previous name.

**Fix.** The kernel resolves the parent, and the staging path has no symbolic link.

**Cost.** None.

**Test.** `TestRestoreResolvesTheParentOfASymbolicLink`.
