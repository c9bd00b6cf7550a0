# 447: a failed rename or removal named another error than Linux does

**Symptom.** `TestPathCallsMatchALocalDisk` failed once. A user renamed a directory onto a free name in a sticky directory, while another mount created a file there. The rename gave `ENOTDIR`, and a local disk gives `EPERM`.

**Cause.** The kernel checks rights and types on the children that it has looked up. The mount then reads the names again, and its checks and those of the shards ran in another order than the kernel's.
POSIX permits either error, but a program that works on a local disk should get the same one.

| Option | Result |
|---|---|
| Return `ESTALE`, so that the kernel repeats its checks | Not built. The kernel repeats a call once, and cached names already use that repetition. |
| Check the rights in the mount before each mutation | Not built. It would decide from several reads at different times, and each success would pay. |
| **After a failure, return the error that Linux checks first** | A success pays nothing, and the call fails either way. |

**Test.** `TestFailedNameChangeReturnsTheFirstErrorOfLinux` calls the volume without the kernel's checks, which is the state after any such race. Five of its twelve renames had the wrong error.
