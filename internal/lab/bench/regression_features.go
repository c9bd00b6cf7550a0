package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

const (
	featureTrash      = "trash"
	featureProtection = "protection"
	featureQuota      = "quota"
	featureACL        = "acl"
	// defaultACLGroup is the group that the default ACL names.
	defaultACLGroup = 500
)

// Features lists the optional features that apply to the whole tree of a cluster of RunRegression.
type Features []string

// AllFeatures has each valid element of Features.
var AllFeatures = Features{featureTrash, featureProtection, featureQuota, featureACL}

func (features Features) checkNames() error {
	for _, name := range features {
		if !slices.Contains(AllFeatures, name) {
			return fmt.Errorf("unknown feature %q, expected one of %q", name, AllFeatures)
		}
	}
	return nil
}

func (features Features) buildTopology(rtt time.Duration) *sim.Topology {
	topology := NewRegressionTopology(rtt)
	if slices.Contains(features, featureTrash) {
		topology.TrashRetention.Duration = 24 * time.Hour
	}
	return topology
}

// enableFeatures applies those of features that are no part of the topology to the root, which must still be empty.
func (e *environment) enableFeatures(ctx context.Context, features Features) error {
	root, snapshots := e.getPath(sourceSite, 1, ""), e.getPath(sourceSite, 1, snapshotDirectory)
	for _, name := range features {
		var err error
		switch name {
		case featureProtection: // The interval is the shortest one, so that each case meets snapshots.
			if err = os.Mkdir(snapshots, 0o755); err == nil {
				_, err = e.Program.RunCommand(ctx, "protect", root, "--every", "10s", "--into", snapshots, "--copy-at", destinationSite)
			}
		case featureQuota:
			_, err = e.Program.RunCommand(ctx, "quota", "set", root, "--bytes", "1PiB", "--files", "1000000000")
		case featureACL:
			const allAccess = permission.Read | permission.Write | permission.Search
			err = unix.Setxattr(root, permission.DefaultACLXattr, []byte(permission.EncodeACL(
				permission.ACLEntry{Tag: permission.TagOwner, Access: allAccess}, permission.ACLEntry{Tag: permission.TagOwningGroup, Access: allAccess},
				permission.ACLEntry{Tag: permission.TagGroup, Access: allAccess, ID: defaultACLGroup}, permission.ACLEntry{Tag: permission.TagMask, Access: allAccess},
				permission.ACLEntry{Tag: permission.TagOther, Access: permission.Read | permission.Search},
			)), 0)
		}
		if err != nil {
			return fmt.Errorf("enable the feature %q: %w", name, err)
		}
	}
	return nil
}
