package diskio

import (
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/guhl-pictures/roamfs/internal/base/simhook"
)

// FailureHandler is called with each failed write of a store, on the writing goroutine. It may block,
// to let the node hand over its roles before the error ends the process. nil ignores failures.
type FailureHandler func(error)

// CheckWrite passes err to the handler unless it is nil, and returns it.
func (handler FailureHandler) CheckWrite(err error) error {
	if err != nil && handler != nil {
		handler(err)
	}
	return err
}

// exitMutex lets only the first failure be logged.
var exitMutex sync.Mutex

// ExitProcess ends the node after a failure from which a store can recover only by a restart. It closes
// nothing, because that would write to the store again.
func ExitProcess(logger *slog.Logger, err error) {
	exitMutex.Lock()
	logger.Error("the node exits because a store has failed", "error", err)
	os.Exit(1)
}

// WrapFileSystem returns files with CheckWrite applied to the calls that store data.
func (handler FailureHandler) WrapFileSystem(files vfs.FS) vfs.FS {
	return &checkedFileSystem{files, handler} // Pebble compares file systems.
}

type checkedFileSystem struct {
	vfs.FS
	handler FailureHandler
}

func (files *checkedFileSystem) Unwrap() vfs.FS { return files.FS }

func (files *checkedFileSystem) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, files.handler.CheckWrite(err)
	}
	return checkedFile{file, files}, nil
}

func (files *checkedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return files.wrapFile(files.FS.Create(name, category))
}

func (files *checkedFileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return files.wrapFile(files.FS.OpenReadWrite(name, category, options...))
}

func (files *checkedFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return files.wrapFile(files.FS.ReuseForWrite(oldName, newName, category))
}

func (files *checkedFileSystem) OpenDir(name string) (vfs.File, error) {
	directory, err := files.FS.OpenDir(name)
	if err != nil {
		return nil, err // It is not a write.
	}
	return checkedFile{directory, files}, nil
}

func (files *checkedFileSystem) Rename(oldName, newName string) error {
	return files.handler.CheckWrite(files.FS.Rename(oldName, newName))
}

type checkedFile struct {
	vfs.File
	files *checkedFileSystem
}

func (file checkedFile) Write(data []byte) (int, error) {
	length, err := file.File.Write(data)
	return length, file.files.handler.CheckWrite(err)
}

func (file checkedFile) WriteAt(data []byte, offset int64) (int, error) {
	length, err := file.File.WriteAt(data, offset)
	return length, file.files.handler.CheckWrite(err)
}

func (file checkedFile) Sync() error { return file.finishSync(file.File.Sync()) }

func (file checkedFile) SyncData() error { return file.finishSync(file.File.SyncData()) }

func (file checkedFile) finishSync(err error) error {
	if file.files.FS == vfs.Default { // Only the innermost wrapper delays.
		time.Sleep(simhook.SyncDelay.GetValue())
	}
	return file.files.handler.CheckWrite(err)
}

func (file checkedFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = file.File.SyncTo(length)
	return isFullSync, file.files.handler.CheckWrite(err)
}
