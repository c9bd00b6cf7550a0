# 971, 972 (open): paths after a seal, and the order of truncations

**Found** by an independent tester, a model: `rename_after_seal_hides_entries.py` and `truncation_order_follows_clocks.py` in `test/bugs/finds/admin`. No fix was attempted; the causes are from reading.

**971.** The entry of a sealed directory has its link at the time of the seal, and does not name its successor. A seal and an unseal each give new IDs, so a fix must record both steps.

**972.** A truncation outside its directory's shard has no directory version. The version at which the file got its name could serve, but only as a lower bound: it can be below
that of an earlier truncation of the same file, which `causalOrders` would then reverse.
