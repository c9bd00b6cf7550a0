package fusedev

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCheckNoRequestTimeoutNamesTheSetting(t *testing.T) {
	for _, name := range []string{"default_request_timeout", "max_request_timeout"} {
		for content, isAccepted := range map[string]bool{"0\n": true, "60\n": false} {
			directory := t.TempDir()
			if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644); err != nil {
				t.Fatal(err)
			}
			err := CheckNoRequestTimeout(directory)
			if (err == nil) != isAccepted || err != nil && !strings.Contains(err.Error(), name) {
				t.Errorf("%s = %q returned %v, expected acceptance: %t", name, content, err, isAccepted)
			}
		}
	}
}
