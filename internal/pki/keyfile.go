package pki

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// WriteKeyFile replaces path atomically with a file of mode 0600.
func WriteKeyFile(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".key-*")
	if err != nil {
		return fmt.Errorf("write key file %q: %w", path, err)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write key file %q: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return nil
}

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
