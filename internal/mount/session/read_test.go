package session

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestReadOfUnleasedRemoteDirectoryWaitsForNoEarlierRequest(t *testing.T) {
	site, startTime := startFakeSite(t), clock.Now()
	grant := &pb.Grant{Inode: &pb.Inode{Id: testDirectory, Version: 1}, OwnerSite: testSite + 1}
	reply := &pb.Reply{Grants: []*pb.Grant{grant}}
	first := site.startRead(testDirectory)
	request := site.receiveAfter(receivedMessage{})
	site.sendReply(request, reply)
	site.requireVersion(first, 1)

	unleased := &site.session.getShard(testDirectory).fetches.unleased
	if !unleased.Contains(testDirectory, startTime) {
		t.Fatal("the grant without a lease was not recorded")
	}
	unleased.RecordGrant(grant, startTime.Add(time.Hour)) // The test may be slower than the expiry.
	second := site.startRead(testDirectory)
	request = site.receiveAfter(request)
	third := site.startRead(testDirectory)
	site.sendReply(site.receiveAfter(request), reply)
	site.requireVersion(third, 1)
	site.sendReply(request, reply)
	site.requireVersion(second, 1)
}
