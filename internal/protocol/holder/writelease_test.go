package holder

import "testing"

func TestWriteLeaseWhoseReleaseOvertookItsGrantIsNotAdopted(t *testing.T) {
	var held WriteLease
	if held.RevokeUnlessAdopted(2) || held.Adopt(2) || held.Adopt(1) {
		t.Errorf("got %+v, expected that fences up to 2 are revoked", held)
	}
	if !held.Adopt(3) || !held.RevokeUnlessAdopted(3) || held.Adopt(4) || held.Fence != 3 {
		t.Errorf("got %+v, expected that fence 3 stays in use", held)
	}
}
