// Command minimalfs is the roofline of scenebench's warm cases: a FUSE server that answers reads from memory and keeps no
// records. Like roamfs, it gives direct handles and timeouts no longer than a lease, and is not mounted read-only.
//
//	minimalfs SOURCE MOUNT_POINT
//
// It prints one line once it has mounted, and unmounts at the end of its standard input.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
)

const (
	timeout      = lease.Duration - kernelcache.ReplyMargin
	capabilities = fuse.CAP_ASYNC_READ | fuse.CAP_PARALLEL_DIROPS | fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_CACHE_SYMLINKS
)

type inode struct {
	attributes fuse.Attr
	entries    []fuse.DirEntry
	children   map[string]uint64
	// getContent returns the bytes of a file or the target of a symbolic link. Only its first call reads the source.
	getContent func() ([]byte, error)
}

// inodeTable is indexed by node ID.
type inodeTable []*inode

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: minimalfs SOURCE MOUNT_POINT")
		os.Exit(2)
	}
	if err := serveDirectory(os.Args[1], os.Args[2]); err != nil {
		fmt.Fprintln(os.Stderr, "minimalfs:", err)
		os.Exit(1)
	}
}

func serveDirectory(source, mountPoint string) error {
	table := make(inodeTable, fuse.FUSE_ROOT_ID)
	if _, err := table.addTree(source); err != nil {
		return err
	}
	device, err := fusedev.Mount(mountPoint, fusedev.Options{Source: "minimalfs", AllowOther: true, Capabilities: capabilities})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the input too.
	}()
	fmt.Println("mounted")
	return errors.Join(device.Serve(ctx, table.serveRequest), device.Unmount(), device.Close())
}

func (table *inodeTable) addTree(path string) (*inode, error) {
	var status syscall.Stat_t
	if err := syscall.Lstat(path, &status); err != nil {
		return nil, &os.PathError{Op: "lstat", Path: path, Err: err}
	}
	added := &inode{children: map[string]uint64{}}
	added.attributes.FromStat(&status)
	added.attributes.Ino, added.attributes.Blksize = uint64(len(*table)), 128<<10
	added.getContent = sync.OnceValues(func() ([]byte, error) {
		if added.attributes.IsSymlink() {
			target, err := os.Readlink(path)
			return []byte(target), err
		}
		return os.ReadFile(path)
	})
	if *table = append(*table, added); !added.attributes.IsDir() {
		return added, nil
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		child, err := table.addTree(filepath.Join(path, entry.Name()))
		if err != nil {
			return nil, err
		}
		added.children[entry.Name()] = child.attributes.Ino
		added.entries = append(added.entries, fuse.DirEntry{Name: entry.Name(), Ino: child.attributes.Ino, Mode: child.attributes.Mode})
	}
	return added, err
}

func (table *inodeTable) serveRequest(request *fusedev.Request) syscall.Errno {
	switch addressed := (*table)[request.NodeId]; request.Opcode {
	case fusedev.OpLookup:
		_, name := fusedev.ParseInput[fuse.InHeader](request)
		output := fusedev.NewOutput[fuse.EntryOut](request)
		if output.NodeId = addressed.children[string(name[:len(name)-1])]; output.NodeId != 0 {
			output.Attr = (*table)[output.NodeId].attributes
		}
		output.SetEntryTimeout(timeout)
		output.SetAttrTimeout(timeout)
	case fusedev.OpGetattr:
		output := fusedev.NewOutput[fuse.AttrOut](request)
		output.Attr = addressed.attributes
		output.SetTimeout(timeout)
	case fusedev.OpOpen, fusedev.OpOpendir:
		fusedev.NewOutput[fuse.OpenOut](request).OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	case fusedev.OpRead, fusedev.OpReadlink:
		content, err := addressed.getContent()
		if err != nil {
			return syscall.EIO
		}
		if request.Opcode == fusedev.OpRead {
			input, _ := fusedev.ParseInput[fuse.ReadIn](request)
			content = content[min(input.Offset, uint64(len(content))):min(input.Offset+uint64(input.Size), uint64(len(content)))]
		}
		request.WriteVector([][]byte{content})
	case fusedev.OpReaddir:
		input, _ := fusedev.ParseInput[fuse.ReadIn](request)
		output := fuse.NewDirEntryList(request.NewOutputBuffer(int(input.Size)), input.Offset)
		for hasRoom := true; hasRoom && output.Offset < uint64(len(addressed.entries)); {
			hasRoom = output.AddDirEntry(addressed.entries[output.Offset])
		}
		request.TruncateOutput(len(output.Bytes()))
	case fusedev.OpRelease, fusedev.OpReleasedir:
	default:
		return syscall.ENOSYS
	}
	return 0
}
