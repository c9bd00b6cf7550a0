package permission

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestOnlyTheFirstMatchingClassApplies(t *testing.T) {
	const mode, uid, gid = 0o461, 10, 20
	for name, test := range map[string]struct {
		caller   *pb.Credentials
		expected Access
	}{
		"root":                {&pb.Credentials{}, Read | Write | Search},
		"owner in the group":  {&pb.Credentials{Uid: uid, Gid: gid}, Read},
		"primary group":       {&pb.Credentials{Uid: 1, Gid: gid}, Read | Write},
		"supplementary group": {&pb.Credentials{Uid: 1, Gid: 1, Groups: []uint32{2, gid}}, Read | Write},
		"other":               {&pb.Credentials{Uid: 1, Gid: 1}, Search},
	} {
		for access := range Read | Write | Search + 1 {
			if isGranted := IsGranted(test.caller, access, mode, uid, gid); isGranted != (access&^test.expected == 0) {
				t.Errorf("%s: IsGranted(%03b) = %t, expected only subsets of %03b", name, access, isGranted, test.expected)
			}
		}
	}
}
