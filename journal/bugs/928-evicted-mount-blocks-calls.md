# Bug 928: an evicted mount blocked its calls for a minute

**Found by** an independent tester (a model).

**Symptom.** With nodes that answer after 40 to 60 ms, lookups on an evicted mount blocked for 58 s before their `EHOSTUNREACH`.

**Cause.** In TLS 1.3, a dial succeeds before the node checks the certificate. The mount took each such handshake for a message of the shard's leader, so it waited as it does for an overloaded one.

**Fix.** A connection shows that its node runs only after its first frame. That covers each reason for which a node refuses a certificate.

**Option.** Ignoring a node whose last dial was refused would need a rule for when to trust it again.

**Cost.** A node that completes handshakes and sends nothing now counts as failed, not as overloaded.

**Test.** `TestHandshakeIsNoReceipt`.
