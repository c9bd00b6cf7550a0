# Bug 110: a node accepts another cluster's directory

Found by an independent tester of operations (a model). Two clusters had the default name, and one disk of the first left a site of the second without leaders for good.

`identity.json` named a cluster only by its name; the rest was bug 103. It now also records the key ID of the certificate authority, and a node refuses another one.
A directory of format 1 or 2 has none, and is adopted at its first start. Its runs then conflict with those of its peers, so it is rebuilt like an outdated disk.

After a replacement of the authority, the field must be deleted by hand. `TestDirectoryOfAnotherClusterWithTheSameNameIsRefused` shows the refusal.
