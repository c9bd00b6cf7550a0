package shotbench

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

func TestDefaultLayout(t *testing.T) {
	filePaths, directoryPaths := map[string]bool{}, map[string]bool{}
	var totalSize int64
	for _, spec := range buildReadOrder(1, 5000, 1) {
		filePaths[spec.relativePath] = true
		totalSize += spec.size
		for parent := path.Dir(spec.relativePath); parent != "."; parent = path.Dir(parent) {
			directoryPaths[parent] = true
		}
	}
	if len(filePaths) != 5002 || len(directoryPaths) != 62 || totalSize < 620e6 || totalSize > 700e6 {
		t.Fatalf("got %d files, %d directories, %d bytes; expected 5002, 62, 620e6 to 700e6",
			len(filePaths), len(directoryPaths), totalSize)
	}
}

func TestWorkloadsSucceedOnLocalDirectory(t *testing.T) {
	root := t.TempDir()
	for _, test := range []struct {
		command   string
		configure func(*Options)
	}{
		{Generate, func(*Options) {}},
		{Read, func(config *Options) { config.Fraction = 0.5 }},
		{Hot, func(config *Options) { config.Directories = []string{root, root} }},
		{Hot, func(config *Options) { config.Rate = 1000 }},
		{Save, func(*Options) {}},
		{Stream, func(config *Options) { config.Size = 3000001 }},
		{Stream, func(config *Options) { config.Size, config.ReadMode = 3000001, true }},
		{Coherence, func(config *Options) { config.Directories, config.KeepOpen = []string{root, root}, true }},
	} {
		config := NewOptions(test.command, root)
		config.FileCount, config.Duration = 100, 100*time.Millisecond
		test.configure(&config)
		if summary, err := Run(t.Context(), config); err != nil || summary.Operations == 0 || summary.FractionDone != 1 {
			t.Errorf("options %+v: got %+v and error %v, expected a complete run without failures", config, summary, err)
		}
	}
}

func TestCancelledContextEndsTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if summary, err := Run(ctx, NewOptions(Save, t.TempDir())); err != nil || summary.Operations != 0 {
		t.Fatalf("got %+v and error %v, expected no operations", summary, err)
	}
}

func TestReadDetectsCorruption(t *testing.T) {
	root := t.TempDir()
	config := NewOptions(Generate, root)
	config.FileCount = 20
	if _, err := Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	files := listFiles(buildShot(1, 20))
	for index, corruptContent := range []func([]byte) []byte{
		func(content []byte) []byte { content[len(content)-1] ^= 1; return content },
		func(content []byte) []byte { return content[:len(content)-1] },
		func(content []byte) []byte { return append(content, 0) },
	} {
		filePath := filepath.Join(root, files[index].relativePath)
		content, err := os.ReadFile(filePath)
		if err == nil {
			err = os.WriteFile(filePath, corruptContent(content), 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Remove(filepath.Join(root, files[3].relativePath)); err != nil {
		t.Fatal(err)
	}
	config.Command = Read
	if summary, err := Run(t.Context(), config); err == nil || summary.Mismatches != 3 || summary.Errors != 1 {
		t.Fatalf("got %+v, expected 3 mismatches and 1 error", summary)
	}
}

func TestCoherenceDetectsStaleContent(t *testing.T) {
	test := &coherenceTest{
		writerRoot: t.TempDir(), readerRoot: t.TempDir(), run: startMeasurement(t.Context(), Options{}),
		staleCounts: map[string]*atomic.Int64{"overwrite": {}},
	}
	spec, buffer := test.getSceneSpec(".", 0), make([]byte, blockSize)
	for _, root := range []string{test.writerRoot, test.readerRoot} {
		if err := writeFile(filepath.Join(root, spec.relativePath), createFlags, spec, buffer, false); err != nil {
			t.Fatal(err)
		}
	}
	err := test.checkOverwrite(".", 1, buffer)
	if staleCount := test.staleCounts["overwrite"].Load(); err != nil || staleCount != 1 {
		t.Fatalf("got error %v and %d stale results, expected nil and 1", err, staleCount)
	}
}

func BenchmarkVerifyBuffer(b *testing.B) {
	key, buffer := deriveContentKey(1, "file", 0), make([]byte, blockSize)
	key.fillBuffer(buffer, 0)
	b.SetBytes(blockSize)
	for range b.N {
		if !key.verifyBuffer(buffer, 0) {
			b.Fatal("verifyBuffer rejected the output of fillBuffer")
		}
	}
}
