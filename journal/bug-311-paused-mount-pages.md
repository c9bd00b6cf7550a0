# 311: a paused or killed mount serves stale pages (not fixed)

**Found by** the independent tester of known bugs (a model). Both scripts still fail, and no fix was built.

**Mount and watchdog both stopped or killed.** Pages have no timeout, and the kernel drops them only for a notification, which needs a running process.

**Only the mount paused.** `invalidate_inode_pages2_range` waits for the write-back of each dirty page, which only the mount answers. `sendfile` serves such a page meanwhile, and the watchdog's 2,048 threads do not reach all others.

| Option | Why it was not built |
|---|---|
| The watchdog kills the mount | It passes the script, as the tester showed. But each pause of 3 s with one dirty page would lose the unsaved writes of all applications, even if nobody else uses the file. |
| The watchdog fails the write-backs | It discards stores that now survive a pause. |
| The watchdog answers the write-backs, and passes their bytes to the mount | This loses nothing, and is the option to try. The device has one queue, so the watchdog must pass on all other requests too, in order. A write-back that the mount has already read would still block. |
