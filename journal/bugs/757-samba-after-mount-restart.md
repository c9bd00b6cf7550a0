# Bug 757: Samba served the directory below a stopped mount

**Found by** the independent tester of the clients (a model). A session that connected during a restart stayed in the empty local directory, and confirmed a `mkdir` there. Older sessions got `ACCESS_DENIED` for good.

**Cause.** smbd keeps its working directory, and the module checked the file system only at the open of a regular file.

**Fix** (`packaging/samba/connection.c`). The module refuses a share that is not on a FUSE mount. It ends a connection after `ENOTCONN` from a call with a path, and if a `chdir` to the share finds another device than at the start.

**Cost.** One `statfs` per connection to a share, and one `statx` without a request per such `chdir`. A share above the mount point no longer works.

**Test** (Linux 7.3.0-fc-v892): `clients/samba_serves_directory_below_stopped_mount`.
