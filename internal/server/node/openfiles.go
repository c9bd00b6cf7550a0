package node

import (
	"context"
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// openFilesTimeout covers an election and the wait for a silent mount.
const openFilesTimeout = 15 * time.Second

// listOpenFiles answers FsckRead.lists_open_files.
func (node *Node) listOpenFiles(ctx context.Context, shard uint32) (*pb.AdminResponse, error) {
	if !node.watcher.IsFormatActive(format.Version5) { // An older leader would take the request for another one.
		return &pb.AdminResponse{Page: new(pb.FsckPage)}, nil
	}
	query := &pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_FindReferences{FindReferences: &pb.FindReferences{ListsOpenFiles: true}}}
	reply, err := node.auditor.callShard(ctx, shard, query, openFilesTimeout)
	if err != nil {
		return nil, err
	}
	if reply.Code != pb.Code_CODE_OK {
		return nil, fmt.Errorf("list the open files: %v: %s", reply.Code, describeFailure(reply))
	}
	return &pb.AdminResponse{Page: &pb.FsckPage{OpenFiles: reply.Fragments}}, nil
}
