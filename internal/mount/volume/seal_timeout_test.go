package volume

import "testing"

func TestOnlySealsThatFreezeHaveADefaultTimeout(t *testing.T) {
	if inPlace, snapshot := (SealRequest{}).getTimeout(), (SealRequest{IsSnapshot: true}).getTimeout(); inPlace != defaultSealTimeout || snapshot != 0 {
		t.Errorf("the timeouts are %v in place and %v for a snapshot, expected %v and none", inPlace, snapshot, defaultSealTimeout)
	}
}
