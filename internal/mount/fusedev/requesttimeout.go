package fusedev

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// SettingsDirectory has the kernel's settings fs.fuse.
const SettingsDirectory = "/proc/sys/fs/fuse"

// CheckNoRequestTimeout fails if the kernel, whose settings are in directory, aborts a connection that leaves a request unanswered.
// Those settings exist since Linux 6.15. A connection keeps the values that they have when it is mounted.
func CheckNoRequestTimeout(directory string) error {
	for _, name := range []string{"default_request_timeout", "max_request_timeout"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if seconds := strings.TrimSpace(string(content)); seconds != "0" {
			return fmt.Errorf("fs.fuse.%s is %s, so the kernel would abort the mount once a call has waited that many seconds; set it to 0", name, seconds)
		}
	}
	return nil
}
