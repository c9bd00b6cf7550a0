# Bug 729: `smbd` undid another site's change with writes of its own

**Found by** the developer who fixed bugs 721 to 727 (a model), by reading `smbd` for the same mistake. The zero was a lead of the independent tester of the connectors (a model).

**Cause.** `vfswrap_fntimes` fills an omitted time from its last `fstat`, and discards the error of the creation time. After a failed `ftruncate`, `vfswrap_ftruncate` extends the file by writing a zero at its new end.

**Fix.** The module passes `UTIME_OMIT`, and returns both errors.

**Cost.** `strict allocate` does not apply to a change of the size. The mount reserves no space in any case.

**Not shown.** The zero with a real cut, which would have to heal between two calls of `smbd`. The script injects the refusal.

**Test.** `clients/samba_change_undoes_other_change`. On Linux 7.3.0, the previous module fails it with 23 of 30 write times undone, and the zero in the other site's bytes.
