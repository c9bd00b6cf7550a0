package wal

import (
	"os"
	"testing"
	"time"
)

// After a failed sync the last frame is in clean pages of the cache, which only a write makes dirty again.
func TestRecoveryWritesTheLastFrameAgain(t *testing.T) {
	log := createLog(t)
	log.appendBatches(3, 10_000)
	path, oldTime := log.getSegmentPath(3), time.Unix(1, 0)
	requireNoError(t, log.Close())
	requireNoError(t, os.Chtimes(path, oldTime, oldTime))
	for range 2 {
		log.requireGeneration(3)
		requireNoError(t, log.Close())
	}
	info, err := os.Stat(path)
	if requireNoError(t, err); info.ModTime().Equal(oldTime) {
		t.Error("recovery has not written to the last segment")
	}
}
