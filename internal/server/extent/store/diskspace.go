package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	// The default reserve is a twentieth of a file system within these limits, and at most half of it.
	minDefaultReserveBytes = 512 << 20
	maxDefaultReserveBytes = 2 << 30
)

// Space describes one or several file systems.
type Space struct {
	// CapacityBytes is the size without ReserveBytes, and UnusedBytes the free space without it. That is negative if other files use the reserve.
	CapacityBytes, UnusedBytes, ReserveBytes int64
}

// MeasureFileSystem returns the space of the file system of directory.
func (store *Store) MeasureFileSystem(directory string) (Space, error) {
	usage, err := store.config.FileSystem.GetDiskUsage(directory)
	if err != nil {
		return Space{}, fmt.Errorf("statfs %q: %w", directory, err)
	}
	totalBytes := int64(usage.TotalBytes)
	reserveBytes := cmp.Or(store.config.ReserveBytes, min(max(totalBytes/20, minDefaultReserveBytes), maxDefaultReserveBytes, totalBytes/2))
	return Space{CapacityBytes: max(0, totalBytes-reserveBytes), UnusedBytes: int64(usage.AvailBytes) - reserveBytes, ReserveBytes: reserveBytes}, nil
}

// DiskSpace describes the disks that take new replicas.
type DiskSpace struct {
	// Space counts each file system once. One that lacks its reserve takes nothing from the others.
	Space
	FileSystemCount int
	// HasIndex means that one of those file systems has the index.
	HasIndex bool
}

// MeasureDisks returns the current DiskSpace.
func (store *Store) MeasureDisks() (_ DiskSpace, err error) {
	var total Space
	var devices []uint64
	for _, slot := range store.slots {
		disk := slot.disk.Load()
		if disk == nil || !disk.isOnline.Load() || slices.Contains(devices, disk.device) {
			continue
		}
		space, statErr := store.MeasureFileSystem(disk.directory)
		if statErr != nil {
			err = errors.Join(err, store.checkDiskError(disk, statErr))
			continue
		}
		if len(devices) > 0 {
			total.UnusedBytes, space.UnusedBytes = max(0, total.UnusedBytes), max(0, space.UnusedBytes)
		}
		total = Space{total.CapacityBytes + space.CapacityBytes, total.UnusedBytes + space.UnusedBytes, total.ReserveBytes + space.ReserveBytes}
		devices = append(devices, disk.device)
	}
	return DiskSpace{total, len(devices), slices.Contains(devices, store.indexDevice)}, err
}

// getDevice returns the ID of the file system of path, or 0 if that is unknown.
func (store *Store) getDevice(path string) uint64 {
	info, err := store.config.FileSystem.Stat(path)
	if err != nil {
		return 0
	}
	return getFileID(info).device
}

// DiskStatus describes an element of Config.Disks, or a disk that is not in one and still has replicas.
type DiskStatus struct {
	Directory string
	// Problem is nil if the disk is online.
	Problem error
	// Space is zero unless the disk takes new replicas.
	Space
	// ReplicaBytes is the size of the durable replicas on an online disk. OfflineBytes is that of the replicas on the offline disks
	// that were last at Directory, which the node has yet to copy again.
	ReplicaBytes, OfflineBytes int64
}

// ListDisks returns the elements of Config.Disks in order, and then the other disks.
func (store *Store) ListDisks() (statuses []DiskStatus) {
	state := store.GetState()
	for _, slot := range store.slots {
		status := DiskStatus{Directory: slot.directory, Problem: errors.New("the node is verifying it")}
		switch disk, problem := slot.disk.Load(), slot.problem.Load(); {
		case disk != nil && disk.isOnline.Load():
			status.ReplicaBytes = getReplicaBytes(state, disk.number)
			status.Space, status.Problem = store.MeasureFileSystem(slot.directory)
		case disk != nil:
			status.Problem = cmp.Or(disk.getFailure(), status.Problem)
		case problem != nil:
			status.Problem = cmp.Or(*problem, status.Problem)
		}
		statuses = append(statuses, status)
	}
	if internal := store.getDisk(0); internal != nil && internal.isInternal && !slices.Contains(store.config.Disks, internal.directory) {
		statuses = append(statuses, DiskStatus{Directory: internal.directory, ReplicaBytes: getReplicaBytes(state, 0)})
	}
	for _, number := range store.listOfflineDisks() {
		directory, byteCount := store.getDiskRows()[number].GetDirectory(), getReplicaBytes(state, number)
		if index := slices.IndexFunc(statuses, func(status DiskStatus) bool { return status.Directory == directory }); index >= 0 {
			statuses[index].OfflineBytes += byteCount
		} else if byteCount > 0 {
			statuses = append(statuses, DiskStatus{Directory: directory, Problem: errors.New("it is no longer among the node's disks"), OfflineBytes: byteCount})
		}
	}
	return statuses
}
