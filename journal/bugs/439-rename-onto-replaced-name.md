# 439: a rename onto itself gave `EINVAL` beside a remote replacement

**Found by** the independent tester of the fix of 438 (a model): about 60 errors in 20 s, without a fault (Linux 7.3.0-fc-v892).

**Cause.** The mount read the name twice, as source and as target. After a replacement in between, it sent a rename between equal names, which the owner rejects.

**Fix.** It uses the first result for both. That costs nothing.

**Test.** `rename_onto_itself_gives_einval.py`.
