package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// Invoke calls method in the process that serves the mount containing path. report may be nil.
func (method Method[Parameters, Result]) Invoke(ctx context.Context, path string, parameters Parameters, report func(volume.Progress)) (Result, error) {
	var result Result
	encoded, err := json.Marshal(parameters)
	if err == nil {
		encoded, err = followRedirects(ctx, path, request{Version: format.Latest, Method: string(method), Parameters: encoded, AcceptsGuard: true}, report)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err != nil {
		return result, fmt.Errorf("%q: %w", path, err)
	}
	return result, nil
}

// remoteError is an error of the mount process. errors.Is sees its errno, which may be 0.
type remoteError struct {
	message string
	errno   syscall.Errno
}

func (err remoteError) Error() string { return err.message }
func (err remoteError) Unwrap() error { return err.errno }

func followRedirects(ctx context.Context, path string, message request, report func(volume.Progress)) (json.RawMessage, error) {
	finder := newMountFinder()
	defer finder.closeFiles()
	start, rest, err := finder.findMount(path)
	if err != nil {
		return nil, err
	}
	for range fragment.MaxSymlinkCount {
		message.Path, message.StartLength = start.joinPath(rest), len(start.relativePath)
		final, err := exchangeAcrossTakeover(ctx, start, message, report)
		switch {
		case ctx.Err() != nil && (!message.waitsAfterInterruption() || final.Redirect != nil):
			return nil, ctx.Err()
		case err != nil:
			return nil, err
		case final.Error != "":
			return nil, remoteError{final.Error, final.Errno}
		case final.Redirect == nil:
			return final.Result, nil
		}
		if start, rest, err = finder.followRedirect(start, final); err != nil {
			return nil, err
		}
	}
	return nil, syscall.ELOOP
}

// getRedirectPath returns the absolute path of a response.Redirect from mount.
func getRedirectPath(mount *mountinfo.Info, redirect []byte) string {
	if rest, isRelative := strings.CutPrefix(string(redirect), ".."); isRelative {
		return filepath.Dir(mount.Mountpoint) + "/" + rest
	}
	return string(redirect)
}

// exchangeMessages sends message and returns the final response.
func exchangeMessages(ctx context.Context, start *openedPath, message request, report func(volume.Progress)) (response, error) {
	mount := start.mount
	connection, err := dialMount(ctx, mount)
	if err != nil {
		return response{}, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() {
		if message.waitsAfterInterruption() {
			_ = errors.Join(connection.CloseWrite(), connection.SetReadDeadline(time.Now().Add(volume.TreeDrainTimeout+socketTimeout)))
		} else {
			_ = connection.Close()
		}
	})()
	if err = sendDescriptors(connection, start); err == nil {
		err = json.NewEncoder(connection).Encode(message)
	}
	if err != nil && !errors.Is(err, syscall.EPIPE) { // A mount that refuses the connection has sent its reason.
		return response{}, err
	}
	for decoder := json.NewDecoder(connection); ; {
		var received response
		if readErr := decoder.Decode(&received); readErr != nil {
			return received, fmt.Errorf("the process of mount %q did not answer: %w", mount.Mountpoint, cmp.Or(err, readErr))
		}
		switch {
		case received.GuardToken != "":
			go holdExitGuard(start, received.GuardToken)
		case received.Progress == nil:
			return received, nil
		case report != nil:
			report(*received.Progress)
		}
	}
}

// dialMount connects to the socket that has the device number of mount and belongs to its user, or else hands one over.
func dialMount(ctx context.Context, mount *mountinfo.Info) (*net.UnixConn, error) {
	sockets, err := os.ReadFile("/proc/net/unix")
	if err != nil {
		return nil, err
	}
	prefix := getSocketPrefix(mount.Major, mount.Minor)
	for name := range strings.FieldsSeq(string(sockets)) {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: name})
		if err != nil {
			continue
		}
		peer, _, err := getPeerCredentials(connection)
		if err == nil && slices.Contains(strings.Split(mount.VFSOptions, ","), fmt.Sprintf("user_id=%d", peer.Uid)) {
			return connection, nil
		}
		_ = connection.Close()
	}
	return handOverSocket(ctx, mount.Mountpoint)
}
