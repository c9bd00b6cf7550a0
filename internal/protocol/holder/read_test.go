package holder

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestJoinedReadUsesOnlyALeasedGrant(t *testing.T) {
	site := newFixture(t)
	for _, serial := range []uint64{0, 1} {
		first, second, third := site.startRead(testFile), site.startRead(testFile), site.startRead(testFile)
		version := 10 * (serial + 1)
		site.sendGrants(site.takeRequest(), makeGrant(testFile, version, serial))
		if view := site.requireVersion(first, version); (view.Expiry != 0) != (serial != 0) {
			t.Errorf("got expiry %d for serial %d", view.Expiry, serial)
		}
		if serial == 0 {
			version++
			site.sendGrants(site.takeRequest(), makeGrant(testFile, version, 0)) // One request serves both, because it was sent after they began.
		}
		site.requireVersion(second, version)
		site.requireVersion(third, version)
	}
}

func TestJoinedReadsShareARefusal(t *testing.T) {
	site := newFixture(t)
	outcomes := []*readOutcome{site.startRead(testFile), site.startRead(testFile), site.startRead(testFile)}
	site.sendReply(site.takeRequest(), &pb.Reply{Code: pb.Code_CODE_UNREACHABLE})
	for _, outcome := range outcomes {
		if !errors.Is(outcome.err, syscall.EHOSTUNREACH) {
			t.Errorf("got error %v, expected EHOSTUNREACH without another request", outcome.err)
		}
	}
}

func TestReadOfUnleasedRemoteDirectoryWaitsForNoEarlierRequest(t *testing.T) {
	site := newFixture(t)
	grant := &pb.Grant{Inode: &pb.Inode{Id: testDirectory, Version: 1}, OwnerSite: testSite + 1}
	first := site.startRead(testDirectory)
	site.sendGrants(site.takeRequest(), grant)
	site.requireVersion(first, 1)

	second := site.startRead(testDirectory)
	request := site.takeRequest()
	third := site.startRead(testDirectory)
	site.sendGrants(site.takeRequest(), grant)
	site.requireVersion(third, 1)
	site.sendGrants(request, grant)
	site.requireVersion(second, 1)
}

func (site *fixture) startCreate() {
	site.Go(func() {
		mutation := &pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: testDirectory, Name: []byte("name")}}}
		_, _ = site.session.Mutate(context.Background(), mutation, func([]uint64) {})
	})
	site.scheduler.Run()
}

func TestExactReadUnderWriteLeaseWaitsForNoOwnMutation(t *testing.T) {
	site, outcome := newFixture(t), new(readOutcome)
	site.startRead(testDirectory)
	grant := makeGrant(testDirectory, 1, 7)
	grant.Inode.Writer = &pb.Writer{Mount: site.session.GetMountID()}
	site.sendGrants(site.takeRequest(), grant)
	site.startCreate()
	site.takeRequest()
	site.Go(func() {
		outcome.view, outcome.err = site.session.Read(context.Background(), testDirectory, Query{IsExact: true})
	})
	site.scheduler.Run()
	site.sendGrants(site.takeRequest(), makeGrant(testDirectory, 1, 0))
	site.requireVersion(outcome, 1)
}

func TestDirectoryReadWaitsForOwnMutationInsteadOfReplacingItsLease(t *testing.T) {
	site := newFixture(t)
	site.startRead(testDirectory)
	site.sendGrants(site.takeRequest(), makeGrant(testDirectory, 1, 7))
	site.startCreate()
	outcome, patch := site.startRead(testDirectory), makeGrant(testDirectory, 2, 7)
	patch.IsPatch = true
	site.sendGrants(site.takeRequest(), patch)
	site.requireVersion(outcome, 2)
}

func TestLeasedPinAnswersAnEntryOnlyWhileItsChildIsLeased(t *testing.T) {
	site := newFixture(t)
	parent, child := fragment.NewID(2, 0, 1, true), testDirectory
	outcome := site.startRead(parent)
	site.sendGrants(site.takeRequest(),
		&pb.Grant{Inode: &pb.Inode{Id: parent, Version: 1}, OwnerSite: 2, IsPinned: true, PinSerial: 1, Entries: []*pb.Entry{{Name: []byte("shot"), Child: child}}},
		&pb.Grant{Inode: &pb.Inode{Id: child, Links: []*pb.ParentLink{{Directory: parent, Name: []byte("shot")}}}, OwnerSite: testSite, Serial: 2})
	site.requireVersion(outcome, 1)
	if view := site.requireVersion(site.startRead(parent), 1); view.MissedAt != 0 || view.Expiry != 0 {
		t.Errorf("the second read gave %+v, expected a hit without an expiry", view)
	}
	if view, isCached := site.session.PeekPinned(parent, Query{Name: "shot"}); !isCached || view.Entry.Child != child {
		t.Errorf("the lookup gave %+v, expected the child", view)
	}
	site.deliverMessage(&pb.Message{Body: &pb.Message_Recalls{Recalls: &pb.Recalls{Session: testSession, Recalls: []*pb.LeaseSerial{{Fragment: child, Serial: 3}}}}})
	if view, isCached := site.session.PeekPinned(parent, Query{Name: "shot"}); isCached {
		t.Errorf("the lookup gave %+v after the recall of the child, expected a miss", view)
	}
}
