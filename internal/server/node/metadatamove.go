package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
)

// The metadata moves from a data directory to a new metadata directory in these steps, each of which is durable before the next:
//
//  1. The source and then the destination get moveFileName with one random token, which marks the destination's content as an unfinished copy.
//  2. The metadata is copied, and the source's segments are labelled as a disk.
//  3. The source loses its Raft directory by a rename, and the destination then gets the identity file.
//  4. The source loses the rest of its metadata, and its identity file last.
//
// So at most one of the two can ever start a node, and the next start repeats or finishes a move that a crash has interrupted.
const (
	moveFileName = ".metadata-move"
	// movedDirectoryName is the name of the source's Raft directory from step 3 on.
	movedDirectoryName = ".moved-raft"
)

// movedPaths is the metadata, except for the identity and the origin. The site cache is discarded.
var movedPaths = []string{raftDirectoryName, filepath.Join(extentDirectoryName, "index"), siteMapFileName, phaseFileName, auditDirectoryName}

// moveMetadata requires that sourcePath has the metadata of identity.
func moveMetadata(sourcePath, destinationPath string, identity diskIdentity, logger *slog.Logger) error {
	source, err := openDataDirectory(sourcePath, identity)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(destinationPath, 0o700); err != nil {
		return err
	}
	destination, err := os.Open(destinationPath)
	if err != nil {
		return err
	}
	defer destination.Close()
	if err := errors.Join(lockDirectory(destination), restrictToOwner(destination)); err != nil {
		return err
	}
	if !isMoveCommitted(sourcePath) {
		logger.Info("moving the metadata", "source", sourcePath, "destination", destinationPath)
		if err := copyMetadata(source, destination, identity); err != nil {
			return err
		}
	}
	if !haveSameMoveToken(source, destination) {
		return errors.New("it has been moved to another directory, which --metadata-dir must name")
	}
	return finishMove(source, destination)
}

func isMoveCommitted(sourcePath string) bool {
	_, err := os.Stat(filepath.Join(sourcePath, movedDirectoryName))
	return err == nil
}

func haveSameMoveToken(source, destination *os.File) bool {
	sourceToken, sourceErr := os.ReadFile(filepath.Join(source.Name(), moveFileName))
	destinationToken, destinationErr := os.ReadFile(filepath.Join(destination.Name(), moveFileName))
	return sourceErr == nil && destinationErr == nil && slices.Equal(sourceToken, destinationToken)
}

// copyMetadata carries out the steps up to the rename of the source's Raft directory.
func copyMetadata(source, destination *os.File, identity diskIdentity) error {
	if err := prepareDestination(source, destination); err != nil {
		return err
	}
	for _, path := range movedPaths {
		if err := copyPath(filepath.Join(source.Name(), path), filepath.Join(destination.Name(), path)); err != nil {
			return err
		}
	}
	// The copy is as current as its source, which will never serve again.
	_, isOriginal, err := checkOrigin(source)
	if err == nil && isOriginal {
		err = markOriginal(destination)
	} else if err == nil {
		err = copyPath(filepath.Join(source.Name(), originFileName), filepath.Join(destination.Name(), originFileName))
	}
	if err := errors.Join(err, os.NewSyscallError("syncfs", unix.Syncfs(int(destination.Fd())))); err != nil {
		return err
	}
	extentDirectory, raftDirectory := filepath.Join(source.Name(), extentDirectoryName), filepath.Join(source.Name(), raftDirectoryName)
	if err := errors.Join(os.MkdirAll(extentDirectory, 0o700), os.MkdirAll(raftDirectory, 0o700), store.LabelInternalDisk(extentDirectory, identity.describeOwner())); err != nil {
		return err
	}
	if err := os.Rename(raftDirectory, filepath.Join(source.Name(), movedDirectoryName)); err != nil {
		return err
	}
	return source.Sync()
}

// prepareDestination deletes an unfinished copy, and fails if destination has anything else.
func prepareDestination(source, destination *os.File) error {
	if haveSameMoveToken(source, destination) {
		return removePaths(destination, slices.Concat(movedPaths, []string{originFileName}))
	}
	names, err := destination.Readdirnames(0)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(names, func(name string) bool { return name != "lost+found" && !strings.HasPrefix(name, ".") }); index >= 0 {
		return fmt.Errorf("the destination contains %q. If it is the node's current metadata, empty the source, and otherwise the destination", names[index])
	}
	token := []byte(rand.Text())
	if err := replaceFile(source, moveFileName, token); err != nil {
		return err
	}
	return replaceFile(destination, moveFileName, token)
}

// copyPath copies a file or a directory, if it exists.
func copyPath(source, destination string) error {
	info, err := os.Stat(source)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return os.CopyFS(destination, os.DirFS(source))
	}
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return os.WriteFile(destination, content, 0o600)
}

func finishMove(source, destination *os.File) error {
	if _, err := readIdentity(destination); errors.Is(err, fs.ErrNotExist) {
		identity, err := readIdentity(source)
		if err != nil {
			return err
		}
		if err := moveRestoredInode(&identity, source, destination); err != nil {
			return err
		}
		if err := writeIdentity(destination, identity); err != nil {
			return err
		}
	}
	if err := removePaths(source, slices.Concat(movedPaths, []string{originFileName, filepath.Join(extentDirectoryName, "cache")})); err != nil {
		return err
	}
	if err := removePaths(source, []string{identityFileName}); err != nil {
		return err
	}
	return errors.Join(removePaths(source, []string{movedDirectoryName, moveFileName}), removePaths(destination, []string{moveFileName}))
}

// moveRestoredInode lets finishRestore accept destination if source was restored, and no node has opened it since.
func moveRestoredInode(identity *diskIdentity, source, destination *os.File) error {
	sourceInode, sourceErr := describeInode(source)
	destinationInode, destinationErr := describeInode(destination)
	if identity.RestoredInode == string(sourceInode) {
		identity.RestoredInode = string(destinationInode)
	}
	return errors.Join(sourceErr, destinationErr)
}

func removePaths(directory *os.File, paths []string) error {
	for _, path := range paths {
		if err := os.RemoveAll(filepath.Join(directory.Name(), path)); err != nil {
			return err
		}
	}
	return directory.Sync()
}
