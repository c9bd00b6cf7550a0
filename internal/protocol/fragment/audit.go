package fragment

import (
	"bytes"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// IsAudited reports whether mutation, which may be nil, removes or renames a name, or changes a mode, an owner or an ACL.
func IsAudited(mutation *pb.Mutation) bool {
	if change := mutation.GetUpdate().GetSetAttributes(); change != nil {
		return change.Mode != nil || change.Uid != nil || change.Gid != nil
	}
	return mutation.GetRemove() != nil || mutation.GetRename() != nil || bytes.HasPrefix(mutation.GetUpdate().GetSetXattr().GetName(), []byte("system.posix_acl_"))
}
