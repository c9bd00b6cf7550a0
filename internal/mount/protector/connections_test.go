package protector

import "testing"

type fakeConnection struct{ closeCount int }

func (connection *fakeConnection) Close() { connection.closeCount++ }

func TestReplacedConnectionClosesWithItsLastVolume(t *testing.T) {
	pool := connectionPool[*fakeConnection]{connect: func() (*fakeConnection, error) { return new(fakeConnection), nil }}
	first, releaseFirst, _ := pool.acquireConnection()
	last := first
	for range maxVolumesPerConnection {
		var release func()
		last, release, _ = pool.acquireConnection()
		release()
	}
	if last == first || first.closeCount+last.closeCount != 0 {
		t.Fatalf("the connections are %p %v and %p %v, expected two open ones", first, first, last, last)
	}
	releaseFirst()
	pool.Close()
	if first.closeCount != 1 || last.closeCount != 1 {
		t.Errorf("the connections were closed %d and %d times, expected once each", first.closeCount, last.closeCount)
	}
}
