# Bug 407: a node's state was world-readable

**Found by** the independent tester of the guards (a model). In a data directory that existed with mode 0755, such as the root of a
new file system, any user could read names and small files from the state database.

**Cause.** `MkdirAll` keeps the mode of an existing directory, and Pebble creates its files with mode 0644.

**Fix.** At each start, the node removes the access of group and others from its data directory, after it has checked that the directory
is its own. A umask would not cover the files of earlier versions. If the node does not own the directory, it stops and names the mode.

**Cost.** A backup agent needs to run as root or as the node's user. **Test:** `TestExistingDataDirectoryIsClosedToOtherUsers`.
