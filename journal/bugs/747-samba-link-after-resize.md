# Bug 747: an SMB hard link reported an existing file as missing

**Found by** the independent tester of the clients (a model), in a random comparison with a local disk.

**Cause.** The directory's mode 0733 was a wrong guess. Each case had first set the size through a handle without write access. smbd reopens that very handle
for it, and closes its descriptor. The link of [727](727-samba-link-to-other-file.md) needs that descriptor.

**Fix.** The module refuses the reopen with `ACCESS_DENIED`.

**Test** (Linux 7.3.0-fc-v892): `clients/samba_link_fails_after_refused_resize`.
