package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
)

func TestClusterFileIsLockedUntilItsReplacement(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // Each call makes one attempt.
	for range 2 {
		file, err := lockClusterFile(ctx, path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		if _, err := lockClusterFile(ctx, path); !errors.Is(err, context.Canceled) {
			t.Fatalf("the second lock gives %v, expected a wait", err)
		}
		if err := atomicfile.ReplaceKeepingAccess(path, nil); err != nil {
			t.Fatal(err)
		}
	}
}
