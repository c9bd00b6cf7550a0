# Bug 614: a cut just after a returned mkdir or rename took the path

**Found by** the independent tester of the core (a model). A site made a directory below remote ones, or renamed its file into one. After a cut 0.3 s later,
no site could open the file by path.

**Cause.** A new link only stored a pin request, which the next maintenance round served, one round trip for each ancestor. The reply waited for pins only if the
mutation had revoked some.

**Fix.** It now also waits when a `mkdir`, `link`, rename or exchange gives a name to a fragment of another site.
Starting the pins earlier would only have shortened the window.

For a directory, that site also waits for the transaction's decision. For a file it does not: my first version did, and a rename then hung for as long as decisions were lost
(`TestIntentOfReachableSiteDelaysNoRefusalForPin`). The decision is sent before the request, so only its loss and a cut together leave the file in doubt.

**Cost.** Such a call takes one more round trip, and one for each ancestor that the site has not pinned yet. That is by calculation.

**Tests.** `TestCutRightAfterNewNameKeepsThePath`, and `test/bugs/history/cut_after_mkdir_takes_path.py`.
