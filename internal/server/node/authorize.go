package node

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// authorizeMessage checks that the holder of a mount certificate may send message, and applies
// root squash to it.
func authorizeMessage(identity pki.Identity, message *pb.Message) error {
	from, to := message.From, message.To
	if from.GetMount() == 0 || from.Mount > lease.MaxMountID || from.Site != identity.Site || from.Node != 0 {
		return fmt.Errorf("the sender {%v} is not a mount of the certificate's site %d", from, identity.Site)
	}
	if identity.RootSquash && !lease.IsSquashedMountID(from.Mount) {
		return fmt.Errorf("a certificate with root squash may not use the mount ID %x", from.Mount)
	}
	if identity.IsReadOnly && !lease.IsReadOnlyMountID(from.Mount) {
		return fmt.Errorf("a read-only certificate may not use the mount ID %x", from.Mount)
	}
	switch body := message.Body.(type) {
	case nil:
		return nil
	case *pb.Message_Mutation:
		if body.Mutation.GetMount() != from.Mount || body.Mutation.Site != from.Site {
			return fmt.Errorf("mount %x sent a mutation of mount %x at site %d", from.Mount, body.Mutation.GetMount(), body.Mutation.GetSite())
		}
		if count := len(body.Mutation.Credentials.GetGroups()); count > permission.MaxGroupCount {
			return fmt.Errorf("mount %x sent %d groups, the limit is %d", from.Mount, count, permission.MaxGroupCount)
		}
		if identity.RootSquash {
			body.Mutation.Credentials = permission.SquashRoot(body.Mutation.Credentials)
		}
	case *pb.Message_TreeRequest:
		if err := authorizeTreeRequest(identity, body.TreeRequest); err != nil {
			return err
		}
	case *pb.Message_Totals:
		if body.Totals.GetQueryAllSites() == 0 {
			return fmt.Errorf("a mount may not send %T", body.Totals.GetKind())
		}
	case *pb.Message_Read:
		if mount := body.Read.GetMount(); mount != 0 && mount != from.Mount {
			return fmt.Errorf("mount %x sent a read on behalf of mount %x", from.Mount, mount)
		}
	case *pb.Message_NodeHeartbeat, *pb.Message_Trash: // The shard refuses the kinds that are for nodes.
	case *pb.Message_Heartbeat, *pb.Message_RecallAck, *pb.Message_Inspect, *pb.Message_FindChildren, *pb.Message_Load, *pb.Message_ReadPage, *pb.Message_WorkingSet, *pb.Message_Move, *pb.Message_Reply:
	default:
		return fmt.Errorf("a mount may not send %T", body)
	}
	if to.GetSite() != identity.Site || to.Mount != 0 || to.Node != 0 && !isRelayRequest(message) {
		return fmt.Errorf("the destination {%v} is not a shard of the certificate's site %d", to, identity.Site)
	}
	if message.Expected != nil {
		return fmt.Errorf("a mount may not send a pointer {%v}", message.Expected)
	}
	return nil
}

func isRelayRequest(message *pb.Message) bool {
	return message.GetRead() != nil || message.GetLoad() != nil || message.GetHeartbeat() != nil || message.GetRecallAck() != nil
}

func authorizeTreeRequest(identity pki.Identity, request *pb.TreeRequest) error {
	switch kind := request.GetKind().(type) {
	case *pb.TreeRequest_CreateDraft, *pb.TreeRequest_Freeze, *pb.TreeRequest_Capture, *pb.TreeRequest_Thaw, *pb.TreeRequest_AddReferences,
		*pb.TreeRequest_ListWriters, *pb.TreeRequest_AdvanceCopies, *pb.TreeRequest_ChangeBatch:
	case *pb.TreeRequest_CountPending:
		request.CountsReplicas = false // That would make the nodes read their indexes.
	default:
		return fmt.Errorf("a mount may not send %T", kind)
	}
	if count := len(request.Credentials.GetGroups()); count > permission.MaxGroupCount {
		return fmt.Errorf("a mount sent %d groups, the limit is %d", count, permission.MaxGroupCount)
	}
	if identity.RootSquash {
		request.Credentials = permission.SquashRoot(request.Credentials)
	}
	return nil
}
