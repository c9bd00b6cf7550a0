package store

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// slowFileSystem blocks each Stat of blockedPath until release is closed.
type slowFileSystem struct {
	FileSystem
	blockedPath string
	release     chan struct{}
}

func (fileSystem slowFileSystem) Stat(path string) (vfs.FileInfo, error) {
	if path == fileSystem.blockedPath {
		<-fileSystem.release
	}
	return fileSystem.FileSystem.Stat(path)
}

func TestStoreServesButDeallocatesNothingUntilItIsVerified(t *testing.T) {
	config := newConfig(NewLocalFileSystem(nil), t.TempDir())
	store := openStore(t, config)
	requireError(t, errors.Join(putExtent(store, 1), putExtent(store, 2), store.Close()), nil)
	path, release := store.getSegmentPath(1), make(chan struct{})
	config.FileSystem, config.VerificationTimeout = slowFileSystem{config.FileSystem, path, release}, -1
	store = openStore(t, config)
	defer store.Close()
	claim, _ := newExtent(4)
	requireState := func(isVerified bool) {
		t.Helper()
		isTouched, err := store.Touch([]*pb.ExtentClaim{claim})
		requireError(t, errors.Join(err, store.Reclaim()), nil)
		paths, _ := filepath.Glob(path)
		if store.IsVerified() != isVerified || isTouched[0] != isVerified || (len(paths) == 0) != isVerified {
			t.Errorf("IsVerified is %v and the touch %v with the freed segments %v, expected %v", store.IsVerified(), isTouched, paths, isVerified)
		}
	}
	requireError(t, errors.Join(readExtent(store, 1), putExtent(store, 4), readExtent(store, 4), freeExtent(store, 1), freeExtent(store, 2)), nil)
	requireState(false)
	close(release)
	store.verification.workers.Wait()
	requireState(true)
}

func TestLateVerificationReportsLostTable(t *testing.T) {
	config, damageErr := newConfig(NewLocalFileSystem(nil), t.TempDir()), error(nil)
	loseFirstTable(t, config)
	config.VerificationTimeout, config.OnDamage = -1, func(err error) { damageErr = err }
	for range 2 {
		store := openStore(t, config)
		store.verification.workers.Wait()
		requireError(t, damageErr, diskio.ErrDamaged)
		if damageErr = nil; store.IsVerified() {
			t.Error("an index that has lost a table is verified")
		}
		requireError(t, errors.Join(putExtent(store, 4), store.Close()), nil)
	}
}
