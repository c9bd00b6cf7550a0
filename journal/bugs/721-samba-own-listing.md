# Bug 721: a listing of the site's own directory ended the SMB connection

**Found by** the independent tester of the connectors (a model). In a cut, the client lost its locks if the directory's parent was remote. The fix of [bug 707](707-samba-in-cut.md) had caused it.

**Cause.** `smbd` reads the DOS attributes of `..`, which is refused, and the module ended the connection at each refusal within a listing. The deletion of that parent did the same, because `smbd` lists it to see if it is empty.

**Fix.** A refusal of `..` is ignored. The test before a client's listing includes `getxattr`. For `smbd`'s own listings, `fdopendir` reads `.`, which makes the mount take its snapshot while an error can still be returned.

**Cost.** One more `getxattr` for each of the first 1,024 entries.

**Test.** `clients/samba_listing_of_own_directory_disconnects`. On Linux 7.3.0, the previous module fails it with a closed connection.
