# Bug 638: in a cut, `stat` of a site's own file was refused beside refused creates

A create in a remote ancestor holds that directory's lock, which the expiration of [kept missing names](../kept-missing-names.md) needs. Its request and the path walk of
`stat` both timed out after 750 ms. The kernel repeats the create, but the mount refused the `stat`, in 5 of 8 directories of one run.

| Option | Result |
|---|---|
| Let `stat`, which holds no lock, wait without a limit | Not built. Each queued create would delay a due refusal by 750 ms. |
| One timeout for all holders of the lock, and twice that for a call that is not repeated | Chosen. No error in three runs of 8 directories. |
