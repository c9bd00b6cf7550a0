package sitemap

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// replayRuns returns the history of a site that has advanced once in each element of runs.
func replayRuns(runs []uint64) (history *pb.SiteHistory) {
	store := kv.NewMemory()
	for _, run := range runs {
		history = ApplyHistoryCommand(store, EncodeHistoryCommand(&pb.HistoryCommand{Kind: &pb.HistoryCommand_AdvanceRun{AdvanceRun: run}})).(*pb.SiteHistory)
	}
	return history
}

func isReportRecorded(witness kv.Store, history *pb.SiteHistory) bool {
	command := &pb.HistoryCommand{Kind: &pb.HistoryCommand_RecordReport{RecordReport: &pb.SiteReport{Site: 1, History: history}}}
	recorded, expected := ApplyHistoryCommand(witness, EncodeHistoryCommand(command)).(*pb.SitePosition), GetPosition(history)
	return recorded.Run == expected.Run && recorded.Tick == expected.Tick
}

func TestReportIsRecordedExactlyIfNoRecordedTickWasLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var runs, recordedRuns []uint64
		witness, run := kv.NewMemory(), uint64(1)
		t.Repeat(map[string]func(*rapid.T){
			"advance": func(*rapid.T) { runs = append(runs, run) },
			"restart": func(*rapid.T) { run++ },
			"roll back": func(t *rapid.T) {
				runs, run = runs[:rapid.IntRange(0, len(runs)).Draw(t, "tickCount")], run+1
			},
			"report": func(t *rapid.T) {
				runs = append(runs, run)
				isCurrent := len(runs) >= len(recordedRuns) && slices.Equal(runs[:len(recordedRuns)], recordedRuns)
				if isRecorded := isReportRecorded(witness, replayRuns(runs)); isRecorded != isCurrent {
					t.Fatalf("isRecorded is %v for runs %v after %v", isRecorded, runs, recordedRuns)
				}
				if isCurrent {
					recordedRuns = slices.Clone(runs)
				}
			},
		})
	})
}

func TestHistoryIsBoundedAndOutlastsALongCut(t *testing.T) {
	witness, runs := kv.NewMemory(), make([]uint64, maxRunCount+10)
	for index := range runs {
		runs[index] = uint64(index + 1)
	}
	history := replayRuns(runs)
	if !isReportRecorded(witness, replayRuns(runs[:1])) || !isReportRecorded(witness, history) || len(history.Runs) != maxRunCount {
		t.Errorf("a history with %d runs was refused or exceeds %d", len(history.Runs), maxRunCount)
	}
}
