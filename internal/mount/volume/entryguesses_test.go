package volume

import (
	"fmt"
	"testing"
)

func TestLookupOfAnOwnFrameNeedsNoRequestUntilAnotherMountRenamesIt(t *testing.T) {
	cluster, own := startOneSite(t)
	directory, others := own.makeDirectory("renders"), make([]testVolume, 8)
	for index := range others {
		others[index] = startVolume(t, cluster, 1, Config{})
	}
	lookUpFrame := func(name string) (file uint64, missCount uint64) {
		_, initialCount := own.session.GetCacheCounts()
		entry, err := own.LookUpForWalk(t.Context(), directory, name)
		requireErrno(t, err, 0)
		_, missCount = own.session.GetCacheCounts()
		return entry.Attributes.ID, missCount - initialCount
	}
	name, round := "", 0
	cluster.WaitUntil("a lookup of a new frame in a directory without a lease takes no request", func() bool {
		round++
		for index, other := range others {
			requireErrno(t, other.createFile(directory, fmt.Sprint(round, ".", index), nil).Release(t.Context()), 0)
		}
		name = fmt.Sprint(round, ".tmp")
		lookUpFrame(name)
		lookUpFrame(name) // It asks for the lease on the path.
		frame := own.createFile(directory, name, nil)
		requireErrno(t, frame.Release(t.Context()), 0)
		file, missCount := lookUpFrame(name)
		_, isLeased := own.GetCachedAttributes(directory)
		return file == frame.GetFile() && missCount == 0 && !isLeased
	})
	requireErrno(t, others[0].Rename(t.Context(), nil, Name{directory, name}, Name{directory, "frame"}, 0), 0)
	if file, _ := lookUpFrame(name); file != 0 {
		t.Errorf("the old name %q still has the file %x", name, file)
	}
}
