package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	roamfs "github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// cacheBytes lets one process run hundreds of clients, and makes each evict and wait for uploads.
const cacheBytes = 8 << 20

// goClient is a FileSystem that uses the public Go client. Its calls have no deadline, so that
// the record shows how long the client itself waits.
type goClient struct {
	*roamfs.Client
	// hasRefusedClose states that the client has kept the bytes of a closed file, which a fence may then discard.
	hasRefusedClose *atomic.Bool
}

type goFile struct {
	*roamfs.File
	client goClient
	// hasUnsavedWrites states that a write has succeeded since the last successful Sync.
	hasUnsavedWrites *atomic.Bool
}

// ConnectGoClients returns count instances of the Go client that share sockets but no caches.
func ConnectGoClients(clusterPath, certificatePath, name string, count int) (targets []Target, closeTargets func() error, err error) {
	connection, err := roamfs.Connect(roamfs.Config{ClusterFile: clusterPath, CertificateFile: certificatePath})
	if err != nil {
		return nil, nil, err
	}
	for index := range count {
		instance := goClient{connection.NewClient(roamfs.Options{MetadataCacheBytes: cacheBytes, BlockCacheBytes: cacheBytes, DirtyBytes: cacheBytes}), new(atomic.Bool)}
		targets = append(targets, Target{FileSystem: instance, Name: fmt.Sprintf("%s-%d", name, index+1), IsGoClient: true})
	}
	return targets, func() error {
		defer connection.Close()
		var group errgroup.Group
		for _, target := range targets {
			group.Go(func() error { return target.FileSystem.(goClient).closeClient() })
		}
		return group.Wait()
	}, nil
}

// closeClient accepts the report of a loss only after a refused close with unsaved writes. The record has every other loss.
func (g goClient) closeClient() error {
	if err := g.Close(context.Background()); !errors.Is(err, unix.EIO) || !g.hasRefusedClose.Load() {
		return err
	}
	return nil
}

func (g goClient) OpenFile(path string, flags int, method history.Method) (File, error) {
	if method != history.MethodPlain {
		return nil, fmt.Errorf("the Go client has no method %s", method)
	}
	file, err := g.Client.OpenFile(context.Background(), path, flags, 0o644)
	return goFile{file, g, new(atomic.Bool)}, err
}

func (g goClient) GetSize(path string) (int64, error) {
	info, err := g.Stat(context.Background(), path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (g goClient) GetMode(path string) (fs.FileMode, error) {
	info, err := g.Stat(context.Background(), path)
	if err != nil {
		return 0, err
	}
	return info.Mode(), nil
}

func (g goClient) SetMode(path string, mode fs.FileMode) error {
	return g.Chmod(context.Background(), path, mode)
}

func (g goClient) GetXattr(path, name string) ([]byte, error) {
	return g.Client.GetXattr(context.Background(), path, name)
}

func (g goClient) SetXattr(path, name string, value []byte) error {
	return g.Client.SetXattr(context.Background(), path, name, value)
}

func (g goClient) ListNames(path string) (names []string, err error) {
	entries, err := g.ReadDir(context.Background(), path)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (g goClient) MakeDirectory(path string) error { return g.Mkdir(context.Background(), path, 0o755) }
func (g goClient) Unlink(path string) error        { return g.Remove(context.Background(), path) }

func (g goClient) Rename(source, target string, flags uint) error {
	if flags == unix.RENAME_NOREPLACE {
		return g.RenameNoReplace(context.Background(), source, target)
	}
	return g.Client.Rename(context.Background(), source, target)
}

func (g goClient) MoveTree(ctx context.Context, path, site string) error {
	return g.Move(ctx, path, site, nil)
}

func (g goClient) HoldTree(ctx context.Context, path, site string) error {
	return g.Hold(ctx, path, site, nil)
}

func (g goClient) SealTree(ctx context.Context, path, snapshotPath, copySite string) error {
	return g.Seal(ctx, path, roamfs.SealOptions{As: snapshotPath, CopyAt: strings.Fields(copySite), Wait: copySite != ""})
}

func (g goClient) UnsealTree(ctx context.Context, path string) error { return g.Unseal(ctx, path, nil) }

func (f goFile) Close() error {
	err := f.File.Close()
	if errors.Is(err, unix.EHOSTUNREACH) && f.hasUnsavedWrites.Load() {
		f.client.hasRefusedClose.Store(true)
	}
	return err
}

func (f goFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return length, err
}

func (f goFile) WriteAt(data []byte, offset int64) error {
	length, err := f.File.WriteAt(data, offset)
	f.hasUnsavedWrites.CompareAndSwap(false, length > 0)
	return checkWritten("WriteAt", length, len(data), err)
}

func (f goFile) Append(data []byte) error {
	length, err := f.Write(data)
	f.hasUnsavedWrites.CompareAndSwap(false, length > 0)
	return checkWritten("Write", length, len(data), err)
}

func (f goFile) Sync() error {
	err := f.File.Sync()
	f.hasUnsavedWrites.CompareAndSwap(true, err != nil)
	return err
}

func (f goFile) Extend(int64) error { return errors.ErrUnsupported }

func (f goFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f goFile) TryLock(_ LockKind, isExclusive bool) error {
	if isExclusive {
		return f.File.TryLock(roamfs.LockExclusive)
	}
	return f.File.TryLock(roamfs.LockShared)
}
