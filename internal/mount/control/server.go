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

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxRequestBytes has room for about 150,000 paths.
	maxRequestBytes    = 32 << 20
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

	namespace Namespace
	logger    *slog.Logger
	handlers  map[string]func(context.Context, *Call, json.RawMessage) (any, error)
}

// Call is one control call in progress.
type Call struct {
	// Caller is the user and the groups of the command.
	Caller *pb.Credentials

	namespace  Namespace
	root, path string
	// resolvedID and resolvedPath are set by ResolvePath. The path starts at the root of the file system.
	resolvedID   uint64
	resolvedPath string
	progress     atomic.Pointer[volume.Progress]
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
		namespace: namespace,
		logger:    logger,
		handlers:  map[string]func(context.Context, *Call, json.RawMessage) (any, error){},
	}
}

// Register adds method to server, which must not be serving yet. The context of handler ends when
// the command exits or the server stops.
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
	slots := semaphore.NewWeighted(maxConnectionCount)
	for slots.Acquire(ctx, 1) == nil {
		connection, err := listener.AcceptUnix()
		if err != nil {
			slots.Release(1)
			if ctx.Err() == nil {
				server.logger.Warn("cannot accept a control connection", "error", err)
				time.Sleep(acceptRetryInterval)
			}
			continue
		}
		handlers.Go(func() {
			defer slots.Release(1)
			server.serveConnection(ctx, connection, allowOther)
		})
	}
}

func (server *Server) serveConnection(ctx context.Context, connection *net.UnixConn, allowOther bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	send := func(message response) {
		if errors.Join(connection.SetWriteDeadline(time.Now().Add(socketTimeout)), json.NewEncoder(connection).Encode(message)) != nil {
			cancel()
		}
	}
	call, message, err := server.receiveRequest(connection, allowOther)
	if err != nil {
		send(response{Error: err.Error()})
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, connection) // It returns when the command exits.
		cancel()
	}()
	final := make(chan response, 1)
	go func() { final <- buildResponse(server.handlers[message.Method](ctx, call, message.Parameters)) }()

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

func (server *Server) receiveRequest(connection *net.UnixConn, allowOther bool) (*Call, request, error) {
	var message request
	caller, err := getPeerCredentials(connection)
	if err != nil {
		return nil, message, err
	}
	if err := errors.Join(
		connection.SetReadDeadline(time.Now().Add(socketTimeout)),
		json.NewDecoder(io.LimitReader(connection, maxRequestBytes)).Decode(&message),
		connection.SetReadDeadline(time.Time{}),
	); err != nil {
		return nil, message, fmt.Errorf("read the control request: %w", err)
	}
	call := &Call{Caller: caller, namespace: server.namespace, root: string(message.Root), path: string(message.Path)}
	switch {
	case !allowOther && !call.IsPrivileged():
		err = fmt.Errorf("the mount belongs to user %d and has no allow_other option: %w", os.Geteuid(), syscall.EACCES)
	case message.Version != protocolVersion:
		err = fmt.Errorf("the command has control protocol version %d, the mount process has %d: mount again with the same version of roamfs as the command", message.Version, protocolVersion)
	case server.handlers[message.Method] == nil:
		err = fmt.Errorf("the mount process has no method %q: mount again with this version of roamfs", message.Method)
	}
	if server.HasRootSquash {
		call.Caller = permission.SquashRoot(caller)
	}
	return call, message, err
}

func buildResponse(result any, err error) response {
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
