package state

import (
	"fmt"
	"strings"
	"testing"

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
