# Bug 144 (open): `site remove` does not name the sealed trees whose bytes it gives up

**Known** as a remainder of [bug 530](bug-530-move-hides-sealed-bytes.md). `move` counts such trees, but an operator who retires a site without it learns of them only from `fsck --repair`.

**Cause.** `site remove` is made for a lost site, and checks only that the site is unreachable. It does not list the files that the site owns either.

**No fix was tried.** A list helps only before the removal, which needs a scan of all metadata, and a confirmation that the recovery from a real loss would also have to give.

**Test** (Linux 7.3.0-fc-v892): `operator/move_hides_sealed_bytes_at_other_site --no-move`, an expected failure.
