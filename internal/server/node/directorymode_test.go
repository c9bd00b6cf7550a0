package node

import (
	"os"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
)

func TestExistingDataDirectoryIsClosedToOtherUsers(t *testing.T) {
	path := t.TempDir()
	for range 2 { // The second start finds an identity.
		if err := os.Chmod(path, 0o755); err != nil {
			t.Fatal(err)
		}
		directory, err := openDataDirectory(path, diskIdentity{FormatVersion: format.Latest})
		if err != nil {
			t.Fatal(err)
		}
		if info, err := directory.Stat(); err != nil || info.Mode().Perm() != 0o700 {
			t.Errorf("the data directory is %v (%v), expected mode 0700", info, err)
		}
		_ = directory.Close()
	}
}
