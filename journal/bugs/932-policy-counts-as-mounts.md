# 932: `status` counted each step of a policy as a mount

- **Found by** an independent tester, a model.
- **Symptom:** one mount and ten policies gave 51 mounts after 45 s.
- **Cause:** each step has a volume with a new mount ID, and a node keeps a route until its connection ends.
- **Fix:** the count leaves out the clients of nodes, and the protector replaces its connection after 1,024 volumes. A closing heartbeat could not end the routes, because only leaders get one.
- **Test:** `TestReplacedConnectionClosesWithItsLastVolume`, `TestScheduledSnapshotsListOmissionsAndFollowAChmod`.
- **Cost:** one handshake with each node of the site for each 1,024 steps.
