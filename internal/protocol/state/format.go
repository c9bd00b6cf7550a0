package state

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
)

// GetFormat returns the newest format that a command of this shard has carried. No row has a later one.
func (view View) GetFormat() format.Version {
	return format.Decode(uint32(view.getCounter(counterFormat, 0)))
}

// IsFormatActive reports whether a command may write version. The answer depends on the log alone, so all replicas agree.
func (view View) IsFormatActive(version format.Version) bool { return view.GetFormat() >= version }

// Program describes the node that applies a log.
type Program struct {
	// Latest is the newest format that the program knows.
	Latest format.Version
	// WasBelowBaseline states that a program after format.Baseline has opened the node's data in a format before it.
	WasBelowBaseline bool
}

// mayPrecedeBaseline reports whether command may be from a format before format.Baseline, whose rows it must then produce.
// Such a command is encoded like one of that format, and only later programs add their own. The node's history tells the two apart.
func (program Program) mayPrecedeBaseline(command *pb.Command) bool {
	return program.WasBelowBaseline && command.Format == 0 && command.WriterLatestFormat == 0
}

// precedesBaseline reports whether the change is from a format before format.Baseline, which had no trash.
func (edit *change) precedesBaseline() bool {
	return edit.state.mayPrecedeBaseline && edit.origin.GetTrashRetentionNs() == 0
}

// adoptFormat stores the format of command. It fails if a program that knows the formats up to latest might apply
// command in another way than its writer does.
func (state *machine) adoptFormat(command *pb.Command, encoded []byte, latest format.Version) error {
	version := format.Decode(command.Format)
	if err := format.Check(version, latest); err != nil {
		return err
	}
	// A newer program must log no new field before its format is active. If it does, ignoring the field would make this replica diverge.
	if writerLatest := format.Decode(command.WriterLatestFormat); writerLatest > latest {
		summary, err := schema.Scan(command, encoded)
		if err != nil {
			return err
		}
		if summary.UnknownNumber != 0 {
			return fmt.Errorf("field %d of %s is unknown: %w", summary.UnknownNumber, summary.UnknownIn, format.Check(writerLatest, latest))
		}
	}
	if version > format.Baseline && version > state.GetFormat() {
		state.setCounter(counterFormat, 0, uint64(version))
	}
	return nil
}
