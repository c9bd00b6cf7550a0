# A mount's own change of a size, before its call returns

## Problem

`bench promises --seed 184250521` failed once at 10fae959. Only the end of its report was kept: a `splice` read beside a plain read at another mount.
The known case of that kind needed a stalled thread (`sendfile_misses_stalled_append.py`), and so did not explain a failure in an ordinary run.

Reading the code found one that needs no stall. A mount keeps its lease during its own mutation, so nothing recalls its pages. A truncation takes effect at the owner, and the kernel
drops the pages only after the reply, half a round trip later. In between, a mount at the owner's site reads the new size, and `splice` on the truncating mount then returns the removed bytes.
Small writes at the owner had the same flaw once, and were given a recall. Truncations were overlooked, except on files that are open for reading and writing.

`splice_misses_truncation_in_progress.py` shows it at 10fae959 on the first try, for `ftruncate` and for `O_TRUNC`: 8,192 bytes, where another mount had read 4,096 and 0.

**The history check itself did not fail again**, so this is the likely cause and not a proved one. These runs used 10fae959 and that seed:

| Run | Operations | Result |
|---|---|---|
| The default, on 8 cores, stopped after 5 minutes and 13 of its faults | 323,501 | No wrong answer |
| `methods` at 2 ms, and twice with `rwf-append`, `mappings` and mount faults at 4 ms, on 3 cores | 50,942 and about 65,000 each | No wrong answer; one run had slow calls |
| `methods` with 6 clients and pauses of 2 ms, on 8 cores | 129,796 | The search timed out after 20 s for both files that are truncated. The check of a second run did not end. |
| Three runs with a changed workload: nearly only the truncated file, and few mutations | 96,447 | No violation |

The window needs a second client on the truncating mount whose pages are cached and leased, which the workload's frequent changes seldom allow.
A search that times out prints the same kind of evidence, also with `splice` reads, so that is a second possible cause of the first failure.

## Options for a truncation

| Option | Result |
|---|---|
| Have the owner recall this mount's lease, as for small writes | Not built. Each truncation of an open file would leave the marker, which is then the position of the next append, and wait 20 ms for readers of the attributes. |
| **Drop the affected pages, and hold READ requests until the owner has answered** | Built. Files with writable mappings already had such a hold. |
| For a growth, also raise the kernel's size first | Built. Without it, `sendfile` finds the old end. A `SEEK_END` that was already answered must not return that size, so the mount first lets its thread run. After a failure the file is revoked. |

## Options for an extending write

The write is in the buffer, where reads find it, before the kernel raises its size.

| Option | Result |
|---|---|
| Let a reply that shows the write wait for the inode's lock | Not built. A permission check under that lock sends a GETATTR, and a write can fault in its own file, so the reply can be what the holder waits for. It also does nothing for a reader at another mount. |
| Raise the size before the write takes effect | Not built. The write can still fail or land elsewhere, and `SEEK_END` would have returned a size that never existed. It costs a notification per write. |
| **Raise the size before the first reply or commit that can show the write** | Built (`kernelcache/ownsize.go`). It needs no wait for the writing thread. Nothing is sent without a readable descriptor, or if the reader is the writing thread, or after its `fsync`. |

The notification stores the size and then takes the lock of the last page, whose READ can be the very reply that it precedes. So it runs on its own thread, and counts as done once that thread sleeps.

## Tests

`TestSendfileSeesATruncationBeforeItReturns`, `TestSendfileSeesAnExtensionThatWasObserved` and the two scripts fail without the change. [bugs/310-size-marker.md](bugs/310-size-marker.md) has the combined cost of this and the related changes.
