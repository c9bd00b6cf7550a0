package pebblestore

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func requireNoError(test testing.TB, err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

func listRows(reader kv.Reader, prefix, start []byte) (rows []string) {
	reader.Scan(prefix, start, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%q=%s", key, value))
		return true
	})
	return rows
}

func getRows(reader kv.Reader, keys [][]byte) (rows []string) {
	reader.GetMany(keys, func(index int, value []byte) { rows = append(rows, fmt.Sprintf("%d=%q", index, value)) })
	return rows
}

func TestGroupsBehaveLikeSeparateMemoryStores(t *testing.T) {
	store, err := Open(t.TempDir(), slog.New(slog.DiscardHandler), nil, nil)
	requireNoError(t, err)
	defer store.Close()
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 3)
	actualStores := []*groupStore{store.OpenGroup(0xff).(*groupStore), store.OpenGroup(0x100).(*groupStore)}
	expectedStores := []*kv.Memory{kv.NewMemory(), kv.NewMemory()}
	rapid.Check(t, func(t *rapid.T) {
		for step := range 30 {
			index, key := rapid.IntRange(0, 1).Draw(t, "group"), keys.Draw(t, "key")
			actual, expected := actualStores[index], expectedStores[index]
			switch rapid.IntRange(0, 6).Draw(t, "operation") {
			case 0, 1, 2:
				actual.Set(key, []byte{byte(step)})
				expected.Set(key, []byte{byte(step)})
			case 3:
				actual.Delete(key)
				expected.Delete(key)
			case 4:
				actual.DeletePrefix(key)
				expected.DeletePrefix(key)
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
			selected := rapid.SliceOfN(keys, 0, 8).Draw(t, "keys")
			if actualRows, expectedRows := getRows(actual, selected), getRows(expected, selected); !slices.Equal(actualRows, expectedRows) {
				t.Fatalf("GetMany returned %v, expected %v", actualRows, expectedRows)
			}
		}
	})
}

// The rows exceed both generations of the cache, and some are too long for it.
func TestGetReturnsTheLatestWriteOfManyRows(t *testing.T) {
	store, err := Open(t.TempDir(), slog.New(slog.DiscardHandler), nil, nil)
	requireNoError(t, err)
	defer store.Close()
	actual, expected, random := store.OpenGroup(1), kv.NewMemory(), rand.New(rand.NewPCG(1, 1))
	for step := range 50_000 {
		key := fmt.Append(nil, random.IntN(1+random.IntN(8*maxRecentBytes/maxCachedRowLength)))
		switch choice := random.IntN(20); {
		case choice == 0:
			actual.Commit(&pb.RaftReplicaState{Group: 1})
		case choice < 3:
			actual.Delete(key)
			expected.Delete(key)
		case choice < 10:
			value := fmt.Appendf(nil, "%*d", random.IntN(maxCachedRowLength*5/4), step)
			actual.Set(key, value)
			expected.Set(key, value)
		default:
			var actualValue []byte
			var isFound bool
			if choice == 10 {
				actual.GetMany([][]byte{key}, func(_ int, value []byte) { actualValue, isFound = bytes.Clone(value), true })
			} else {
				actualValue, isFound = actual.Get(key)
			}
			if expectedValue, isExpected := expected.Get(key); isFound != isExpected || !bytes.Equal(actualValue, expectedValue) {
				t.Fatalf("Get of %s in step %d returned %q, expected %q", key, step, bytes.TrimSpace(actualValue), bytes.TrimSpace(expectedValue))
			}
		}
	}
	actual.Commit(&pb.RaftReplicaState{Group: 1})
}

func TestGetFindsRowsAboveTheFormerHighestKey(t *testing.T) {
	store, err := Open(t.TempDir(), slog.New(slog.DiscardHandler), nil, nil)
	requireNoError(t, err)
	defer store.Close()
	group, state := store.OpenGroup(1), &pb.RaftReplicaState{Group: 1}
	// The value is too long for the cache, so only the highest key or the database can answer.
	value := make([]byte, maxCachedRowLength)
	requireFound := func(key string, expected bool) {
		t.Helper()
		if _, isFound := group.Get([]byte(key)); isFound != expected {
			t.Fatalf("Get of %q found a row: %v, expected %v", key, isFound, expected)
		}
	}
	group.Set([]byte("a2"), value)
	requireFound("a1", false)
	group.Commit(state)
	requireFound("a2", true)
	requireFound("a3", false)

	ingestion, err := store.StartIngestion(1)
	requireNoError(t, err)
	requireNoError(t, ingestion.AddRow([]byte("a4"), value))
	requireNoError(t, ingestion.Sync())
	ingestion.Commit(state)
	requireNoError(t, ingestion.Close())
	requireFound("a3", false)
	requireFound("a4", true)
}

// crashModel writes random rows, some of which are large enough to be stored outside the LSM tree.
// The rows of a group are a function of its applied index.
type crashModel struct {
	test           *testing.T
	random         *rand.Rand
	files          *vfs.MemFS
	store          *Store
	histories      [3][]*kv.Memory // per group, the rows at each applied index
	durableIndexes [3]uint64
}

func (model *crashModel) openStore() {
	options := buildOptions(model.files)
	options.MemTableSize, options.LBaseMaxBytes, options.L0CompactionThreshold = 256<<10, 1<<20, 2
	policy := options.Experimental.ValueSeparationPolicy()
	policy.RewriteMinimumAge = 0
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return policy }
	var err error
	model.store, err = openDatabase("state", options, slog.New(slog.DiscardHandler))
	requireNoError(model.test, err)
}

func (model *crashModel) changeGroup(group uint32) {
	history := model.histories[group]
	rows, store := history[len(history)-1].Clone(), model.store.OpenGroup(group)
	state := &pb.RaftReplicaState{Group: group, AppliedIndex: uint64(len(history))}
	key, value := fmt.Append(nil, model.random.IntN(100)), bytes.Repeat(fmt.Append(nil, model.random.Int32()), model.random.IntN(2000))
	switch choice := model.random.IntN(500); {
	case choice == 0:
		rows, model.durableIndexes[group] = kv.NewMemory(), state.AppliedIndex
		store.Destroy(state)
	case choice < 4:
		rows, model.durableIndexes[group] = history[model.random.IntN(len(history))], state.AppliedIndex
		model.ingestRows(state, rows)
	case choice < 100:
		rows.Delete(key)
		store.Delete(key)
		store.Commit(state)
	default:
		rows.Set(key, value)
		store.Set(key, value)
		store.Commit(state)
	}
	model.histories[group] = append(history, rows)
}

func (model *crashModel) ingestRows(state *pb.RaftReplicaState, rows kv.Reader) {
	ingestion, err := model.store.StartIngestion(state.Group)
	requireNoError(model.test, err)
	rows.Scan(nil, nil, func(key, value []byte) bool {
		requireNoError(model.test, ingestion.AddRow(key, value))
		return true
	})
	requireNoError(model.test, ingestion.Sync())
	ingestion.Commit(state)
	requireNoError(model.test, ingestion.Close())
}

func (model *crashModel) flushStore() {
	done := make(chan struct{})
	model.store.Flush(func() { close(done) })
	<-done
	for group, history := range model.histories {
		model.durableIndexes[group] = uint64(len(history) - 1)
	}
}

func (model *crashModel) crashAndCheck() {
	model.files = model.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * model.random.IntN(2), RNG: model.random})
	requireNoError(model.test, model.store.Close())
	model.openStore()
	_, err := model.store.LoadStates()
	requireNoError(model.test, err)
	for group, history := range model.histories {
		model.store.ViewGroup(uint32(group), func(state *pb.RaftReplicaState, rows kv.Reader) {
			index := state.GetAppliedIndex()
			if index < model.durableIndexes[group] || !slices.Equal(listRows(rows, nil, nil), listRows(history[index], nil, nil)) {
				model.test.Fatalf("group %d is at index %d after a crash, expected at least %d and the rows of that index", group, index, model.durableIndexes[group])
			}
			model.histories[group] = history[:index+1]
		})
	}
}

var seedCount = flag.Uint64("seeds", 2, "number of seeds of TestCrashKeepsDurablePrefix")

func TestCrashKeepsDurablePrefix(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			model := &crashModel{test: t, random: rand.New(rand.NewPCG(seed, 0)), files: vfs.NewCrashableMem()}
			for group := range model.histories {
				model.histories[group] = []*kv.Memory{kv.NewMemory()}
			}
			model.openStore()
			for range 10 {
				for range model.random.IntN(1000) {
					model.changeGroup(model.random.Uint32N(uint32(len(model.histories))))
				}
				if model.random.IntN(3) == 0 {
					model.flushStore()
				}
				model.crashAndCheck()
			}
			requireNoError(t, model.store.Close())
		})
	}
}
