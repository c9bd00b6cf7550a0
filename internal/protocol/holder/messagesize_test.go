package holder

import (
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestOversizedRequestFailsWithoutBeingSent(t *testing.T) {
	site, read := newFixture(t), &pb.Read{Name: make([]byte, fragment.MaxMountMessageBytes)}
	var err error
	site.Go(func() {
		_, err = site.session.Call(t.Context(), &pb.Message{Fragment: fragment.RootID, Body: &pb.Message_Read{Read: read}})
	})
	if site.scheduler.Run(); !errors.Is(err, syscall.EMSGSIZE) || len(site.sent) > 0 {
		t.Errorf("the call gave %v and sent %d messages, expected EMSGSIZE and none", err, len(site.sent))
	}
}
