package sealedtree

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// busyShard has a top directory with a quiet file and a busy one. Each check finds the pause ended, and one of them or the directory changed.
type busyShard struct {
	Cluster
	changedID   uint64
	logPosition uint64
}

var topID, quietFileID, busyFileID = fragment.NewID(1, 0, 10, true), fragment.NewID(1, 0, 11, false), fragment.NewID(1, 0, 12, false)

func (*busyShard) Sleep(time.Duration) error     { return nil }
func (*busyShard) ReportProgress(uint64, uint64) {}

func (*busyShard) RunAll(count, _ int, function func(index int) error) (err error) {
	for index := range count {
		err = errors.Join(err, function(index))
	}
	return err
}

func (shard *busyShard) Call(message *pb.Message) (*pb.Reply, error) {
	targets := message.GetTreeRequest().GetCapture().Targets
	if len(targets) == 0 {
		targets, shard.logPosition = []*pb.CaptureTarget{{Fragment: shard.changedID}}, shard.logPosition+1
	}
	if shard.logPosition > 1000 {
		return nil, fmt.Errorf("the capture has not ended after %d checks", shard.logPosition)
	}
	reply := &pb.Reply{Tree: &pb.TreeReply{Capture: &pb.CaptureReply{Site: 1, LogPosition: shard.logPosition}}}
	for _, target := range targets {
		grant := &pb.Grant{Inode: &pb.Inode{Id: target.Fragment}}
		if target.Fragment == topID {
			grant.Entries = []*pb.Entry{{Name: []byte("busy"), Child: busyFileID}, {Name: []byte("quiet"), Child: quietFileID}}
		}
		reply.Grants = append(reply.Grants, grant)
	}
	return reply, nil
}

func TestCaptureOfABusyTreeEnds(t *testing.T) {
	manual := SealOptions{Source: topID}
	scheduled := SealOptions{Source: topID, scheduled: new(pb.ScheduledSnapshot), omissions: new(omissionPolicy)}
	captureBusyTree := func(options SealOptions, changedID uint64) (map[uint64]*capturedFragment, error) {
		shard := &busyShard{changedID: changedID}
		return captureTree(shard, options, 1, newPacker(shard, 1, new(baseSnapshot)))
	}
	if fragments, err := captureBusyTree(scheduled, busyFileID); err != nil || fragments[quietFileID].node == nil || fragments[busyFileID].errno != syscall.EBUSY {
		t.Errorf("the scheduled capture has %v and the error %v, expected only the busy file to be left out", fragments, err)
	}
	if _, err := captureBusyTree(scheduled, topID); !errors.Is(err, errKeepsChanging) {
		t.Errorf("the scheduled capture of a busy top directory gave %v, expected %v", err, errKeepsChanging)
	}
	if _, err := captureBusyTree(manual, busyFileID); !errors.Is(err, errKeepsChanging) {
		t.Errorf("the manual capture gave %v, expected %v", err, errKeepsChanging)
	}
}
