package fusedev

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestOnlyRootReplacesADeadMount(t *testing.T) {
	mountPoint := t.TempDir()
	if os.Geteuid() == 0 {
		if err := syscall.Seteuid(65534); err != nil {
			t.Fatal(err)
		}
		defer func() {
			if err := syscall.Seteuid(0); err != nil {
				panic(err)
			}
		}()
	}
	if _, _, err := createConnection(mountPoint, true, Options{}, 0); !errors.Is(err, errDeadMountWithoutRoot) {
		t.Errorf("error is %v, expected %v", err, errDeadMountWithoutRoot)
	}
}
