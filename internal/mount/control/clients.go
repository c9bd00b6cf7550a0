package control

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// FindTreePath returns the path from the root of the file system. Its last names may be missing.
	FindTreePath Method[struct{}, []byte] = "find_tree_path"
	// ListLocks returns the files of a subtree that have locks or a writer.
	ListLocks Method[struct{}, LockListing] = "list_locks"
)

// LockListing has its paths from the root of the file system.
type LockListing struct {
	Files []LockedFile `json:"files"`
	// Failures has the paths and the causes of what was unreachable.
	Failures []string `json:"failures"`
}

// LockedFile is volume.LockedFile with a path that JSON can carry.
type LockedFile struct {
	Path   []byte     `json:"path"`
	Locks  []*pb.Lock `json:"locks"`
	Writer *pb.Writer `json:"writer"`
}

func (call *Call) checkPrivileged() error {
	if !call.IsPrivileged() {
		return fmt.Errorf("this reveals the users and the file names of all machines, so only root and the user who mounted may do it, and not under root squash: %w", syscall.EACCES)
	}
	return nil
}

// RegisterClients adds FindTreePath and ListLocks to server.
func RegisterClients(server *Server, mounted *volume.Volume) {
	Register(server, FindTreePath, func(ctx context.Context, call *Call, _ struct{}) ([]byte, error) {
		if err := call.checkPrivileged(); err != nil {
			return nil, err
		}
		return call.findTreePath(ctx)
	})
	Register(server, ListLocks, func(ctx context.Context, call *Call, _ struct{}) (listing LockListing, err error) {
		if err := call.checkPrivileged(); err != nil {
			return listing, err
		}
		subtree, err := call.resolveTree(ctx, 0)
		if err != nil {
			return listing, err
		}
		files, failures, err := mounted.ListLockedFiles(ctx, subtree)
		for _, file := range files {
			listing.Files = append(listing.Files, LockedFile{[]byte(path.Join(call.resolvedPath, file.Path)), file.Locks, file.Writer})
		}
		for _, failure := range failures {
			listing.Failures = append(listing.Failures, volume.NameFragments(failure.Err, nil, path.Join(call.resolvedPath, failure.Path)).Error())
		}
		return listing, err
	})
}

// findTreePath resolves the longest prefix that exists and is reachable, since the audit log is asked about what is gone.
func (call *Call) findTreePath(ctx context.Context) ([]byte, error) {
	for rest := ""; ; {
		_, err := call.ResolvePath(ctx)
		if call.path == "" && call.start.id != 0 && errors.Is(err, syscall.EHOSTUNREACH) {
			call.start, call.path = pathStart{}, call.start.path
			continue
		}
		if call.path == "" || !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.EHOSTUNREACH) {
			return []byte(path.Join(call.resolvedPath, rest)), err
		}
		directory, name := path.Split(call.path)
		call.path, rest = strings.TrimSuffix(directory, "/"), path.Join(name, rest)
	}
}
