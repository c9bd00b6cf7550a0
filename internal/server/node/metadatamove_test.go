package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
)

func TestInterruptedMetadataMoveIsFinished(t *testing.T) {
	identity := diskIdentity{FormatVersion: format.Latest, Node: 1}
	for name, interruptedMove := range map[string]func(source, destination *os.File) error{
		"during the copy": func(source, destination *os.File) error {
			return errors.Join(prepareDestination(source, destination), os.MkdirAll(destination.Name()+"/raft/log", 0o700))
		},
		"after the rename": func(source, destination *os.File) error { return copyMetadata(source, destination, identity) },
		"after the identity": func(source, destination *os.File) error {
			return errors.Join(copyMetadata(source, destination, identity), writeIdentity(destination, identity), removePaths(source, movedPaths))
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, sourceErr := openDataDirectory(t.TempDir(), identity)
			destination, destinationErr := os.Open(t.TempDir())
			err := errors.Join(sourceErr, destinationErr, os.Mkdir(source.Name()+"/raft", 0o700), os.WriteFile(source.Name()+"/raft/log", []byte("entries"), 0o600))
			if err := errors.Join(err, markOriginal(source), interruptedMove(source, destination), source.Close()); err != nil {
				t.Fatal(err)
			}
			defer destination.Close()
			resolveWith := func(metadataDirectory string) error {
				return resolveDirectories(&Config{DataDirectory: source.Name(), MetadataDirectory: metadataDirectory, Logger: slog.New(slog.DiscardHandler)}, identity)
			}
			if isMoveCommitted(source.Name()) && (resolveWith("") == nil || resolveWith(t.TempDir()) == nil) {
				t.Error("the node starts without the directory to which its metadata has moved")
			}
			err = resolveWith(destination.Name())
			content, readErr := os.ReadFile(destination.Name() + "/raft/log")
			_, isOriginal, originErr := checkOrigin(destination)
			if err := errors.Join(err, readErr, originErr); err != nil || string(content) != "entries" || !isOriginal || hasMetadata(source.Name(), identity) {
				t.Errorf("the move ends with %v, the log %q and isOriginal = %v", err, content, isOriginal)
			}
			if err := resolveWith(""); err == nil || !strings.Contains(err.Error(), "pass --metadata-dir") {
				t.Errorf("a start without --metadata-dir returns %v", err)
			}
		})
	}
}

func TestOverlappingDirectoriesAreRefused(t *testing.T) {
	root := t.TempDir()
	if err := os.Symlink(root, filepath.Join(root, "..", "link")); err != nil {
		t.Fatal(err)
	}
	for _, config := range []Config{
		{DataDirectory: root, MoreDataDirectories: []string{root + "/"}},
		{DataDirectory: root, MoreDataDirectories: []string{root + "/../link"}},
		{DataDirectory: root + "/a", MoreDataDirectories: []string{root}},
		{DataDirectory: root, MetadataDirectory: root + "/metadata"},
		{DataDirectory: root, MoreDataDirectories: []string{""}},
	} {
		config.Logger = slog.New(slog.DiscardHandler)
		if err := resolveDirectories(&config, diskIdentity{}); err == nil {
			t.Errorf("%+v is accepted", config)
		}
	}
}

func TestStartDoesWithoutAStalledDataDirectory(t *testing.T) {
	t.Parallel()
	identity, stalledPath := diskIdentity{FormatVersion: format.Latest, Node: 1}, t.TempDir()
	directory, err := openDataDirectory(t.TempDir(), identity)
	// A FIFO blocks its reader until it has a writer.
	fifoPath := filepath.Join(stalledPath, identityFileName)
	if err := errors.Join(err, directory.Close(), syscall.Mkfifo(fifoPath, 0o600)); err != nil {
		t.Fatal(err)
	}
	config := Config{DataDirectory: stalledPath, MoreDataDirectories: []string{directory.Name()}, Logger: slog.New(slog.DiscardHandler)}
	if err := resolveDirectories(&config, identity); err != nil || config.MetadataDirectory != directory.Name() {
		t.Errorf("the metadata directory is %q with the error %v, expected %q", config.MetadataDirectory, err, directory.Name())
	}
	if err := os.WriteFile(fifoPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
}
