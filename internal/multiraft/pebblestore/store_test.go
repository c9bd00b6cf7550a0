package pebblestore

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/kv"
	"github.com/guhl-pictures/roamfs/internal/pb"
)

func requireNoError(test testing.TB, err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

func openStore(t *testing.T, directory string) *Store {
	store, err := Open(directory, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

func listRows(reader kv.Reader, prefix, start []byte) (rows []string) {
	reader.Scan(prefix, start, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%q=%q", key, value))
		return true
	})
	return rows
}

func TestGroupsBehaveLikeSeparateMemoryStores(t *testing.T) {
	store := openStore(t, t.TempDir())
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 3)
	actualStores := []*groupStore{store.OpenGroup(0xff).(*groupStore), store.OpenGroup(0x100).(*groupStore)}
	expectedStores := []*kv.Memory{kv.NewMemory(), kv.NewMemory()}
	rapid.Check(t, func(t *rapid.T) {
		for step := range 30 {
			index, key := rapid.IntRange(0, 1).Draw(t, "group"), keys.Draw(t, "key")
			actual, expected := actualStores[index], expectedStores[index]
			switch rapid.IntRange(0, 2).Draw(t, "operation") {
			case 0:
				actual.Set(key, []byte{byte(step)})
				expected.Set(key, []byte{byte(step)})
			case 1:
				actual.Delete(key)
				expected.Delete(key)
			default:
				actual.Commit(&pb.RaftReplicaState{Group: actual.group})
			}
			prefix, start := keys.Draw(t, "prefix"), keys.Draw(t, "start")
			if actualRows, expectedRows := listRows(actual, prefix, start), listRows(expected, prefix, start); !slices.Equal(actualRows, expectedRows) {
				t.Fatalf("Scan returned %v, expected %v", actualRows, expectedRows)
			}
			if actualValue, expectedValue := fmt.Sprint(actual.Get(start)), fmt.Sprint(expected.Get(start)); actualValue != expectedValue {
				t.Fatalf("Get returned %s, expected %s", actualValue, expectedValue)
			}
		}
	})
}

// TestReplacementIsDurableOnReturn opens a checkpoint of the store, which lacks the memtables.
func TestReplacementIsDurableOnReturn(t *testing.T) {
	for name, replacement := range map[string]struct {
		replace      func(*testing.T, *Store, *pb.RaftReplicaState)
		expectedRows []string
	}{
		"destroy": {func(_ *testing.T, store *Store, state *pb.RaftReplicaState) { store.OpenGroup(1).Destroy(state) }, nil},
		"ingest": {func(t *testing.T, store *Store, state *pb.RaftReplicaState) {
			ingestion, err := store.StartIngestion(1)
			requireNoError(t, err)
			requireNoError(t, ingestion.AddRow([]byte("new"), []byte("2")))
			requireNoError(t, ingestion.Sync())
			ingestion.Commit(state)
			requireNoError(t, ingestion.Close())
		}, []string{`"new"="2"`}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, copyDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy")
			store := openStore(t, directory)
			for group := range uint32(3) {
				rows := store.OpenGroup(group)
				rows.Set([]byte("old"), []byte("1"))
				rows.Commit(&pb.RaftReplicaState{Group: group, AppliedIndex: 1})
			}
			replacement.replace(t, store, &pb.RaftReplicaState{Group: 1, AppliedIndex: 2})
			requireNoError(t, store.database.Checkpoint(copyDirectory))

			recovered := openStore(t, copyDirectory)
			states, err := recovered.LoadStates()
			requireNoError(t, err)
			if len(states) != 3 || states[1].AppliedIndex != 2 {
				t.Errorf("states are %v, expected 3 with applied index 2 in group 1", states)
			}
			for group, expectedRows := range [][]string{{`"old"="1"`}, replacement.expectedRows, {`"old"="1"`}} {
				if rows := listRows(recovered.OpenGroup(uint32(group)), nil, nil); !slices.Equal(rows, expectedRows) {
					t.Errorf("group %d has rows %v, expected %v", group, rows, expectedRows)
				}
			}
		})
	}
}
