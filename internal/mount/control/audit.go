package control

import (
	"cmp"
	"context"
	"errors"
	"path"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// recordTimeout is how long a command waits for a node to take its record.
const recordTimeout = 5 * time.Second

// queryMethods change nothing. Each other method is recorded, so that a new one cannot be forgotten. The nodes record callAdmin themselves.
var queryMethods = map[string]bool{
	string(getClusterFile): true, string(callAdmin): true, string(GetCacheCounts): true, string(Locate): true, string(LocateTree): true, string(Survey): true,
	string(Count): true, string(ListSources): true, string(canonicalize): true, string(checkPaths): true, string(Prefetch): true, string(prefetchPaths): true,
	string(FindTreePath): true, string(ListLocks): true, string(ListTrash): true, string(GetUsage): true,
}

// AuditCommands makes server send each call that may change something to the audit log of a node. It must precede Serve.
func AuditCommands(server *Server, connection *session.Connection) {
	server.recordCommand = func(command *pb.CommandRecord) {
		ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
		defer cancel()
		command.Host = connection.GetHost()
		request := &pb.AdminRequest{Site: connection.GetIdentity().Site, Kind: &pb.AdminRequest_RecordCommand{RecordCommand: command}}
		if _, err := connection.GetAdminClient().Call(ctx, request); err != nil {
			server.logger.Warn("no node has recorded a command", "method", command.Method, "path", string(command.Path), "uid", command.User, "error", err)
		}
	}
}

// recordCall follows the handler, whose error is failure. A failed command does not wait, because its cause may delay the record too.
func (server *Server) recordCall(call *Call, user uint32, process procfs.Thread, message request, failure error) {
	if _, isRedirect := errors.AsType[redirectError](failure); isRedirect || server.recordCommand == nil || queryMethods[message.Method] {
		return
	}
	recordedPath := cmp.Or(call.resolvedPath, path.Join("/", call.mount.root, call.start.path, call.path))
	if call.unresolvedName != "" {
		recordedPath = path.Join(recordedPath, call.unresolvedName)
	}
	command := &pb.CommandRecord{Method: message.Method, Path: []byte(recordedPath), Parameters: message.Parameters, User: user, Process: uint32(process)}
	if failure = cmp.Or(failure, call.partialFailure); failure != nil {
		command.Error = []byte(failure.Error())
		go server.recordCommand(command)
	} else {
		server.recordCommand(command)
	}
}
