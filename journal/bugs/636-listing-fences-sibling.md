# Bug 636: a `stat` after a listing fenced the writer of another file

**Found by** the independent tester of the core (a model), on Linux 7.3.0. While a writer was paused or cut off, another site listed its directory and called `stat` on a sibling.
The writer lost its unsaved writes and its lock, although nobody had requested its file.

**Cause.** To lease all files for `ls -l` at once, the owner recalled each write lease of the directory as if a call waited for it.

**Fix.** Those recalls fence nobody. The other callers of `startWatch` all serve a call that waits for that file.

**Cost.** A remote `ls -l` now waits for the files of a silent mount one after another, as a local one does. The tester of the fix (a model) measured 62.8 s instead of 3.5 s
for 20 such files. [Bug 611](611-fence-per-fragment.md) shows that a shorter wait discards writes, so the fix stays.

**Tests.** `TestListingDoesNotFenceTheWriterOfASibling` fails without the fix. `history/stat_of_sibling_fences_writer` passes, also with `--cut`.
