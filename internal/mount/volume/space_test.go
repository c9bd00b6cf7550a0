package volume

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
)

// startSmallSite starts two sites of one node, and a volume at each. configure limits the second site.
func startSmallSite(t *testing.T, configure func(*node.Config)) (cluster *testcluster.Cluster, large, small testVolume) {
	t.Parallel()
	cluster = testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1, ConfigureNode: func(site uint32, config *node.Config) {
		if site == 2 && configure != nil {
			configure(config)
		}
	}})
	return cluster, startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 2, Config{})
}

func (volume testVolume) saveFile(directory uint64, name string, content []byte) uint64 {
	volume.t.Helper()
	handle := volume.createFile(directory, name, content)
	requireErrno(volume.t, errors.Join(handle.Sync(volume.t.Context()), handle.Release(volume.t.Context())), 0)
	return handle.GetFile()
}

func (volume testVolume) saveFiles(directory uint64, count, length int) (files []uint64) {
	volume.t.Helper()
	for index := range count {
		files = append(files, volume.saveFile(directory, fmt.Sprint(index), generateBytes(byte(index), length)))
	}
	return files
}

func (volume testVolume) getBytesAt(root uint64, site uint32) uint64 {
	volume.t.Helper()
	distribution, err := volume.LocateTree(volume.t.Context(), Subtree{Root: root})
	requireErrno(volume.t, err, 0)
	return distribution.BytesBySite[site]
}

func getExtentBytes(t *testing.T, cluster *testcluster.Cluster, site uint32) uint64 {
	t.Helper()
	status := cluster.Admin.GetSiteStatus(t.Context(), site)
	if len(status.Nodes) != 1 {
		t.Fatalf("the status of site %d is %+v, expected one node", site, status)
	}
	return status.Nodes[0].ExtentBytes
}

// rewriteIndex appends recordCount records to the file of handle, and rewrites its first bytes with each. It returns the content.
func rewriteIndex(t *testing.T, handle *Handle, recordCount int) []byte {
	t.Helper()
	const indexLength, recordLength = 512 << 10, 20_000
	content := make([]byte, indexLength)
	for index := range recordCount {
		offset := len(content)
		copy(content, generateBytes(byte(index), indexLength))
		content = append(content, generateBytes(byte(100+index), recordLength)...)
		requireErrno(t, errors.Join(
			handle.Write(t.Context(), content[:indexLength], 0), handle.Write(t.Context(), content[offset:], uint64(offset)), handle.Sync(t.Context())), 0)
	}
	return content
}

// Each directory fits by itself.
func TestMoveThatDoesNotFitFailsAndCopiesNothing(t *testing.T) {
	cluster, large, small := startSmallSite(t, func(config *node.Config) { config.CapacityBytes = 20 << 20 })
	shot := large.makeDirectory("shot")
	var directories []uint64
	for index := range 6 {
		entry, err := large.MakeNode(t.Context(), nil, shot, fmt.Sprint(index), syscall.S_IFDIR|0o755, 0)
		requireErrno(t, err, 0)
		large.saveFiles(entry.Attributes.ID, 2, 2<<20)
		directories = append(directories, entry.Attributes.ID)
	}
	requireErrno(t, large.MoveTree(t.Context(), Subtree{Root: directories[0]}, 2, true), 0)
	err := large.MoveTree(t.Context(), Subtree{Root: shot}, 2, true)
	if requireErrno(t, err, syscall.ENOSPC); !strings.Contains(err.Error(), "lacks space: the move needs 20 MiB") {
		t.Errorf("the error %q does not name the size", err)
	}
	if storedBytes := getExtentBytes(t, cluster, 2); storedBytes > 5<<20 {
		t.Errorf("the destination stores %d bytes, expected only the 4 MiB of the first move", storedBytes)
	}
	small.saveFile(small.makeDirectory("own"), "scene", generateBytes(1, 12<<20))
}

func TestReadsDoNotMoveWhatDoesNotFit(t *testing.T) {
	cluster, large, small := startSmallSite(t, func(config *node.Config) { config.CapacityBytes = 10 << 20 })
	shot := large.makeDirectory("shot")
	files := large.saveFiles(shot, 12, 1<<20)
	_, err := small.MakeNode(t.Context(), nil, small.lookUpName(fragment.RootID, "shot").ID, "renders", syscall.S_IFDIR|0o755, 0)
	requireErrno(t, err, 0)
	cluster.WaitUntil("the owner refuses the move", func() bool {
		for index, file := range files {
			small.requireContent(file, generateBytes(byte(index), 1<<20))
		}
		location, err := large.Locate(t.Context(), files[0])
		requireErrno(t, err, 0)
		return location.OwnerSite == 2 || strings.Contains(location.Placement, "lacks space")
	})
	if movedBytes := large.getBytesAt(shot, 2); movedBytes != 0 {
		t.Errorf("%d bytes have moved, expected 0", movedBytes)
	}
	small.saveFile(small.makeDirectory("own"), "scene", generateBytes(1, 8<<20))
}

func TestMoveOmitsDeadBytes(t *testing.T) {
	cluster, source, destination := startSmallSite(t, nil)
	handle := source.createFile(fragment.RootID, "file", nil)
	content, file := rewriteIndex(t, handle, 20), handle.GetFile()
	requireErrno(t, handle.Release(t.Context()), 0)
	before := destination.lookUpName(fragment.RootID, "file")
	requireErrno(t, source.MoveTree(t.Context(), Subtree{Root: file}, 2, true), 0)
	if storedBytes := getExtentBytes(t, cluster, 2); storedBytes > uint64(len(content))*11/10 {
		t.Errorf("the destination stores %d bytes for a file of %d", storedBytes, len(content))
	}
	if after := destination.inspectInode(file); after.MtimeNs != before.MtimeNs || after.CtimeNs != before.CtimeNs || after.DataVersion != before.DataVersion {
		t.Errorf("the inode is %v, expected the times and the data version of %+v", after, before)
	}
	destination.requireContent(file, content)
}

func TestOverwrittenAndTruncatedBytesAreReclaimed(t *testing.T) {
	cluster, own, remote := startSmallSite(t, nil)
	directory := own.makeDirectory("directory")
	own.holdAtFirstSite(directory)
	overwritten := own.createFile(directory, "overwritten", nil)
	content, prefix := rewriteIndex(t, overwritten, 20), generateBytes(1, 100_000)
	truncated := own.saveFile(directory, "truncated", generateBytes(1, 2<<20))
	_, err := own.SetAttributes(t.Context(), nil, truncated, &pb.SetAttributes{Size: new(uint64(len(prefix)))})
	requireErrno(t, errors.Join(err, overwritten.Release(t.Context())), 0)
	cluster.WaitUntil("the dead bytes are freed", func() bool {
		remote.requireContent(overwritten.GetFile(), content)
		remote.requireContent(truncated, prefix)
		return getExtentBytes(t, cluster, 1) < uint64(len(content)+len(prefix))*11/10
	})
	own.requireContent(overwritten.GetFile(), content)
	own.requireContent(truncated, prefix)
}

// The extents that were stored under a write lease are kept while it lasts.
func TestContinuousWriterDoesNotKeepDeadExtents(t *testing.T) {
	cluster, own, _ := startSmallSite(t, nil)
	handle := own.createFile(fragment.RootID, "file", nil)
	requireErrno(t, errors.Join(handle.Write(t.Context(), []byte{1}, 0), handle.Sync(t.Context()), handle.Write(t.Context(), []byte{2}, 0)), 0)
	stopTimer(handle) // It releases the lease only if it finds the buffer empty.
	var content []byte
	var peakBytes uint64
	cluster.WaitUntil("an extent is freed", func() bool {
		content = generateBytes(byte(peakBytes>>17), 128<<10)
		requireErrno(t, errors.Join(handle.Write(t.Context(), content, 0), handle.Sync(t.Context())), 0)
		time.Sleep(100 * time.Millisecond)
		storedBytes := getExtentBytes(t, cluster, 1)
		peakBytes = max(peakBytes, storedBytes)
		return storedBytes+512<<10 < peakBytes
	})
	requireErrno(t, handle.Release(t.Context()), 0)
	own.requireContent(handle.GetFile(), content)
}

func TestPrefetchSkipsFreedExtents(t *testing.T) {
	_, owner, reader := startSmallSite(t, nil)
	directory := owner.makeDirectory("tree")
	files := owner.saveFiles(directory, 2, 1<<20)
	requireErrno(t, owner.Unlink(t.Context(), &pb.Credentials{}, directory, "1"), 0)
	freedSlice := owner.inspectInode(files[0]).Slices[0].CloneVT()
	freedSlice.Extent.Sequence += 1 << 20
	run := &treePrefetch{walk: &walk{volume: reader.Volume}, extents: reader.config.Connection.GetExtentClient().NewWarmSet()}
	for _, id := range files {
		requireErrno(t, run.warmSlice(t.Context(), id, freedSlice), 0)
	}
}

func TestPrefetchFailsUnlessTheDataFits(t *testing.T) {
	_, large, small := startSmallSite(t, func(config *node.Config) { config.CacheBytes, config.MetadataCacheBytes = 4<<20, 2<<20 })
	for _, test := range []struct {
		fileCount, length int
		expectedOption    string
	}{{3, 1 << 20, ""}, {5, 1 << 20, "--cache-mib"}, {20, 60 << 10, ""}, {70, 60 << 10, "--metadata-cache-mib"}} {
		directory := large.makeDirectory(fmt.Sprint(test.fileCount))
		large.saveFiles(directory, test.fileCount, test.length)
		large.holdAtFirstSite(directory)
		err := small.PrefetchTree(t.Context(), Subtree{Root: directory})
		if test.expectedOption == "" {
			requireErrno(t, err, 0)
		} else if !errors.Is(err, extentclient.ErrCacheTooSmall) || !strings.Contains(err.Error(), test.expectedOption) {
			t.Errorf("%d files of %d bytes: the error is %v, expected one that names %s", test.fileCount, test.length, err, test.expectedOption)
		}
	}
}
