# Bug 111: a full disk truncates the cluster file

Found by an independent tester of operations (a model). `site add` failed with `ENOSPC`, left a part of the cluster file, and could not be repeated.

The commands wrote the file in place. They now replace it atomically, through a symbolic link and with its mode. That needs write access to its directory.
`TestClusterFileIsReplacedAtomicallyAndKeepsItsModeAndLink` shows it.
