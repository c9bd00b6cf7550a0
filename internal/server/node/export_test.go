package node

// RecordObjection acts as a shard that has detected a rollback.
func (node *Node) RecordObjection(site uint32) { node.admission.recordLastingObjection(site) }
