# Bounding the threads of a mount's calls on itself

Each such call has its own locked thread (`fusedev/isolated.go`), and the Go runtime ends a process at 10,000. A mount with 1,500 idle `O_APPEND` descriptors
crashed when another site appended to 50 of those files: a series of changes recalls the whole directory, and each recall began a hold and a restoration.
In the dump, 5,154 threads were waiting for the mutex around `unshare`.

The wrong guess was that `maxWaitCount` bounds a recall's work. It bounds only the waits, and a recall leaves its hold behind after 20 ms.

| Option | Result |
|---|---|
| Raise the runtime's limit | Not tried. The machine's process IDs end next. |
| One semaphore around each call | Not tried. A lookup waits for a READ that needs another lookup, and a revocation would queue behind holds that last 2 s. |
| **Queue before the thread exists, and give optional work a slot** | See below. |

- At most eight calls are between `LockOSThread` and the end of their isolation. That step waits for no request, so the queue cannot deadlock.
- Work that no request and no revocation waits for has one of 128 slots of its kind (`kernelcache/slots.go`). A hold without a slot is skipped, and a restoration waits.
  That also bounds how much optional work can precede a revocation's call in the queue.
- The other calls have no limit. They stay in the kernel only behind a call of an application, or for a step of a revocation.

Peak threads with 1,500 files, sites 40 ms apart, one run each:

| Descriptors | 10fae959 | With holds | With slots |
|---|---|---|---|
| Half `O_RDWR`, half `O_WRONLY` | 2,972 | crash | 537, and 959 beside other tests |
| All `O_WRONLY` | not measured | over 6,000 | 141 |

In a cut, restorations of unreachable files can occupy all slots until their refusal, which delays those of other files.
