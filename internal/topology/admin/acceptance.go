package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// These are parts of SiteStatus.Suspension.
const (
	// NewDisksCause means that the site is new, as far as its nodes can tell.
	NewDisksCause = "have never served"
	// UnprovenDisksCause means that its disks are copies, which need AcceptDisks.
	UnprovenDisksCause = "may be outdated"
	// ObjectionCause means that a node or a site objects to the disk of one node.
	ObjectionCause = "has seen a state that the disk of"
)

// acceptanceTimeout includes the 10 s for which a site waits for another that is reachable and not yet founded.
const acceptanceTimeout = changeTimeout + 10*time.Second

const acceptancePollInterval = 50 * time.Millisecond

// AcceptDisks tells the running nodes of site to take their disks as current, and returns once the site serves.
// If all of them are empty, this founds the site.
func (client *Client) AcceptDisks(ctx context.Context, site uint32) error {
	isAccepted := map[uint32]bool{}
	for deadline := time.Now().Add(acceptanceTimeout); ; {
		status := client.GetSiteStatus(ctx, site)
		if status.isServing() {
			return nil
		}
		if time.Now().After(deadline) {
			cause := cmp.Or(status.Error, status.Suspension, fmt.Sprintf("shards %v have no leader", status.LeaderlessShards))
			return fmt.Errorf("site %q does not serve: %s", status.Name, cause)
		}
		for _, node := range status.Nodes {
			if node.Error != "" || isAccepted[node.Number] {
				continue
			}
			callContext, cancel := context.WithTimeout(ctx, queryTimeout)
			_, err := client.Call(callContext, &pb.AdminRequest{Site: site, Node: node.Number, Kind: &pb.AdminRequest_AcceptDisks{AcceptDisks: true}})
			cancel()
			if err != nil {
				return fmt.Errorf("node %q: %w", node.Name, err)
			}
			isAccepted[node.Number] = true
		}
		if err := clock.SleepFor(ctx, acceptancePollInterval); err != nil {
			return err
		}
	}
}
