# Bug 725: an SMB listing had a renamed file under neither name

**Found by** the independent tester of the connectors (a model), with no fault.

**Cause.** The mount's listing is a snapshot, but `smbd` then opens each entry by its name, and omits it after `ENOENT`. It resolves a symbolic link by the full path, so a rename of the directory hid all links.

**Fix.** `packaging/samba/listing.c` opens each entry when it is read, finds a missing one by its inode in a newer listing, and gives `smbd` that descriptor. It follows links itself if their target is in the share.

**Rejected.** Opening all entries at the start needs a descriptor for each. Made-up attributes for a missing entry would be a wrong answer, so a file that has left the directory is still omitted.

**Cost.** One more `open` per entry, also if the mask excludes it, and another listing after a rename.

**Test.** `clients/samba_listing_misses_renamed_file`. On Linux 7.3.0, the previous module fails it with 13 of 341 listings without the file, and 12 without the link.

**A lead that did not repeat.** While another site saved four files by rename without pause, 248 of 248 listings had all four, and a link to one (Linux 7.3). The module omits an entry only if a later snapshot lacks both its name and its inode.
