package pki

import (
	"fmt"
	"os"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
)

// WriteKeyFile replaces path atomically with a file of mode 0600.
func WriteKeyFile(path string, content []byte) error { return atomicfile.ReplaceContent(path, content) }

func readKeyFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	if info.IsDir() {
		return nil, fmt.Errorf("key file %q is a directory", path)
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return nil, fmt.Errorf("key file %q has mode %04o, which gives access to all users; run chmod 600 on it", path, mode)
	}
	return os.ReadFile(path)
}
