package shard

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A leader knows the format of its rows and of all messages that it has received, and passes that on with each message and command.
// Package format states the invariant.

// IsFormatActive reports whether the leader may send and propose version. The answer never changes to false, also at a later leader
// of the shard once a command has been committed.
func (term *termContext) IsFormatActive(version format.Version) bool {
	return term.config.Formats.GetActive() >= version
}

// recordActiveFormat stops a program that lacks version. A snapshot can have given it rows that it would misread.
func (term *termContext) recordActiveFormat(version format.Version) {
	if err := term.config.Formats.RecordActive(version); err != nil {
		panic(fmt.Errorf("lead shard %d: %w", term.config.Shard, err))
	}
}

// acceptFormat reports whether the program can read message. The sender repeats a dropped one, to a later leader if need be.
func (term *termContext) acceptFormat(message *pb.Message) bool {
	return term.config.Formats.RecordActive(format.Decode(message.Format)) == nil
}

// sendWithFormat is the only caller of Environment.Send.
func (term *termContext) sendWithFormat(message *pb.Message) {
	message.Format = term.config.Formats.GetActive().Encode()
	term.env.Send(message)
}

// encodeCommand returns the log entry of command.
func (term *termContext) encodeCommand(command *pb.Command) []byte {
	active, latest := term.config.Formats.GetActive(), term.config.Formats.GetLatest()
	if command.Format = active.Encode(); latest > active {
		command.WriterLatestFormat = latest.Encode()
	}
	return state.Encode(command)
}
