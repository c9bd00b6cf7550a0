# Bug 614: a cut just after a returned mkdir or rename took the path

**Found by** the independent tester of the core (a model). A site made a directory below remote ones, or renamed its file into one. After a cut 0.3 s later,
no site could open the file by path.

**Cause.** A new link only stored a pin request, which the next maintenance round served, one round trip for each ancestor. The reply waited for pins only if the
mutation had revoked some.

**Fix.** It now also waits when a `mkdir`, `link`, rename or exchange gives a name to a fragment of another site. That site first waits for the
transaction's decision, so the child is not left in doubt either. Starting the pins earlier would only have shortened the window.

**Cost.** Such a call takes one more round trip, and one for each ancestor that the site has not pinned yet. That is by calculation.

**Tests.** `TestCutRightAfterNewNameKeepsThePath`, and `test/bugs/history/cut_after_mkdir_takes_path.py`.
