# Bug 911: on a waiting mount, an SMB listing of the site's own directory waited for the heal

**Found by** an independent tester (a model). With `--on-unreachable=wait`, the listing of a local directory below a remote one blocked the client's whole connection.

**Cause.** smbd reads the extended attributes of `..` and of each directory that it opens. A path pin does not have them, so those reads waited.

**Fix.** Before such a read, the module asks the mount by an ioctl whether it would wait, and then fails it as a refusing mount does. A listing's own entries still wait.
The first version covered only `user.DOSATTRIB`, and the listing still blocked: smbd also calls `listxattr` for the size of each entry's attributes.

**Cost.** An open, an ioctl and a close for each such read of a directory. A cut that shows between the ioctl and the read still makes that wait.

**Tests.** `TestXattrProbeOfAPinnedDirectoryDoesNotWaitForTheHeal` and `finds/clients/samba_own_listing_waits_for_heal`.
