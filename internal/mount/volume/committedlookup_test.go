package volume

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestKernelsLookupDoesNotWaitForASlowWriterButItsNextReadDoes(t *testing.T) {
	cluster, own := startOneSite(t)
	other, directory := startVolume(t, cluster, 1, Config{}), own.makeDirectory("renders")
	log := own.createFile(directory, "log", nil)
	own.overwriteInBuffer(cluster, log, []byte("saved"), []byte("saved, and buffered"))
	writer := stopTimer(log)
	writer.operation.Lock() // The mount answers the probes, and cannot commit.
	unleasedEntry := session.View{Entry: &pb.Entry{Child: log.GetFile()}, OwnerSite: 1}
	_, attributes, err := other.readChild(WithCommittedLookups(t.Context()), unleasedEntry, session.Query{})
	writer.operation.Unlock()
	if requireErrno(t, err, 0); attributes.Size != uint64(len("saved")) || attributes.Expiry != 0 {
		t.Errorf("the lookup got the size %d and the expiry %d, expected the committed size and no expiry", attributes.Size, attributes.Expiry)
	}
	other.requireContent(log.GetFile(), []byte("saved, and buffered"))
	requireErrno(t, log.Release(t.Context()), 0)
}
