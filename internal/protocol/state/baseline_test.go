package state

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestCommandOfFormat3RecordsNoExposure(t *testing.T) {
	for name, test := range map[string]struct {
		wasBelowBaseline        bool
		command                 *pb.Command
		retentionNs, expectedNs int64
	}{
		"format 3":                   {true, &pb.Command{}, 0, 0},
		"format 4":                   {false, &pb.Command{}, 0, 7},
		"format 4 after format 3":    {true, &pb.Command{}, 1, 7},
		"newer program":              {true, &pb.Command{WriterLatestFormat: format.Version5.Encode()}, 0, 7},
		"newer program, once active": {true, &pb.Command{Format: format.Version5.Encode()}, 0, 7},
	} {
		shard := newReplica(1)
		shard.editInode(fragment.RootID, func(root *pb.Inode) { root.Mode &^= 0o077 })
		chmod := &pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(uint32(0o755))}}}
		origin := &pb.Origin{Mount: 1, Site: 1, Sequence: 1, TrashRetentionNs: test.retentionNs}
		test.command.Kind = &pb.Command_Execute{Execute: &pb.Execute{Origin: origin, TimeNs: 7, Operations: []*pb.Operation{chmod}}}
		program := Program{Latest: format.Latest, WasBelowBaseline: test.wasBelowBaseline}
		expectCode(t, program.Apply(1, 0, shard.rows, shard.index+1, Encode(test.command)).(*Result), pb.Code_CODE_OK)
		if actual := shard.GetHeader(fragment.RootID).ExposureTimeNs; actual != test.expectedNs {
			t.Errorf("%s: ExposureTimeNs is %d, expected %d", name, actual, test.expectedNs)
		}
	}
}
