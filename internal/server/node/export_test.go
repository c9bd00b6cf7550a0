package node

// RecordObjection acts as a shard that has detected a rollback.
func (node *Node) RecordObjection(site uint32) { node.admission.recordLastingObjection(site) }

// IsVerified is pb.NodeStatus.is_verified, for a node that its site does not know.
func (node *Node) IsVerified() bool { return node.host.GetStatus().IsVerified }
