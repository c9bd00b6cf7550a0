package protosim

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Invariant: no lease and no path pin outlasts a change of an ACL. An access ACL also sets the mode, so the model's
// checks of each observed mode cover it.

func getAccessACL(update *pb.Operation) permission.ACL {
	if change := update.GetSetXattr(); string(change.GetName()) == permission.AccessACLXattr {
		return permission.ACL(change.Value)
	}
	return ""
}

// changePermissions gives id the permission bits mode: by an ACL if they are odd, and otherwise by a chmod.
func (mount *mount) changePermissions(id uint64, mode uint32) *pb.Reply {
	if mode%2 == 0 {
		return mount.setAttributes(id, &pb.SetAttributes{Mode: &mode})
	}
	acl := permission.EncodeACL(
		permission.ACLEntry{Tag: permission.TagOwner}, permission.ACLEntry{Tag: permission.TagOwningGroup},
		permission.ACLEntry{Tag: permission.TagMask}, permission.ACLEntry{Tag: permission.TagOther},
	).ApplyMode(mode)
	change := &pb.SetXattr{Name: []byte(permission.AccessACLXattr), Value: []byte(acl)}
	return mount.applyMutation(makeUpdate(&pb.Operation{Fragment: id, Kind: &pb.Operation_SetXattr{SetXattr: change}}))
}
