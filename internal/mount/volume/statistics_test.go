package volume

import (
	"syscall"
	"testing"
)

func TestStatisticsOfAStoppedSiteAreRefused(t *testing.T) {
	cluster, own := startOneSite(t)
	for node := range uint32(3) {
		cluster.StopNode(node + 1)
	}
	if _, err := own.GetStatistics(t.Context()); GetErrno(err) != syscall.EHOSTUNREACH {
		t.Errorf("errno is %v for error %v, expected EHOSTUNREACH", GetErrno(err), err)
	}
}
