package cli

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// isRebuilt reports whether "fsck --repair" has marked directory.
func isRebuilt(directory *os.File) bool {
	_, err := unix.Fgetxattr(int(directory.Fd()), fragment.RebuiltXattr, nil)
	return err == nil
}

// restoreRebuiltDirectories gives each directory of paths below target the extended attributes that it has below sourcePath, and
// removes its mark. Its permissions are newer than the snapshot's, and stay.
func restoreRebuiltDirectories(sourcePath string, target *os.File, paths []string) error {
	root, err := os.OpenRoot(getDescriptorPath(target))
	if err != nil {
		return err
	}
	defer root.Close()
	for _, path := range paths {
		if err := restoreXattrs(sourcePath+"/"+path, root, path); err != nil {
			return fmt.Errorf("restore the extended attributes of %q: %w", target.Name()+"/"+path, err)
		}
	}
	return nil
}

func restoreXattrs(sourcePath string, root *os.Root, path string) error {
	values, err := readXattrs(sourcePath)
	if err != nil {
		return err
	}
	directory, err := root.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	if !isRebuilt(directory) { // Its name has been given to another one meanwhile.
		return nil
	}
	for name, value := range values {
		if permission.IsACLXattr(name) {
			continue
		}
		if err := unix.Fsetxattr(int(directory.Fd()), name, []byte(value), 0); err != nil {
			return err
		}
	}
	return unix.Fremovexattr(int(directory.Fd()), fragment.RebuiltXattr)
}
