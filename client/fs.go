package client

import (
	"context"
	"io/fs"
)

// FS returns a read-only view of the file system. It implements fs.StatFS, fs.ReadDirFS,
// fs.ReadFileFS and fs.ReadLinkFS. Its calls use ctx. Use fs.Sub for a subtree.
func (client *Client) FS(ctx context.Context) fs.FS { return fileSystem{ctx, client} }

type fileSystem struct {
	ctx    context.Context
	client *Client
}

func callWithValidPath[Result any](view fileSystem, operation, name string, call func(context.Context, string) (Result, error)) (result Result, err error) {
	if !fs.ValidPath(name) {
		return result, newPathError(operation, name, fs.ErrInvalid)
	}
	return call(view.ctx, name)
}

func (view fileSystem) Open(name string) (fs.File, error) {
	file, err := callWithValidPath(view, "open", name, view.client.Open)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (view fileSystem) Stat(name string) (fs.FileInfo, error) {
	return callWithValidPath(view, "stat", name, view.client.Stat)
}

func (view fileSystem) Lstat(name string) (fs.FileInfo, error) {
	return callWithValidPath(view, "lstat", name, view.client.Lstat)
}

func (view fileSystem) ReadDir(name string) ([]fs.DirEntry, error) {
	return callWithValidPath(view, "readdir", name, view.client.ReadDir)
}

func (view fileSystem) ReadFile(name string) ([]byte, error) {
	return callWithValidPath(view, "read", name, view.client.ReadFile)
}

func (view fileSystem) ReadLink(name string) (string, error) {
	return callWithValidPath(view, "readlink", name, view.client.Readlink)
}
