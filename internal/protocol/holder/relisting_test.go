package holder

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestOnlyTheStatsOfAListingThreadNameTheListedDirectory(t *testing.T) {
	const lister, other = 7, 8
	directory, file := fragment.NewID(1, 0, 5, true), fragment.NewID(1, 0, 6, false)
	retained := &pb.Inode{Id: file, Links: []*pb.ParentLink{{Directory: directory}}}
	var listing listingRecord
	start := clock.Instant(time.Hour)
	listing.recordListing(directory, lister, start)
	for _, step := range []struct {
		name     string
		read     *pb.Read
		id       uint64
		thread   uint32
		retained *pb.Inode
		age      time.Duration
		expected uint64
	}{
		{"the directory before a stat", new(pb.Read), directory, lister, nil, 0, 0},
		{"another thread", new(pb.Read), file, other, retained, 0, 0},
		{"the content", &pb.Read{Content: true}, file, lister, retained, 0, 0},
		{"an unknown file of a first listing", new(pb.Read), file, lister, nil, 0, 0},
		{"a late stat", new(pb.Read), file, lister, retained, ListingUseTimeout, 0},
		{"a stat", new(pb.Read), file, lister, retained, 0, directory},
		{"the directory after a stat", new(pb.Read), directory, other, nil, ListingUseTimeout, directory},
		{"the directory much later", new(pb.Read), directory, other, nil, relistingTimeout, 0},
	} {
		if listing.predictStats(step.read, step.id, step.thread, step.retained, start.Add(step.age)); step.read.ListedDirectory != step.expected {
			t.Errorf("%s: ListedDirectory = %d, expected %d", step.name, step.read.ListedDirectory, step.expected)
		}
	}
}

func TestLookupAfterAListingWithoutALeaseNamesTheListedDirectory(t *testing.T) {
	var listing listingRecord
	directory, now, read := fragment.NewID(1, 0, 5, true), clock.Instant(time.Hour), &pb.Read{Name: []byte("frame")}
	listing.recordListing(directory, 7, now)
	if listing.predictStats(read, directory, 7, nil, now); read.ListedDirectory != directory {
		t.Errorf("ListedDirectory = %d, expected %d", read.ListedDirectory, directory)
	}
}

func TestCachedStatAfterAListingPredictsTheNextOne(t *testing.T) {
	const lister, other = 7, 8
	directory, now := fragment.NewID(1, 0, 5, true), clock.Instant(time.Hour)
	file := &pb.Inode{Id: fragment.NewID(1, 0, 6, false), Links: []*pb.ParentLink{{Directory: directory}}}
	for thread, expected := range map[uint32]uint64{lister: directory, other: 0} {
		var listing listingRecord
		read := new(pb.Read)
		listing.recordListing(directory, lister, now)
		listing.recordCachedStat(file, thread, now)
		if listing.predictStats(read, directory, other, nil, now.Add(time.Second)); read.ListedDirectory != expected {
			t.Errorf("ListedDirectory = %d after a stat of thread %d, expected %d", read.ListedDirectory, thread, expected)
		}
	}
}
