# Bug 107: a restart waits for replaced nodes

Found by the independent tester of storage (a model). With half of the listed nodes dead and replaced, a restarted node stayed `starting`.

It needed verdicts from a majority of all listed nodes. Its witnesses are now the other voters of its groups: it waits for them for 2 s, and needs one
confirmation. No majority is needed, because each voter checks the node before it exchanges any Raft message with it. The site's admission likewise counts only nodes with replicas.

It costs nothing. `TestRestartIgnoresNodesWithoutReplicas` shows it.
