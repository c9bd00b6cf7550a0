package admin

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Protection is the state of one policy of "roamfs protect". Its paths are within the file system.
type Protection struct {
	// Path is the directory's ID if the path is unknown, or the caller may not see names.
	Path              string `json:"path"`
	Owner             string `json:"owner"`
	SnapshotDirectory string `json:"into"`
	// IntervalSeconds and RetentionSeconds are those of the policy.
	IntervalSeconds  float64  `json:"every_s"`
	RetentionSeconds float64  `json:"keep_s"`
	CopySites        []string `json:"copy_at"`
	SnapshotCount    uint32   `json:"snapshots"`
	// IsSnapshotCountUnknown states that the owner has found none, and may have failed to look.
	IsSnapshotCountUnknown bool   `json:"snapshots_unknown,omitempty"`
	Health                 Health `json:"health"`
	// RecoverySnapshot is the name of the newest complete snapshot, which has all that was saved before RecoveryPoint. Both are absent without one.
	RecoverySnapshot string     `json:"recovery_snapshot,omitempty"`
	RecoveryPoint    *time.Time `json:"recovery_point,omitempty"`
	// IsOffSite means that this snapshot survives the loss of any one site.
	IsOffSite bool `json:"off_site"`
	// AgeSeconds is the time since RecoveryPoint or, without one, since the policy was set.
	AgeSeconds float64 `json:"age_s"`
	IsLate     bool    `json:"late"`
	Failure    string  `json:"failure,omitempty"`
	// NewestSnapshot need not be complete. It lacks OmissionCount names, of which Omissions has the first.
	NewestSnapshot string     `json:"newest_snapshot,omitempty"`
	OmissionCount  uint64     `json:"omission_count,omitempty"`
	Omissions      []Omission `json:"omissions,omitempty"`
	// PreLossSnapshots never expire, because they are the last before the removal of a site.
	PreLossSnapshots []string `json:"pre_loss_snapshots,omitempty"`
}

// Omission is a name that a snapshot lacks. Path is relative to the tree.
type Omission struct {
	Path  string `json:"path"`
	Cause string `json:"cause"`
}

// HideProtectedNames removes the file names from response, for a caller who may not read the stored state.
func HideProtectedNames(response *pb.AdminResponse) {
	for _, node := range response.GetNodes() {
		for _, status := range node.Protections {
			status.Path, status.SnapshotDirectoryPath, status.RecoverySnapshot = nil, nil, nil
			status.NewestSnapshot, status.PreLossSnapshots = &pb.ScheduledSnapshot{OmissionCount: status.NewestSnapshot.GetOmissionCount()}, nil
			if len(status.Failure) > 0 {
				status.Failure = []byte("root can see the cause")
			}
		}
	}
}

// summarizeProtections lists each directory once, although two nodes or sites may report it during a handover.
func (client *Client) summarizeProtections(sites []SiteStatus) []Protection {
	byDirectory := map[uint64]Protection{}
	for _, site := range sites {
		for _, status := range site.protections {
			if other, isListed := byDirectory[status.Directory]; !isListed || time.Duration(status.AgeNs).Seconds() < other.AgeSeconds {
				byDirectory[status.Directory] = client.describeProtection(site.Name, status)
			}
		}
	}
	protections := slices.AppendSeq([]Protection{}, maps.Values(byDirectory))
	slices.SortFunc(protections, func(a, b Protection) int { return cmp.Compare(a.Path, b.Path) })
	return protections
}

func (client *Client) describeProtection(owner string, status *pb.ProtectionStatus) Protection {
	policy := status.Protection
	protection := Protection{
		Path: cmp.Or(string(status.Path), fragment.Format(status.Directory)), Owner: owner,
		SnapshotDirectory: cmp.Or(string(status.SnapshotDirectoryPath), fragment.Format(policy.GetSnapshotDirectory())),
		IntervalSeconds:   time.Duration(policy.GetIntervalNs()).Seconds(), RetentionSeconds: time.Duration(policy.GetRetentionNs()).Seconds(),
		CopySites: client.GetConfig().ListSiteNames(fragment.ListSites(policy.GetCopySites())), SnapshotCount: status.SnapshotCount,
		RecoverySnapshot: string(status.RecoverySnapshot), AgeSeconds: time.Duration(status.AgeNs).Seconds(), IsLate: status.IsLate,
	}
	protection.NewestSnapshot, protection.OmissionCount = string(status.NewestSnapshot.GetName()), status.NewestSnapshot.GetOmissionCount()
	for _, omission := range status.NewestSnapshot.GetOmissions() {
		protection.Omissions = append(protection.Omissions, Omission{string(omission.GetPath()), fragment.FormatOmissionCause(omission.GetCause())})
	}
	for _, name := range status.PreLossSnapshots {
		protection.PreLossSnapshots = append(protection.PreLossSnapshots, string(name))
	}
	if status.RecoveryPointNs != 0 {
		protection.RecoveryPoint, protection.IsOffSite = new(time.Unix(0, status.RecoveryPointNs).UTC()), policy.GetCopySites() != 0
	}
	protection.Failure = nameFragments(status.Failure, map[uint64][]byte{status.Directory: status.Path, policy.GetSnapshotDirectory(): status.SnapshotDirectoryPath})
	return protection
}
