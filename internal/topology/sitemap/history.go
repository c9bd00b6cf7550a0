package sitemap

import (
	"fmt"
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxRunCount bounds a history. A site that has seen none of these runs cannot check it.
	maxRunCount = 1024
	// historyCommandPrefix starts an encoded pb.HistoryCommand. No encoded pb.SiteMap starts with it.
	historyCommandPrefix = 0
)

// historyKey is the row of the site's own pb.SiteHistory.
var historyKey = []byte("history")

// makePositionKey returns the row of the latest pb.SitePosition that site has reported.
func makePositionKey(site uint32) []byte { return fmt.Appendf(nil, "position/%d", site) }

// EncodeHistoryCommand returns the log entry of the map group for command.
func EncodeHistoryCommand(command *pb.HistoryCommand) []byte {
	return append([]byte{historyCommandPrefix}, state.Encode(command)...)
}

// IsHistoryCommand reports whether a log entry of the map group is for ApplyHistoryCommand.
func IsHistoryCommand(encoded []byte) bool { return encoded[0] == historyCommandPrefix }

// ApplyHistoryCommand returns the site's *pb.SiteHistory after an advance or an objection, and the stored
// *pb.SitePosition of the reporting site after a report. That is nil if the site cannot be the one that this one has known.
func ApplyHistoryCommand(store kv.Store, encoded []byte) any {
	command := decodeCommitted(encoded[1:], new(pb.HistoryCommand))
	switch kind := command.Kind.(type) {
	case *pb.HistoryCommand_AdvanceRun:
		return changeHistory(store, func(history *pb.SiteHistory) {
			if history.Tick == 0 {
				history.EarlierSites, history.IsFounded = command.EarlierSites, command.IsFounded
			}
			advanceHistory(history, kind.AdvanceRun)
		})
	case *pb.HistoryCommand_RecordObjections:
		return changeHistory(store, func(history *pb.SiteHistory) {
			history.ObjectingSites = history.ObjectingSites&^command.WithdrawnObjections | kind.RecordObjections
		})
	case *pb.HistoryCommand_RecordReport:
		return recordReport(store, kind.RecordReport)
	}
	panic("a history command of the site map group has an unknown kind: a newer version wrote it")
}

func loadHistory(reader kv.Reader) *pb.SiteHistory {
	value, _ := reader.Get(historyKey)
	return decodeCommitted(value, new(pb.SiteHistory))
}

func changeHistory(store kv.Store, change func(*pb.SiteHistory)) *pb.SiteHistory {
	history := loadHistory(store)
	change(history)
	store.Set(historyKey, state.Encode(history))
	return history
}

func advanceHistory(history *pb.SiteHistory, run uint64) {
	history.Tick++
	if len(history.Runs) == 0 || GetPosition(history).Run != run {
		history.Runs = append(history.Runs[max(0, len(history.Runs)+1-maxRunCount):], &pb.SiteRun{Id: run, FirstTick: history.Tick})
	}
}

// recordReport replaces a position only by a descendant, so an outdated site stays outdated however long it runs.
func recordReport(store kv.Store, report *pb.SiteReport) *pb.SitePosition {
	if recorded := LoadPosition(store, report.Site); recorded != nil {
		if !ContainsPosition(report.History, recorded) {
			return recorded
		}
	} else if own := loadHistory(store); report.History.IsFounded && own.EarlierSites&(1<<report.Site) != 0 {
		// That site may have served in format version 1, which recorded nothing. No history contains this position.
		return &pb.SitePosition{Tick: math.MaxUint64}
	} else if own.Tick == 0 && (report.IsNew || report.History.IsFounded) || report.IsNew && own.EarlierSites&(1<<report.Site) != 0 {
		return nil
	}
	position := GetPosition(report.History)
	position.LogTerm, position.LogIndex = report.LogTerm, report.LogIndex
	if !report.IsQuery {
		store.Set(makePositionKey(report.Site), state.Encode(position))
	}
	return position
}

// LoadPosition returns the latest position that site has reported, or nil.
func LoadPosition(reader kv.Reader, site uint32) *pb.SitePosition {
	if value, found := reader.Get(makePositionKey(site)); found {
		return decodeCommitted(value, new(pb.SitePosition))
	}
	return nil
}

// GetPosition returns the end of history, which must have a run.
func GetPosition(history *pb.SiteHistory) *pb.SitePosition {
	return &pb.SitePosition{Run: history.Runs[len(history.Runs)-1].Id, Tick: history.Tick}
}

// GetLastRuns returns history with at most runCount runs.
func GetLastRuns(history *pb.SiteHistory, runCount int) *pb.SiteHistory {
	return &pb.SiteHistory{Runs: history.Runs[max(0, len(history.Runs)-runCount):], Tick: history.Tick}
}

// ContainsPosition reports whether history, which must have a run, has passed through position. It
// assumes so for a position before its first run.
func ContainsPosition(history *pb.SiteHistory, position *pb.SitePosition) bool {
	for _, run := range slices.Backward(history.Runs) {
		if run.FirstTick <= position.Tick {
			return run.Id == position.Run && position.Tick <= history.Tick
		}
	}
	return true
}
