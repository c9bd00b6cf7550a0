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
			if isGranted := IsGranted(test.caller, access, Attributes{Mode: mode, UID: uid, GID: gid}); isGranted != (access&^test.expected == 0) {
				t.Errorf("%s: IsGranted(%03b) = %t, expected only subsets of %03b", name, access, isGranted, test.expected)
			}
		}
	}
}

func TestRootSquashKeepsUnknownGroupsOfOtherUsers(t *testing.T) {
	for _, test := range []struct {
		uid, gid uint32
		expected bool
	}{{2001, 3000, true}, {2001, 0, false}, {0, 3000, false}} {
		caller := SquashRoot(&pb.Credentials{Uid: test.uid, Gid: 2001, IsChecked: true, HasUnknownGroups: true})
		isGranted, mayChange := IsGranted(caller, Write, Attributes{Mode: 0o770, UID: 7, GID: test.gid}), !IsGivenAway(caller, &pb.SetAttributes{Gid: &test.gid}, 7, 7)
		if isGranted != test.expected || mayChange != test.expected {
			t.Errorf("user %d has the access of group %d: %t, and may give files to it: %t, expected %t", test.uid, test.gid, isGranted, mayChange, test.expected)
		}
	}
}
