package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/server/multiraft"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// witnessRecord is the content of a witness file, in big-endian order. The cluster generation follows it, as text. Both fit into one sector.
type witnessRecord struct {
	// NodeHash identifies the cluster and the node, and BootHash the machine's boot.
	NodeHash, BootHash uint64
	Position           multiraft.DiskPosition
	// Format 3 had a flag here.
	_ byte
}

// witnessFile stores, outside the data directory, the last state of the disk from which this machine has
// served. So it stays when that disk is absent, replaced or rolled back.
type witnessFile struct {
	file               *os.File
	nodeHash, bootHash uint64
	// previous is nil if this node has not served from this machine before this process.
	previous *witnessRecord
	// generation is the node's cluster generation, and previousGeneration that of previous.
	generation, previousGeneration string
	// syncedRunID is the run of the last record that was made durable.
	syncedRunID uint64
}

func openWitnessFile(path string, identity diskIdentity) (*witnessFile, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the witness file: %w; --witness must name a writable file outside the data directory", err)
	}
	witness := &witnessFile{file: file, nodeHash: xxh3.HashString(identity.Authority + identity.String()), bootHash: xxh3.Hash(bootID), generation: identity.Generation}
	if err := errors.Join(witness.loadRecord(), syncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(fmt.Errorf("witness file %q: %w", path, err), file.Close())
	}
	return witness, nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// loadRecord ignores the record of another node or cluster, and the zeros that a power loss can leave.
func (witness *witnessFile) loadRecord() error {
	var record witnessRecord
	content, err := io.ReadAll(io.LimitReader(witness.file, int64(binary.Size(record))+cluster.GenerationLength+1))
	if err != nil || len(content) == 0 {
		return err
	}
	if generationLength := len(content) - binary.Size(record); generationLength != 0 && generationLength != cluster.GenerationLength {
		return errors.New("it has other content than a node writes, and is not overwritten: correct --witness, " +
			"or delete the file if it is a damaged witness file and --data is the node's current directory")
	}
	if err := binary.Read(bytes.NewReader(content), binary.BigEndian, &record); err == nil && record.NodeHash == witness.nodeHash {
		witness.previous, witness.previousGeneration = &record, string(content[binary.Size(record):])
	}
	return nil
}

// clearOtherGeneration discards the record unless it is from the node's own generation.
func (witness *witnessFile) clearOtherGeneration() error {
	if witness.previousGeneration == witness.generation {
		return nil
	}
	witness.previous = nil
	return errors.Join(witness.file.Truncate(0), witness.file.Sync())
}

// storePosition must not be called concurrently. It syncs only a new run: the page cache keeps the
// rest until the machine's next boot, after which the file no longer proves that a disk is current.
func (witness *witnessFile) storePosition(position multiraft.DiskPosition) error {
	record := witnessRecord{NodeHash: witness.nodeHash, BootHash: witness.bootHash, Position: position}
	content, err := binary.Append(nil, binary.BigEndian, record)
	if err != nil {
		return err
	}
	if _, err := witness.file.WriteAt(append(content, witness.generation...), 0); err != nil || position.RunID == witness.syncedRunID {
		return err
	}
	witness.syncedRunID = position.RunID
	return witness.file.Sync()
}
