package state

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestUnknownCommandOrOperationStopsTheReplica(t *testing.T) {
	// An operation of a later version decodes with no Kind.
	operations := []*pb.Operation{{Fragment: fragment.RootID}}
	for name, command := range map[string]*pb.Command{
		"command": {},
		"execute": {Kind: &pb.Command_Execute{Execute: &pb.Execute{Operations: operations}}},
		"prepare": {Kind: &pb.Command_Prepare{Prepare: &pb.Prepare{Transaction: &pb.TransactionID{Site: 2}, Operations: operations}}},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, "unknown kind") {
					t.Errorf("panic value is %q, expected one that names an unknown kind", message)
				}
			}()
			newReplica(1).applyCommand(command)
		})
	}
}

func TestReplicaStopsInsteadOfIgnoringAFieldOfANewerProgram(t *testing.T) {
	const newerFormat = uint32(format.Latest + 1)
	extended := &pb.CreateRoot{}
	extended.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
	for expected, command := range map[string]*pb.Command{
		"<nil>": {WriterLatestFormat: newerFormat, Kind: &pb.Command_CreateRoot{CreateRoot: &pb.CreateRoot{}}},
		"field 1000 of roamfs.CreateRoot is unknown": {WriterLatestFormat: newerFormat, Kind: &pb.Command_CreateRoot{CreateRoot: extended}},
		"install a newer version":                    {Format: newerFormat, Kind: &pb.Command_CreateRoot{CreateRoot: &pb.CreateRoot{}}},
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, expected) {
					t.Errorf("panic value is %q, expected %q", message, expected)
				}
			}()
			newReplica(1).applyCommand(command)
		})
	}
}
