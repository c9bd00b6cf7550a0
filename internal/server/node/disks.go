package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/guhl-pictures/roamfs/internal/rpc/metrics"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// describeOwner returns the text by which a disk is recognised as this node's.
func (identity diskIdentity) describeOwner() string {
	return fmt.Sprintf("%v (authority %s, generation %q)", identity, identity.Authority, identity.Generation)
}

func (config *Config) listDataDirectories() []string {
	return append([]string{config.DataDirectory}, config.MoreDataDirectories...)
}

func (config *Config) listExtentDirectories() (directories []string) {
	for _, directory := range config.listDataDirectories() {
		directories = append(directories, filepath.Join(directory, extentDirectoryName))
	}
	return directories
}

// resolveDirectories makes the directories of config absolute, and sets MetadataDirectory. If that is new and a data
// directory has the metadata of the node with identity, it moves the metadata.
func resolveDirectories(config *Config, identity diskIdentity) (err error) {
	directories := config.listDataDirectories()
	for index, directory := range directories {
		if directory == "" {
			return errors.New("--data must not be empty")
		}
		if directories[index], err = filepath.Abs(directory); err != nil {
			return err
		}
	}
	config.DataDirectory, config.MoreDataDirectories = directories[0], directories[1:]
	var metadata directoryProbe
	if config.MetadataDirectory != "" {
		if config.MetadataDirectory, err = filepath.Abs(config.MetadataDirectory); err != nil {
			return err
		}
		metadata = probeDirectory(config.MetadataDirectory, identity)
	}
	probes := probeDataDirectories(directories, identity, metadata.hasMetadata && !metadata.hasMoveFile, config.Logger)
	for index, probe := range probes {
		if slices.ContainsFunc(probes[:index], probe.isSameOrNested) {
			return fmt.Errorf("--data %q repeats, contains or is inside another --data", probe.path)
		}
	}
	previousIndex := slices.IndexFunc(probes, func(probe directoryProbe) bool { return probe.hasMetadata })
	if config.MetadataDirectory == "" {
		metadata = probes[max(0, previousIndex)]
		if config.MetadataDirectory = metadata.path; previousIndex < 0 && metadata.hasLabel {
			return fmt.Errorf("no --data has the node's metadata, and %q has file data: pass --metadata-dir, or put the empty disk first if the metadata is lost", directories[0])
		}
	}
	for _, probe := range probes {
		if probe.isSame(metadata) {
			config.MetadataDirectory = probe.path
		} else if probe.isSameOrNested(metadata) {
			return fmt.Errorf("--metadata-dir %q contains or is inside --data %q", config.MetadataDirectory, probe.path)
		}
	}
	if isMoveCommitted(config.MetadataDirectory) {
		return fmt.Errorf("the metadata of %q has been moved to another directory, which --metadata-dir must name", config.MetadataDirectory)
	}
	if previousIndex < 0 || directories[previousIndex] == config.MetadataDirectory {
		return nil
	}
	if err := moveMetadata(directories[previousIndex], config.MetadataDirectory, identity, config.Logger); err != nil {
		return fmt.Errorf("move the metadata from %q to %q: %w", directories[previousIndex], config.MetadataDirectory, err)
	}
	return nil
}

// hasMetadata reports whether path has the identity file of the node with identity. A directory that cannot be read has none.
func hasMetadata(path string, identity diskIdentity) bool {
	directory, err := os.Open(path)
	if err != nil {
		return false
	}
	defer directory.Close()
	stored, err := readIdentity(directory)
	return err == nil && stored.String() == identity.String()
}

func (node *Node) listDisks() (statuses []*pb.DiskStatus) {
	for _, disk := range node.extents.ListDisks() {
		status := &pb.DiskStatus{
			Path: filepath.Dir(disk.Directory), CapacityBytes: uint64(disk.CapacityBytes), AvailableBytes: uint64(max(0, disk.UnusedBytes)),
			ExtentBytes: uint64(disk.ReplicaBytes), MissingBytes: uint64(disk.OfflineBytes),
		}
		if disk.Problem != nil {
			status.Problem = strings.ReplaceAll(disk.Problem.Error(), "\n", "; ")
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (node *Node) collectDisks(sink metrics.Sink) {
	for _, disk := range node.listDisks() {
		sink.Labels = prometheus.Labels{"disk": disk.Path}
		sink.AddGauge("disk_online", "Whether the node uses a data directory.", convertBool(disk.Problem == ""))
		sink.AddGauge("disk_capacity_bytes", "Size of its file system, without the reserve.", float64(disk.CapacityBytes))
		sink.AddGauge("disk_available_bytes", "Free space of its file system, without the reserve.", float64(disk.AvailableBytes))
		sink.AddGauge("disk_replica_bytes", "Size of its durable replicas.", float64(disk.ExtentBytes))
		sink.AddGauge("disk_missing_bytes", "Size of the replicas of an offline or replaced disk that are yet to be copied again.", float64(disk.MissingBytes))
	}
}
