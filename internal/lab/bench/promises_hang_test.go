package bench

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

func TestWaitForHangNamesTheOldestPendingCall(t *testing.T) {
	const timeout = 20 * time.Millisecond
	paths := []string{filepath.Join(t.TempDir(), "record"), filepath.Join(t.TempDir(), "absent")}
	recorder, err := history.CreateRecorder(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	defer recorder.Close()
	beginCall := func(sequence uint32, path string) *history.Operation {
		operation := &history.Operation{ID: history.NewID(1, sequence), Kind: history.KindSync, Object: history.Object{Path: path}, CallNs: history.GetTimeNs()}
		recorder.RecordOperation(operation)
		return operation
	}
	returned := beginCall(1, "returned")
	returned.ReturnNs = history.GetTimeNs()
	recorder.RecordOperation(returned)
	ctx, cancel := context.WithTimeout(t.Context(), 10*timeout)
	defer cancel()
	if err := waitForHang(ctx, paths, timeout); err != nil {
		t.Errorf("got %v, expected no error while no call is pending", err)
	}

	beginCall(2, "oldest")
	beginCall(3, "newest")
	ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := waitForHang(ctx, paths, timeout); err == nil || !strings.Contains(err.Error(), "oldest") {
		t.Errorf("got %v, expected an error that names the path oldest", err)
	}
}
