# 702: `WriteFile` whose context ended emptied the file

**Found by** the independent tester of the clients (a model).

**Cause.** A request was sent before its context was examined, and `WriteFile` returned at the error of its truncating open, although the truncation took effect.

**Fix.** The session sends nothing for an ended context. `WriteFile` uses its context for the lookup only, and finishes once it has begun to change the file. One commit for both the truncation and the bytes was
considered; the write buffer cannot hold a truncation, so a refusal between the two still leaves an empty file, as `os.WriteFile` can. [763](763-refused-write-file.md) has since fixed that.

**Cost.** `WriteFile` can outlast its deadline by the time of the save.

**Tests.** `TestEndedContextSendsNothing`, `TestEndedContextLosesNoSave`; `clients/cancelled_write_file_empties_file`.
