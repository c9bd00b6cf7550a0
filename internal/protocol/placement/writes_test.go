package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const testDirectory, ownerSite, writerSite = 7, 1, 2

func TestPullWaitsUntilTheWritesHaveCostAsMuchAsTheMove(t *testing.T) {
	for name, test := range map[string]struct {
		earlierSites []uint32
		pause, gap   time.Duration
		write        Write
		isFarm       bool
		// These are the numbers of the first writes that pull, or 0 for none.
		expectedFile, expectedDirectory int
	}{
		"creates":               {earlierSites: []uint32{ownerSite}, pause: time.Minute, expectedFile: 1, expectedDirectory: 2},
		"creates minutes apart": {gap: 10 * time.Minute, expectedFile: 1, expectedDirectory: 2},
		"creates hours apart":   {gap: time.Hour, expectedFile: 1},
		"empty directory":       {write: Write{IsFirstEntry: true}, expectedFile: 1, expectedDirectory: 1},
		"being read":            {write: Write{IsUsedByOthers: true}, expectedFile: 1, expectedDirectory: 4},
		"farm being read":       {write: Write{IsUsedByOthers: true}, isFarm: true, expectedFile: 1, expectedDirectory: 2},
		"writes in place":       {write: Write{Kind: KindLease, File: 9}, expectedFile: 1},
		"in place, being read":  {write: Write{Kind: KindLease, File: 9, IsUsedByOthers: true}, expectedFile: 2},
		"attributes":            {write: Write{Kind: KindAttributes, File: 9}, expectedFile: 2},
		"removals":              {write: Write{Kind: KindEntry}, expectedDirectory: 8},
		"just written":          {earlierSites: []uint32{ownerSite}, pause: time.Second, expectedFile: 3, expectedDirectory: 4},
		"farm just submitted":   {earlierSites: []uint32{ownerSite, ownerSite}, pause: time.Second, isFarm: true, expectedFile: 2, expectedDirectory: 2},
		"farm, just filled":     {earlierSites: slices.Repeat([]uint32{ownerSite}, 100), pause: time.Second, isFarm: true, expectedFile: 28, expectedDirectory: 28},
		"just filled":           {earlierSites: slices.Repeat([]uint32{ownerSite}, 100), pause: time.Second, expectedFile: 28, expectedDirectory: 28},
		"contended":             {earlierSites: []uint32{writerSite, ownerSite}, pause: time.Minute},
		"long ago":              {earlierSites: []uint32{ownerSite, writerSite, ownerSite}, pause: time.Hour, expectedFile: 1, expectedDirectory: 2},
	} {
		tracker, now := NewWriteTracker(), clock.Instant(time.Hour)
		for _, site := range test.earlierSites {
			tracker.RecordWrite(Write{Directory: testDirectory, Site: site}, now)
		}
		now = now.Add(test.pause)
		write, fileNumber, directoryNumber := test.write, 0, 0
		write.Directory, write.Site, write.Mount = testDirectory, writerSite, 1
		for number := 1; number <= 100; number++ {
			predicted, pull := tracker.PredictPull(write, now), tracker.RecordWrite(write, now)
			if predicted != pull {
				t.Errorf("%s: predicted %+v, expected %+v", name, predicted, pull)
			}
			if pull.MovesFile && fileNumber == 0 {
				fileNumber = number
			}
			if pull.MovesDirectory && directoryNumber == 0 {
				directoryNumber = number
			}
			if now = now.Add(max(test.gap, 150*time.Millisecond)); test.isFarm {
				write.Mount++
			}
		}
		if fileNumber != test.expectedFile || directoryNumber != test.expectedDirectory {
			t.Errorf("%s: write %d pulled the file and %d the directory, expected %d and %d", name, fileNumber, directoryNumber, test.expectedFile, test.expectedDirectory)
		}
	}
}

func TestEachMoveDelaysTheNextPull(t *testing.T) {
	for reversalCount, expected := range []time.Duration{5 * time.Second, 20 * time.Second, 16 * time.Minute} {
		move := &pb.MoveRecord{ReversalCount: uint32(reversalCount)}
		if IsPullable(move, int64(expected-1)) || !IsPullable(move, int64(expected)) {
			t.Errorf("after %d automatic moves, the first pull is not at %s", reversalCount, expected)
		}
	}
}

func TestBurstDoesNotPullADirectoryThatIsBeingWritten(t *testing.T) {
	tracker, now := NewWriteTracker(), clock.Instant(time.Hour)
	tracker.RecordWrite(Write{Directory: testDirectory, Site: ownerSite}, now)
	write := Write{Directory: testDirectory, Site: writerSite}
	for range 100 {
		tracker.RecordWrite(write, now)
	}
	for elapsed, expected := range map[time.Duration]bool{MinIdleTime / 2: false, MinIdleTime: true} {
		if pull := tracker.PredictPull(write, now.Add(elapsed)); pull.MovesDirectory != expected || pull.MovesFile != expected {
			t.Errorf("%s after the other site's write, the pull is %+v", elapsed, pull)
		}
	}
}
