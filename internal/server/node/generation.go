package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// A restore makes the cluster's history fork, and nothing on two disks shows which branch was abandoned. So the
// administrator gives the restored disks a new cluster.Config.Generation.
//
// Invariant: no message passes between two generations. A node opens only a directory of its cluster file's generation,
// and the transport connects only processes whose cluster files have the same one. So whatever missed the restore can
// neither change nor stop the restored cluster.

// RestoredDirectory is a locked data directory that may be given another generation.
type RestoredDirectory struct {
	directory *os.File
	identity  diskIdentity
	// inode is the result of describeInode for directory.
	inode string
}

// OpenRestoredDirectory fails unless path is the data directory of a stopped node of config. It must be a copy, unless
// isInPlace: the disk that a node has served from is what a restore abandons. It changes nothing.
func OpenRestoredDirectory(path string, config *cluster.Config, isInPlace bool) (*RestoredDirectory, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	restored := &RestoredDirectory{directory: directory}
	if err := restored.checkDirectory(config, isInPlace); err != nil {
		return nil, fmt.Errorf("data directory %q: %w", path, errors.Join(err, directory.Close()))
	}
	return restored, nil
}

func (restored *RestoredDirectory) checkDirectory(config *cluster.Config, isInPlace bool) (err error) {
	if err := lockDirectory(restored.directory); err != nil {
		return err
	}
	restored.identity, err = readIdentity(restored.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("it has no %s, so it is no backup of a node; an empty directory needs no command", identityFileName)
	}
	if err != nil {
		return err
	}
	identity := restored.identity
	member, site := config.GetNode(identity.Node)
	isMember := member != nil && !member.IsRemoved && site.Number == identity.Site
	if !isMember || identity.Cluster != config.Name || identity.ShardCount != config.ShardCount {
		return fmt.Errorf("it belongs to %v, which is no member in the cluster file: use the cluster file of its backup", identity)
	}
	inode, err := describeInode(restored.directory)
	if err != nil {
		return err
	}
	restored.inode = string(inode)
	_, isOriginal, err := checkOrigin(restored.directory)
	if isOriginal && !isInPlace && !restored.HasJustJoined(config.Generation) {
		return fmt.Errorf("it is no copy: node %q has served from it. Replace it by its backup, or empty it if it has none. "+
			"If a snapshot of its file system has rolled it back to the backup, pass --in-place", member.Name)
	}
	return err
}

// HasJustJoined reports whether SetGeneration has given this directory generation, and no node has opened it since.
// It is false for a copy of such a directory, which may be a second restore of one backup.
func (restored *RestoredDirectory) HasJustJoined(generation string) bool {
	return restored.identity.Generation == generation && restored.identity.RestoredInode == restored.inode
}

// GetGeneration returns the generation that the directory has.
func (restored *RestoredDirectory) GetGeneration() string { return restored.identity.Generation }

// SetGeneration is atomic and durable. It keeps the format version, from which the node's next start upgrades, and the
// file's owner, because the caller may be root.
func (restored *RestoredDirectory) SetGeneration(generation string) error {
	restored.identity.Generation, restored.identity.RestoredInode = generation, restored.inode
	content, err := json.Marshal(restored.identity)
	if err != nil {
		return err
	}
	if err := atomicfile.ReplaceKeepingAccess(filepath.Join(restored.directory.Name(), identityFileName), append(content, '\n')); err != nil {
		return err
	}
	return restored.directory.Sync()
}

// Close releases the lock.
func (restored *RestoredDirectory) Close() error { return restored.directory.Close() }

// finishRestore runs at each start. After a declared restore of directory, it makes witness forget the abandoned generation.
// Any other directory that lacks a state of its witness file stays unproven. The witness file is first, so a crash repeats this.
func finishRestore(directory *os.File, witness *witnessFile) error {
	identity, err := readIdentity(directory)
	if err != nil || identity.RestoredInode == "" {
		return err
	}
	inode, err := describeInode(directory)
	if err == nil && string(inode) == identity.RestoredInode {
		err = witness.clearOtherGeneration()
	}
	if err != nil {
		return err
	}
	identity.RestoredInode = ""
	return writeIdentity(directory, identity)
}

func newGenerationError(stored, expected string) error {
	return fmt.Errorf("it has cluster generation %q, and the cluster file has %q. If that file is not the one of the latest restore, replace it. "+
		"Otherwise run \"roamfs generation join\" if the directory is a copy from the restored backup, and empty it if it has missed that restore", stored, expected)
}
