package lease

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func acknowledgeRecall(table *Table, session *Session) {
	table.Acknowledge(session.Holder, &pb.RecallAck{Session: session.Number, Recalls: []*pb.LeaseSerial{{Fragment: testDirectory, Serial: session.recalls[testDirectory].serial}}})
}

func TestRecallDeadlineIsTheLatestOfTheUnacknowledged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, now := NewTable(1, 100), clock.Instant(Duration)
		drawSession := func(t *rapid.T) *Session {
			return table.OpenSession(Holder{Site: ownerSite, Mount: rapid.Uint64Range(1, 4).Draw(t, "mount")}, now)
		}
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(t *rapid.T) {
				session := drawSession(t)
				now = now.Add(RenewalInterval)
				table.Grant(session, testDirectory, ownerSite)
				session.Renew(now, 0, nil)
			},
			"recall":      func(t *rapid.T) { table.Recall(testDirectory, drawSession(t)) },
			"acknowledge": func(t *rapid.T) { acknowledgeRecall(table, drawSession(t)) },
			"drop":        func(t *rapid.T) { table.Drop(drawSession(t), testDirectory) },
			"close":       func(t *rapid.T) { table.CloseSession(drawSession(t)) },
			"": func(t *rapid.T) {
				var expected clock.Instant
				for _, session := range table.sessions {
					expected = max(expected, session.recalls[testDirectory].deadline)
				}
				if deadline := table.GetRecallDeadline(testDirectory); deadline != expected || expected == 0 && len(table.latestRecalls) > 0 {
					t.Fatalf("the deadline is %d with %d cached recalls, expected %d", deadline, len(table.latestRecalls), expected)
				}
			},
		})
	})
}

// BenchmarkRecallOfAFarm measures the leases of 1,000 mounts on one directory, and their recall with one waiter.
func BenchmarkRecallOfAFarm(b *testing.B) {
	const mountCount = 1000
	table, sessions := NewTable(1, 2*mountCount), make([]*Session, mountCount)
	for index := range sessions {
		sessions[index] = table.OpenSession(Holder{Site: ownerSite, Mount: uint64(index + 1)}, 0)
		sessions[index].Renew(clock.Instant(index*7919%mountCount)<<10, 0, nil)
	}
	for b.Loop() {
		for _, session := range sessions {
			table.Grant(session, testDirectory, ownerSite)
		}
		table.Recall(testDirectory, nil)
		table.TakeUnsent(func(Holder, *pb.Recalls) {})
		for _, session := range sessions {
			acknowledgeRecall(table, session)
			table.GetRecallDeadline(testDirectory)
		}
	}
}
