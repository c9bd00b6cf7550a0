package node

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/guhl-pictures/roamfs/internal/server/extent/store"
)

// diskProbeTimeout is how long a start waits for the data directories that it can do without.
const diskProbeTimeout = 3 * time.Second

// directoryProbe describes a directory before the node opens it. One that cannot be read has only its path.
type directoryProbe struct {
	path                               string
	info                               fs.FileInfo
	hasMetadata, hasLabel, hasMoveFile bool
}

func probeDirectory(path string, identity diskIdentity) directoryProbe {
	info, _ := os.Stat(path) // It is nil after an error.
	_, moveErr := os.Stat(filepath.Join(path, moveFileName))
	return directoryProbe{path, info, hasMetadata(path, identity), store.HasLabel(filepath.Join(path, extentDirectoryName)), moveErr == nil}
}

// probeDataDirectories probes paths concurrently. After diskProbeTimeout, it waits for a stalled one only while that may have the
// metadata, which none has if isMetadataFound.
func probeDataDirectories(paths []string, identity diskIdentity, isMetadataFound bool, logger *slog.Logger) []directoryProbe {
	probes, isPending, finished := make([]directoryProbe, len(paths)), map[int]bool{}, make(chan int, len(paths))
	results := make([]directoryProbe, len(paths))
	for index, path := range paths {
		probes[index].path, isPending[index] = path, true
		go func() {
			results[index] = probeDirectory(path, identity)
			finished <- index
		}()
	}
	for timeout := time.After(diskProbeTimeout); len(isPending) > 0 && (timeout != nil || !isMetadataFound); {
		select {
		case index := <-finished:
			probes[index], isMetadataFound = results[index], isMetadataFound || results[index].hasMetadata
			delete(isPending, index)
		case <-timeout:
			timeout = nil
			for index := range isPending {
				logger.Warn("a data directory is slow or has stalled; the start waits for it only until the node's metadata is found", "directory", paths[index])
			}
		}
	}
	return probes
}

func (probe directoryProbe) isSame(other directoryProbe) bool {
	return probe.path == other.path || os.SameFile(probe.info, other.info)
}

func (probe directoryProbe) isSameOrNested(other directoryProbe) bool {
	return probe.isSame(other) || strings.HasPrefix(probe.path, other.path+"/") || strings.HasPrefix(other.path, probe.path+"/")
}
