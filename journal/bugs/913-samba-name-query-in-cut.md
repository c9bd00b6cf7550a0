# Bug 913: in a cut, a query for one name closed the SMB connection

**Found by** an independent tester (a model). A query for `Texture.EXR`, whose `texture.exr` was unreachable, ended the client's connection and its locks on the site's own files.

**Cause.** The test before a listing tried only the exact spelling, and no 8.3 name. smbd then found the entry itself, when no error could reach the client any more.

**Fix** (`packaging/samba/listing.c`). The test reads the directory if the exact name is missing, and matches 8.3 names. Its limit of 1,024 counts matching entries only.
`end_connection` also marks smbd's internal directories as closable. By its source, smbd's cleanup panics at one (`close.c:1510`).

**Cost.** A query for a missing name reads the directory once more, from the mount's cache.

**Test.** `finds/clients/samba_name_query_in_cut_disconnects`. No test produces the panic.
