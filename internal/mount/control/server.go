package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxRequestBytes has room for about 150,000 paths.
	maxRequestBytes = 32 << 20
	// maxConnectionCount is that of one user.
	maxConnectionCount = 256
	// socketTimeout limits the time to receive a request and to send one response.
	socketTimeout       = 10 * time.Second
	progressInterval    = 200 * time.Millisecond
	acceptRetryInterval = 100 * time.Millisecond
)

// Server answers the control calls of one mount.
type Server struct {
	// HasRootSquash, if set before Serve, applies root squash to each Call.Caller.
	HasRootSquash bool
	// Subdirectory must be set before Serve if the mount may not show the root.
	Subdirectory Subdirectory
	// RootPath must be set before Serve if /proc/PID/mountinfo has another path than "/" for that directory.
	RootPath string
	// FindKernelInode, which may be replaced before Serve, returns the fragment that the kernel has at a path from the mount's root, or 0.
	FindKernelInode func(path string) uint64
	// Handovers, if set before Serve, has further connections.
	Handovers Handovers
	// GetRequiredFormat, which may be replaced before Serve, returns the format that a command must know. An older "fsck" would misread stored state.
	GetRequiredFormat func() format.Version

	// socketName is the address of the listener.
	socketName string
	namespace  Namespace
	logger     *slog.Logger
	handlers   map[string]func(context.Context, *Call, json.RawMessage) (any, error)
	// mutex guards connectionCounts, which is indexed by user.
	mutex            sync.Mutex
	connectionCounts map[uint32]int
	calls            callTable
	// recordCommand is nil without AuditCommands.
	recordCommand func(*pb.CommandRecord)
}

// Call is one control call in progress.
type Call struct {
	// Caller is the user and the groups of the command.
	Caller *pb.Credentials

	namespace Namespace
	mount     mountView
	// path is relative to start.
	start pathStart
	path  string
	// resolvedID and resolvedPath are set by ResolvePath. The path starts at the root of the file system.
	resolvedID   uint64
	resolvedPath string
	// unresolvedName completes the path in the audit log. partialFailure is recorded there if the handler returns no error.
	unresolvedName string
	partialFailure error
	// With acceptsMissingNames, a path resolves to its last existing directory, and missingNames gets the rest of it.
	acceptsMissingNames bool
	missingNames        []string
	progress            atomic.Pointer[volume.Progress]
}

// ReportProgress does not block. The command receives the latest value a few times a second.
func (call *Call) ReportProgress(progress volume.Progress) { call.progress.Store(&progress) }

// IsPrivileged reports whether the caller is root or the user of the mount process.
func (call *Call) IsPrivileged() bool {
	return call.Caller.Uid == 0 || int(call.Caller.Uid) == os.Geteuid()
}

// NewServer returns a Server with no methods.
func NewServer(namespace Namespace, logger *slog.Logger) *Server {
	return &Server{
		FindKernelInode:   func(string) uint64 { return 0 },
		GetRequiredFormat: func() format.Version { return format.Baseline },

		namespace: namespace,
		logger:    logger,
		handlers:  map[string]func(context.Context, *Call, json.RawMessage) (any, error){},

		connectionCounts: map[uint32]int{},
	}
}

// Register adds method to server, which must not be serving yet. The context of handler ends when
// the command is interrupted or exits, or the server stops.
func Register[Parameters, Result any](server *Server, method Method[Parameters, Result], handler func(context.Context, *Call, Parameters) (Result, error)) {
	server.handlers[string(method)] = func(ctx context.Context, call *Call, encoded json.RawMessage) (any, error) {
		var parameters Parameters
		if err := json.Unmarshal(encoded, &parameters); err != nil {
			return nil, fmt.Errorf("parameters of method %q: %w", method, err)
		}
		result, err := handler(ctx, call, parameters)
		return result, call.nameResolvedPath(err)
	}
}

// Listen creates the control socket of the mount with a device number.
func Listen(major, minor int) (*net.UnixListener, error) {
	return net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: getSocketPrefix(major, minor) + rand.Text()})
}

// Serve answers calls until ctx ends, then closes listener and waits for the handlers. Unless
// allowOther is set, it refuses callers that are not privileged, as the kernel does.
func (server *Server) Serve(ctx context.Context, listener *net.UnixListener, allowOther bool) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var handlers sync.WaitGroup
	defer handlers.Wait()
	server.socketName = listener.Addr().String()
	handlers.Go(func() {
		for {
			select {
			case connection := <-server.Handovers:
				handlers.Go(func() { server.serveConnection(ctx, connection, allowOther) })
			case <-ctx.Done():
				return
			}
		}
	})
	for ctx.Err() == nil {
		connection, err := listener.AcceptUnix()
		if err != nil {
			if ctx.Err() == nil {
				server.logger.Warn("cannot accept a control connection", "error", err)
				time.Sleep(acceptRetryInterval)
			}
			continue
		}
		handlers.Go(func() { server.serveConnection(ctx, connection, allowOther) })
	}
}

// countConnection adds delta to the connections of uid, and returns their number.
func (server *Server) countConnection(uid uint32, delta int) int {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	count := server.connectionCounts[uid] + delta
	if server.connectionCounts[uid] = count; count == 0 {
		delete(server.connectionCounts, uid)
	}
	return count
}

func (server *Server) serveConnection(ctx context.Context, connection *net.UnixConn, allowOther bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer connection.Close()
	context.AfterFunc(ctx, func() {
		if server.calls.getSuspended() { // The command must still get errnoRepeat.
			_ = connection.CloseRead()
		} else {
			_ = connection.Close()
		}
	})
	send := func(message response) {
		if errors.Join(connection.SetWriteDeadline(time.Now().Add(socketTimeout)), json.NewEncoder(connection).Encode(message)) != nil {
			cancel()
		}
	}
	caller, process, err := getPeerCredentials(connection)
	if err != nil {
		send(response{Error: err.Error()})
		return
	}
	defer server.countConnection(caller.Uid, -1)
	if server.countConnection(caller.Uid, 1) > maxConnectionCount {
		send(response{Error: fmt.Sprintf("user %d already runs %d commands on this mount", caller.Uid, maxConnectionCount), Errno: syscall.EAGAIN})
		return
	}
	call, user := &Call{Caller: caller, namespace: server.namespace}, caller.Uid
	message, err := server.receiveRequest(connection, call, process, allowOther)
	if !server.calls.beginCall(message.Method) {
		send(response{Error: "another process is taking the mount over", Errno: errnoRepeat})
		return
	}
	defer server.calls.finishCall(message.Method)
	if err != nil {
		send(response{Error: err.Error()})
		return
	}
	handlerCtx, interruptHandler := context.WithCancel(ctx)
	defer interruptHandler()
	go func() {
		_, _ = io.Copy(io.Discard, connection) // It returns when the command exits, or shuts its direction down to wait for the handler.
		interruptHandler()
	}()
	releaseGuard := func() {}
	if message.AcceptsGuard && message.waitsAfterInterruption() {
		releaseGuard = startExitGuard(handlerCtx, process, interruptHandler, send)
	}
	final := make(chan response, 1)
	go func() {
		result, err := server.handlers[message.Method](handlerCtx, call, message.Parameters)
		releaseGuard()
		server.recordCall(call, user, process, message, err)
		final <- buildResponse(result, err)
	}()

	sendProgress := func() {
		if progress := call.progress.Swap(nil); progress != nil {
			send(response{Progress: progress})
		}
	}
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			sendProgress()
		case message := <-final:
			sendProgress()
			send(message)
			return
		}
	}
}

// receiveRequest completes call, which process makes.
func (server *Server) receiveRequest(connection *net.UnixConn, call *Call, process procfs.Thread, allowOther bool) (message request, err error) {
	if err := connection.SetReadDeadline(time.Now().Add(socketTimeout)); err != nil {
		return message, err
	}
	files, reader, err := receiveDescriptors(connection)
	for _, file := range files {
		defer file.Close()
	}
	if err == nil {
		err = errors.Join(json.NewDecoder(io.LimitReader(reader, maxRequestBytes)).Decode(&message), connection.SetReadDeadline(time.Time{}))
	}
	if err != nil {
		return message, fmt.Errorf("read the control request: %w", err)
	}
	switch {
	case !allowOther && !call.IsPrivileged():
		err = fmt.Errorf("the mount belongs to user %d and has no allow_other option: %w", os.Geteuid(), syscall.EACCES)
	case message.Version < server.GetRequiredFormat():
		err = format.UnknownError{Version: server.GetRequiredFormat(), Latest: message.Version}
	case server.handlers[message.Method] == nil:
		err = fmt.Errorf("the mount process has no method %q: mount again with this version of roamfs", message.Method)
	case len(files) == 0:
		err = fmt.Errorf("the command has sent no descriptor of the mount point: %w", syscall.EACCES)
	default:
		call.mount, err = readMountView(files[0], process, server.socketName, server.RootPath)
		call.mount.identifyMountPoints(server.FindKernelInode)
		call.mount.prependSubdirectory(server.Subdirectory)
	}
	if err == nil {
		call.start.path, call.path, err = splitAtStart(message.Path, message.StartLength)
	}
	if err == nil && call.start.path != "" {
		call.start.id, err = call.mount.readStartID(files)
	}
	switch caller := call.Caller; {
	case server.HasRootSquash:
		call.Caller = permission.SquashRoot(caller)
	case caller.Uid == 0: // Root may have dropped capabilities. Another user could gain some by an execve after the connect.
		current := process.ReadCredentials(caller.Uid, caller.Gid)
		caller.Capabilities, caller.UserNamespace = current.Capabilities, current.UserNamespace
	}
	return message, err
}

func buildResponse(result any, err error) response {
	if left, isExit := errors.AsType[exitError](err); isExit {
		return response{Redirect: []byte(left.redirectError), Exit: &left.exit}
	}
	if redirect, isRedirect := errors.AsType[redirectError](err); isRedirect {
		return response{Redirect: []byte(redirect)}
	}
	var encoded []byte
	if err == nil {
		encoded, err = json.Marshal(result)
	}
	if err != nil {
		errno, _ := errors.AsType[syscall.Errno](err)
		return response{Error: err.Error(), Errno: errno}
	}
	return response{Result: encoded}
}
