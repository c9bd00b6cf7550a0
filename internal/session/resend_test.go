package session

import (
	"testing"
	"time"
)

func TestRequestIsRepeatedOnlyAfterALaterOneIsAnswered(t *testing.T) {
	site := startFakeSite(t)
	site.leader.Store(0)
	outcome := site.startRead(testFile)
	first := site.receiveAfter(receivedMessage{})
	if time.Sleep(maxResendInterval); len(site.received) > 0 {
		t.Fatalf("got the copy {%v} although the node has answered nothing since the request", <-site.received)
	}

	site.leader.Store(1)
	repeated := site.receiveMatching(func(message receivedMessage) bool { return message.RequestId == first.RequestId })
	site.sendGrant(repeated, 1, 0)
	site.requireVersion(outcome, 1)
}
