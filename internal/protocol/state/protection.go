package state

import (
	"bytes"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// MinProtectionInterval is the least Protection.interval_ns.
	MinProtectionInterval = 10 * time.Second
	// MaxProtectionDuration bounds the interval and the retention, so that sums of times do not overflow.
	MaxProtectionDuration = 20 * 365 * 24 * time.Hour
	// maxProtectionCredentialBytes has room for thousands of groups. Each read of the directory carries them.
	maxProtectionCredentialBytes = 16 << 10
)

// IsValidProtection reports whether a mount may set policy, which may be nil, on the fragment id.
func IsValidProtection(id uint64, policy *pb.Protection) bool {
	isWritableDirectory := func(id uint64) bool { return fragment.IsDirectory(id) && !fragment.IsSealed(id) }
	if policy == nil {
		return isWritableDirectory(id)
	}
	interval, retention := time.Duration(policy.IntervalNs), time.Duration(policy.RetentionNs)
	return isWritableDirectory(id) && isWritableDirectory(policy.SnapshotDirectory) &&
		interval >= MinProtectionInterval && retention > 0 && max(interval, retention) <= MaxProtectionDuration
}

// GetProtectionCaller returns the credentials of the user who has set policy.
func GetProtectionCaller(policy *pb.Protection) *pb.Credentials {
	return decodeRow[pb.Credentials](slices.Clone(policy.GetCredentials()))
}

// checkProtectionChange admits root, the user who has set the present policy and, if there is none, the owner of directory.
// So the owner of a shot cannot end the backup that an administrator has set.
func checkProtectionChange(caller *pb.Credentials, directory *pb.Inode) error {
	uid := directory.Uid
	if directory.Protection != nil {
		uid = GetProtectionCaller(directory.Protection).Uid
	}
	if !permission.HasOwnerRights(caller, uid, directory.Gid) {
		return syscall.EPERM
	}
	return nil
}

func (edit *change) setProtection(directory *pb.Inode, operation *pb.SetProtection) error {
	policy := operation.Protection.CloneVT()
	if policy != nil {
		policy.TimeNs, policy.Credentials = edit.timeNs, Encode(edit.origin.GetCredentials())
	}
	if len(policy.GetCredentials()) > maxProtectionCredentialBytes {
		return syscall.E2BIG
	}
	directory.Protection = policy
	edit.addWrite(func() { edit.state.setFlag(makeKey(tableProtected, directory.Id), policy != nil) })
	return nil
}

// indexProtection follows the arrival of inode at this site, or its departure or deletion.
func (state *machine) indexProtection(inode *pb.Inode, isOwned bool) {
	if inode.Protection != nil {
		state.setFlag(makeKey(tableProtected, inode.Id), isOwned)
	}
}

// IsProtectionIndexed reports whether ListProtected would find the policy of the owned directory id.
func (view View) IsProtectionIndexed(id uint64) bool {
	_, isIndexed := view.rows.Get(makeKey(tableProtected, id))
	return isIndexed
}

// ListProtected returns the owned directories that have a policy and a name.
func (view View) ListProtected() []*pb.Inode {
	return slices.DeleteFunc(view.GetHeaders(view.listIDs(tableProtected, 0, math.MaxInt)), func(directory *pb.Inode) bool {
		return directory.GetProtection() == nil || IsOrphan(directory) || HasRetiredLink(directory)
	})
}

// IsRedundant reports whether a sealed tree with seal, whose root ownerSite owns, survives the loss of any one of the sites in the bit set
// remainingSites. A complete copy has the root, its path and each extent. Beside a single one, the owner and the shares must be elsewhere.
func IsRedundant(seal *pb.Seal, ownerSite, remainingSites uint32) bool {
	completeSites := fragment.ListSites(seal.GetCompleteSites() & remainingSites)
	if len(completeSites) != 1 {
		return len(completeSites) > 1
	}
	isElsewhere := func(site uint32) bool { return site != completeSites[0] && remainingSites&(1<<site) != 0 }
	return isElsewhere(ownerSite) && !slices.ContainsFunc(seal.Shares, func(share *pb.SealShare) bool { return !isElsewhere(share.Site) })
}

// ApplyGuard gives top the permissions of guard, which may be nil.
func ApplyGuard(top *pb.Inode, guard *pb.AccessGuard) {
	if guard == nil {
		return
	}
	top.Mode, top.Uid, top.Gid = top.Mode&syscall.S_IFMT|guard.Mode&0o777, guard.Uid, guard.Gid
	top.Xattrs = slices.DeleteFunc(top.Xattrs, func(xattr *pb.Xattr) bool { return string(xattr.GetName()) == permission.AccessACLXattr })
}

func setGuard(root *pb.Inode, guard *pb.AccessGuard) error {
	if root.Seal.GetScheduled() == nil {
		return syscall.EINVAL
	}
	root.Seal.Guard = guard.CloneVT()
	ApplyGuard(root, guard)
	return nil
}

func clearRetained(root *pb.Inode) error {
	mark := root.Seal.GetScheduled()
	if mark == nil {
		return syscall.EINVAL
	}
	mark.RetainedBytes, mark.RetainedFileCount, mark.IsLast = 0, 0, false
	return nil
}

func retainTree(root *pb.Inode) error {
	mark := root.Seal.GetScheduled()
	if mark == nil {
		return syscall.EINVAL
	}
	mark.IsLast = true
	return nil
}

// SnapshotGaps has the reasons for which a scheduled snapshot may lack a file that an earlier one has, and that no user has removed.
// Both are bit sets.
type SnapshotGaps struct{ removedSites, omissionCauses uint32 }

// GetSnapshotGaps takes a mark without removed sites, of format version 4, to precede each removal.
func GetSnapshotGaps(mark *pb.ScheduledSnapshot) SnapshotGaps {
	return SnapshotGaps{mark.GetRemovedSites(), mark.GetOmissionCauses()}
}

// IsWithin reports whether other has each of gaps.
func (gaps SnapshotGaps) IsWithin(other SnapshotGaps) bool {
	return gaps.removedSites&^other.removedSites == 0 && gaps.omissionCauses&^other.omissionCauses == 0
}

// PrecedesRemoval reports whether the snapshot of mark, which may be nil, is known to precede the removal of a site in the bit set removedSites.
func PrecedesRemoval(mark *pb.ScheduledSnapshot, removedSites uint32) bool {
	return mark != nil && mark.RemovedSites != nil && removedSites&^*mark.RemovedSites != 0
}

// MayPrecedeRemoval is PrecedesRemoval that also accepts a mark of format version 4, which records no removals.
func MayPrecedeRemoval(mark *pb.ScheduledSnapshot, removedSites uint32) bool {
	return mark != nil && removedSites&^mark.GetRemovedSites() != 0
}

// measureSealedRoot returns what is below root, for its usage. A scheduled snapshot with its first name shares the files of its tree, so it
// counts only what it keeps in addition. It counts nothing if root has set its policy, so that the backup of a show fails no save.
func measureSealedRoot(root *pb.Inode) Totals {
	switch mark := root.Seal.GetScheduled(); {
	case mark == nil || len(root.Links) == 0 || !bytes.Equal(root.Links[0].Name, mark.Name):
		return GetSealedTotals(root.Seal)
	case root.Seal.Uid == 0:
		return Totals{}
	default:
		retained := Totals{ByteCount: int64(min(mark.RetainedBytes, math.MaxInt64)), FileCount: int64(min(mark.RetainedFileCount, fragment.MaxSealedNodeCount))}
		if mark.IsLast {
			return retained.Add(GetSealedTotals(root.Seal))
		}
		return retained
	}
}
