package node

import (
	"math"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

func TestReadOnlyCertificateCannotSpeakForAWriter(t *testing.T) {
	identity, writer := pki.Identity{Role: pki.RoleMount, Site: 1, IsReadOnly: true}, lease.NewMountID(math.MaxUint64, false)
	for mount, isPermitted := range map[uint64]bool{writer: false, lease.MarkReadOnly(writer): true} {
		exitReport := &pb.Message{From: &pb.Address{Site: 1, Mount: mount}, To: &pb.Address{Site: 1}, Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{HasExited: true}}}
		if err := authorizeMessage(identity, exitReport); (err == nil) != isPermitted {
			t.Errorf("the exit report of mount %x returned %v, expected success=%t", mount, err, isPermitted)
		}
	}
}
