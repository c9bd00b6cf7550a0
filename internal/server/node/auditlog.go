package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/audit"
)

const auditDirectoryName = "audit"

// openAuditLog precedes all that adds records, so the log is closed after that.
func (node *Node) openAuditLog(config *Config) {
	hasSpace := func() bool { return node.extents.HasSpaceForSnapshot() } // The deletions on a full disk are still recorded.
	node.auditLog = audit.NewLog(filepath.Join(config.MetadataDirectory, auditDirectoryName), config.Name, cmp.Or(config.AuditLogBytes, audit.DefaultMaxBytes), hasSpace, node.logger)
	ctx, stop := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { node.auditLog.Run(ctx) })
	node.addCloser(func() {
		stop()
		writer.Wait()
	})
}

func limitText(text []byte) []byte { return text[:min(len(text), fragment.MaxAuditedTextBytes)] }

// stampChange adds the sender to a change that its owner will record. A client can omit the paths, but not the record.
func (router *router) stampChange(conn *transport.Conn, message *pb.Message) {
	var stamp **pb.AuditStamp
	if mutation := message.GetMutation(); fragment.IsAudited(mutation) {
		stamp = &mutation.Audit
	} else if batch := message.GetTreeRequest().GetChangeBatch(); batch != nil {
		stamp = &batch.Audit
	} else {
		return
	}
	*stamp = &pb.AuditStamp{
		Path: limitText((*stamp).GetPath()), NewPath: limitText((*stamp).GetNewPath()),
		Client: conn.GetPeerIdentity().Name, Site: router.node.site, Address: conn.GetPeerHost(), Host: router.clients.getInfo(conn).GetHost(),
	}
}

func (node *Node) newChangeRecord(stamp *pb.AuditStamp, caller *pb.Credentials) *audit.Record {
	record := &audit.Record{Client: strings.Clone(stamp.GetClient()), Site: node.getSiteName(stamp.GetSite()), Address: strings.Clone(stamp.GetAddress()), Host: string(stamp.GetHost())}
	if record.SetPaths(stamp.GetPath(), stamp.GetNewPath()); caller != nil {
		record.User = new(caller.Uid)
	}
	return record
}

func describePermissions(record *audit.Record, change *pb.SetAttributes) {
	if record.Action = audit.ActionPermissions; change.Mode != nil {
		record.Mode = fmt.Sprintf("%04o", *change.Mode&0o7777)
	}
	if change.Uid != nil {
		record.Owner = new(*change.Uid)
	}
	if change.Gid != nil {
		record.Group = new(*change.Gid)
	}
}

// recordMutation is shard.Config.RecordMutation.
func (node *Node) recordMutation(mutation *pb.Mutation) {
	record := node.newChangeRecord(mutation.Audit, mutation.Credentials)
	record.ID = fmt.Sprintf("%016x-%d", mutation.Mount, mutation.Sequence)
	switch update, rename := mutation.GetUpdate(), mutation.GetRename(); {
	case mutation.GetRemove() != nil:
		record.Action, record.Inode = audit.ActionRemove, mutation.GetRemove().Entry.GetChild()
	case rename.GetExchange():
		record.Action, record.Inode = audit.ActionExchange, rename.Source.GetChild()
	case rename != nil:
		record.Action, record.Inode, record.HasReplaced = audit.ActionRename, rename.Source.GetChild(), rename.Target.GetChild() != 0
	case update.GetSetXattr() != nil:
		record.Action, record.Inode, record.ACL = audit.ActionPermissions, update.Fragment, string(update.GetSetXattr().Name)
	default:
		record.Inode = update.Fragment
		describePermissions(record, update.GetSetAttributes())
	}
	node.auditLog.AddRecord(record)
}

// recordBatch is shard.Config.RecordBatch.
func (node *Node) recordBatch(request *pb.Message, appliedIndices []uint32) {
	batch := request.GetTreeRequest().GetChangeBatch()
	for _, index := range appliedIndices {
		change, record := batch.Changes[index], node.newChangeRecord(batch.Audit, request.GetTreeRequest().Credentials)
		if int(index) < len(batch.Paths) {
			record.SetPaths(limitText(batch.Paths[index]), nil)
		}
		if record.Action, record.Inode = audit.ActionRemove, change.Fragment; change.GetSetAttributes() != nil {
			describePermissions(record, change.GetSetAttributes())
		}
		node.auditLog.AddRecord(record)
	}
}

// recordAdminRequest records request, which has come on conn from no node, if it changes the cluster or reports a command. failure may be nil.
func (node *Node) recordAdminRequest(conn *transport.Conn, request *pb.AdminRequest, failure error) {
	caller := conn.GetPeerIdentity()
	record := &audit.Record{Action: audit.ActionCommand, Client: caller.Name, Address: conn.GetPeerHost(), Site: node.getSiteName(request.Site)}
	var parameters proto.Message
	switch kind := request.Kind.(type) {
	case *pb.AdminRequest_ChangeMembership:
		if record.Command, parameters = "change_membership", kind.ChangeMembership; len(kind.ChangeMembership.GetEvictions()) > 0 {
			record.Command = "evict"
		}
	case *pb.AdminRequest_RecoverShard:
		record.Command, parameters = "recover_shard", kind.RecoverShard
	case *pb.AdminRequest_ReplaceReplica:
		record.Command, parameters = "replace_replica", kind.ReplaceReplica
	case *pb.AdminRequest_AcceptDisks:
		record.Command = "accept_disks"
	case *pb.AdminRequest_RecordCommand:
		command := kind.RecordCommand
		record.Command, record.User, record.Process = string(limitText([]byte(command.GetMethod()))), new(command.GetUser()), command.GetProcess()
		record.Site, record.Host, record.Error = node.getSiteName(node.site), string(limitText(command.GetHost())), string(limitText(command.GetError()))
		record.SetPaths(limitText(command.GetPath()), nil)
		if text := limitText(command.GetParameters()); json.Valid(text) {
			record.Parameters = slices.Clone(text)
		}
	default:
		return
	}
	if parameters != nil {
		if text, err := (protojson.MarshalOptions{UseProtoNames: true}).Marshal(parameters); err == nil && len(text) <= fragment.MaxAuditedTextBytes {
			record.Parameters = text
		}
	}
	if failure != nil {
		record.Error = failure.Error()
	}
	node.auditLog.AddRecord(record)
}
