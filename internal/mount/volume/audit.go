package volume

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// addAuditPaths gives the owner the paths for its audit log. It knows only names and IDs, and this mount has just walked those paths.
func (volume *Volume) addAuditPaths(mutation *pb.Mutation) {
	if !fragment.IsAudited(mutation) {
		return
	}
	formatName := func(directory uint64, entry *pb.Entry) []byte {
		return []byte(volume.session.FormatChildPath(directory, string(entry.GetName())))
	}
	switch remove, rename := mutation.GetRemove(), mutation.GetRename(); {
	case remove != nil:
		mutation.Audit = &pb.AuditStamp{Path: formatName(remove.Directory, remove.Entry)}
	case rename != nil:
		mutation.Audit = &pb.AuditStamp{Path: formatName(rename.SourceDirectory, rename.Source), NewPath: formatName(rename.TargetDirectory, rename.Target)}
	default:
		mutation.Audit = &pb.AuditStamp{Path: []byte(volume.FormatPath(mutation.GetUpdate().Fragment))}
	}
}

// FormatPath is holder.Session.FormatPath.
func (volume *Volume) FormatPath(id uint64) string { return volume.session.FormatPath(id) }
