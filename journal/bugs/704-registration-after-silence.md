# 704: a mount that had been silent once lost open files later

**Found by** the independent testers of the clients, of mobility and of sealing (models). After a pause of over 90 s, a file that was replaced *later* gave `ESTALE`.

**Cause.** A shard unregisters a mount that is silent for 90 s, and asks only registered mounts about orphans. Only a read registered it again.

**Fix.** A heartbeat registers an unregistered mount. That alone was not enough: a shard that the mount has not used for 2 minutes got no heartbeats, and the mount cannot tell that it was isolated from one.
Each shard that it has ever used now gets one every 10 s, and at once after a pause. An orphan is first examined 20 s after its removal.

**Cost.** One message per idle shard and mount every 10 s: 5% of what an active shard gets.

**Tests.** `TestMountThatReturnsFromSilenceKeepsLaterOrphan`; the three scripts of 704.
