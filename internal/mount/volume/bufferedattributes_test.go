package volume

import (
	"fmt"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestAttributesTravelWithTheCreateOfALargeFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	owner, ctx := startVolume(t, cluster, 1, Config{}), t.Context()
	const mode, mtimeNs = 0o600, 1e15
	for _, site := range []uint32{1, 2} {
		for _, tail := range [][]byte{nil, []byte("written after the attributes")} {
			writer, content := startVolume(t, cluster, site, Config{}), generateBytes(byte(site), 200<<10)
			directory := owner.makeDirectory(fmt.Sprint(site, len(tail)))
			owner.holdAtFirstSite(directory)
			name, handle := writer.createPending(cluster, directory, content)
			for _, change := range []*pb.SetAttributes{{MtimeNs: new(int64(mtimeNs))}, {Mode: new(uint32(mode))}} {
				_, err := writer.SetAttributes(ctx, nil, handle.GetFile(), change)
				requireErrno(t, err, 0)
			}
			if !stopTimer(handle).isPending() {
				t.Fatalf("site %d: a change of attributes has committed the create", site)
			}
			writer.requireContent(handle.GetFile(), content)
			if tail != nil {
				requireErrno(t, handle.Write(ctx, tail, uint64(len(content))), 0)
			}
			requireErrno(t, handle.Release(ctx), 0)
			owner.requireContent(owner.lookUpName(directory, name).ID, append(content, tail...))
			inode := owner.inspectInode(handle.GetFile())
			if inode.Mode&permissionMask != mode || (inode.MtimeNs == mtimeNs) != (tail == nil) || inode.Slices[0].Extent.Site != 1 {
				t.Errorf("site %d, tail %q: the inode is %v, expected mode %#o, extents at site 1, and mtime %d unless it has a tail", site, tail, inode, mode, int64(mtimeNs))
			}
		}
	}
}

func TestWriteAfterAChangeOfAttributesTravelsWithTheCreate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 1})
	writer, reader, ctx := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 1, Config{}), t.Context()
	const mode, timeNs = 0o640, 1e15
	for _, length := range []int{100, 200 << 10} {
		directory, content := writer.makeDirectory(fmt.Sprint(length)), generateBytes(1, length)
		name, handle := writer.createPending(cluster, directory, nil)
		change := &pb.SetAttributes{Mode: new(uint32(mode)), AtimeNs: new(int64(timeNs)), MtimeNs: new(int64(timeNs))}
		_, err := writer.SetAttributes(ctx, nil, handle.GetFile(), change)
		requireErrno(t, err, 0)
		requireErrno(t, handle.Write(ctx, content, 0), 0)
		if !stopTimer(handle).isPending() {
			t.Fatalf("length %d: the write has committed the create", length)
		}
		buffered, err := writer.GetAttributes(ctx, handle.GetFile())
		requireErrno(t, err, 0)
		requireErrno(t, handle.Release(ctx), 0)
		saved := reader.lookUpName(directory, name)
		reader.requireContent(saved.ID, content)
		if saved.Mode&permissionMask != mode || saved.AtimeNs != timeNs || saved.MtimeNs == timeNs || saved.MtimeNs != buffered.MtimeNs || saved.CtimeNs != buffered.CtimeNs {
			t.Errorf("length %d: the saved attributes are %+v, expected mode %#o, atime %d, and the other times of %+v", length, saved, mode, int64(timeNs), buffered)
		}
	}
}
