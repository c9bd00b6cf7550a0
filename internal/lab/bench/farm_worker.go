package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
)

const (
	farmFileLength = 2 << 10
	// farmFrameDirectoryCount directories receive the saves of all clients.
	farmFrameDirectoryCount = 100
	// unsavedFileCount is the number of files that each vanishing client has written and not saved.
	unsavedFileCount = 6
	// saturationThreadCount threads of each client save without a pause during the overload.
	saturationThreadCount = 4
	farmZipfExponent      = 1.1
	farmRetryDelay        = 100 * time.Millisecond
)

// farmAction is a step that the scenario asks of a worker.
type farmAction string

const (
	actionLoadShot     farmAction = "load-shot"
	actionLoadLibrary  farmAction = "load-library"
	actionStartLoad    farmAction = "start-load"
	actionStopLoad     farmAction = "stop-load"
	actionSaturate     farmAction = "saturate"
	actionAwaitService farmAction = "await-service"
	actionWriteLogs    farmAction = "write-logs"
)

// farmWorkerConfig is the first input of a worker. farmAction values follow it.
type farmWorkerConfig struct {
	Options            FarmOptions
	Index, ClientCount int
	// MountPath selects one mount. Without it, each client dials the site with ClusterFile and CertificateFile.
	MountPath, ClusterFile, CertificateFile string
}

// farmEvent is an output of a worker: a save that has returned, or else the end of an action.
type farmEvent struct {
	SavedPath    string         `json:",omitempty"`
	Reads, Saves *LatencyRecord `json:",omitempty"`
}

// farmWorker runs some of a farm's clients in one process.
type farmWorker struct {
	farmWorkerConfig
	stores    []fileStore
	saveCount atomic.Uint64
	loads     []*pacedLoad
	// unsavedFiles keeps the garbage collector from closing them.
	unsavedFiles []storedFile

	mutex  sync.Mutex
	output *json.Encoder
	result farmEvent
}

func getShotPath(directory int) string { return fmt.Sprintf("shot/%d/layer", directory) }

func getLibraryPath(directory int) string { return fmt.Sprintf("library/%d/asset", directory) }

func getFrameDirectory(index int) string { return fmt.Sprintf("frames/%d", index) }

func getLogDirectory(worker, clientIndex int) string {
	return fmt.Sprintf("logs/%d-%d", worker, clientIndex)
}

func buildFarmContent(path string) []byte {
	return bytes.Repeat([]byte(path), farmFileLength)[:farmFileLength]
}

func verifyFarmFile(ctx context.Context, store fileReader, path string) error {
	content, err := store.ReadFile(ctx, path)
	if err == nil && !bytes.Equal(content, buildFarmContent(path)) {
		return fmt.Errorf("%q has %d bytes that differ from the %d saved", path, len(content), farmFileLength)
	}
	return err
}

// RunFarmWorker is a process of RunFarm. It returns at the end of input.
func RunFarmWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	worker, decoder := &farmWorker{output: json.NewEncoder(output)}, json.NewDecoder(input)
	if err := decoder.Decode(&worker.farmWorkerConfig); err != nil {
		return fmt.Errorf("read the worker's configuration: %w", err)
	}
	if worker.MountPath != "" {
		worker.stores = append(worker.stores, mountStore{mountReader: mountReader(worker.MountPath)})
	}
	for len(worker.stores) < worker.ClientCount {
		dialed, err := client.Dial(client.Config{ClusterFile: worker.ClusterFile, CertificateFile: worker.CertificateFile}, client.Options{})
		if err != nil {
			return err
		}
		worker.stores = append(worker.stores, clientStore{dialed})
	}
	for {
		var action farmAction
		if err := decoder.Decode(&action); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := worker.runAction(ctx, action); err != nil {
			return fmt.Errorf("%s: %w", action, err)
		}
		worker.mutex.Lock()
		err := worker.output.Encode(worker.result)
		worker.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

func (w *farmWorker) runAction(ctx context.Context, action farmAction) error {
	switch action {
	case actionLoadShot:
		return w.loadTree(ctx, getShotPath)
	case actionLoadLibrary:
		return w.loadTree(ctx, getLibraryPath)
	case actionStartLoad:
		w.startLoad(ctx)
	case actionStopLoad:
		stopLoads(w.loads...)
	case actionSaturate:
		return w.saturateSite(ctx)
	case actionAwaitService:
		return w.runClients(func(_ int, store fileStore) error { return w.awaitService(ctx, store) })
	case actionWriteLogs:
		return w.runClients(func(index int, store fileStore) error {
			return w.writeLogs(ctx, store, getLogDirectory(w.Index, index))
		})
	default:
		return errors.New("unknown action")
	}
	return nil
}

func (w *farmWorker) runClients(run func(index int, store fileStore) error) error {
	var group errgroup.Group
	for index, store := range w.stores {
		group.Go(func() error { return run(index, store) })
	}
	return group.Wait()
}

func (w *farmWorker) loadTree(ctx context.Context, getPath func(directory int) string) error {
	return w.runClients(func(_ int, store fileStore) (err error) {
		for directory := 0; directory < w.Options.DirectoryCount && err == nil; directory++ {
			err = verifyFarmFile(ctx, store, getPath(directory))
		}
		return err
	})
}

// saveFrame saves a new file by rename, and reports it before it returns.
func (w *farmWorker) saveFrame(ctx context.Context, store fileStore, directory int) error {
	path := fmt.Sprintf("%s/%d-%d", getFrameDirectory(directory), w.Index, w.saveCount.Add(1))
	if err := store.WriteFile(ctx, path+".tmp", buildFarmContent(path), 0o644); err != nil {
		return err
	}
	if err := store.Rename(ctx, path+".tmp", path); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Encode(farmEvent{SavedPath: path})
}

func (w *farmWorker) recordSample(record *LatencyRecord, sample loadSample) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record.addSample(sample)
}

// startLoad gives the clients, the shot's files and the frames' directories Zipf popularity.
func (w *farmWorker) startLoad(ctx context.Context) {
	reads, saves := newLatencyRecord(), newLatencyRecord()
	w.result, w.loads = farmEvent{Reads: reads, Saves: saves}, nil
	startArrivals := func(siteRate float64, targetCount int, record *LatencyRecord, run func(ctx context.Context, store fileStore, target int) error) {
		random := rand.New(rand.NewPCG(w.Options.Seed+uint64(len(w.loads)), uint64(w.Index)))
		clients := rand.NewZipf(random, farmZipfExponent, 1, uint64(len(w.stores)-1))
		targets := rand.NewZipf(random, farmZipfExponent, 1, uint64(targetCount-1))
		load := new(pacedLoad)
		w.loads = append(w.loads, load)
		load.startArrivals(ctx, siteRate*float64(len(w.stores))/float64(w.Options.ClientCount), func() loadOperation {
			store, target := w.stores[clients.Uint64()], int(targets.Uint64())
			return func(ctx context.Context) error { return run(ctx, store, target) }
		}, func(sample loadSample) { w.recordSample(record, sample) })
	}
	startArrivals(w.Options.ReadRate, w.Options.DirectoryCount, reads, func(ctx context.Context, store fileStore, directory int) error {
		return verifyFarmFile(ctx, store, getShotPath(directory))
	})
	startArrivals(w.Options.SaveRate, farmFrameDirectoryCount, saves, w.saveFrame)
}

func (w *farmWorker) saturateSite(ctx context.Context) error {
	w.result = farmEvent{Reads: newLatencyRecord(), Saves: newLatencyRecord()}
	deadline := time.Now().Add(w.Options.StageDuration)
	return w.runClients(func(_ int, store fileStore) error {
		var threads sync.WaitGroup
		for range saturationThreadCount {
			threads.Go(func() {
				for start := time.Now(); start.Before(deadline) && ctx.Err() == nil; start = time.Now() {
					err := w.saveFrame(ctx, store, rand.N(farmFrameDirectoryCount))
					w.recordSample(w.result.Saves, loadSample{start, time.Since(start), err})
					if err != nil {
						sleepUntil(ctx, time.Now().Add(farmRetryDelay))
					}
				}
			})
		}
		threads.Wait()
		return ctx.Err()
	})
}

// awaitService returns when store has saved a file and read one. It repeats both while they are refused.
func (w *farmWorker) awaitService(ctx context.Context, store fileStore) error {
	for deadline := time.Now().Add(statusTimeout); ; sleepUntil(ctx, time.Now().Add(farmRetryDelay)) {
		err := w.saveFrame(ctx, store, rand.N(farmFrameDirectoryCount))
		if err == nil {
			err = verifyFarmFile(ctx, store, getShotPath(rand.N(w.Options.DirectoryCount)))
		}
		if !errors.Is(err, syscall.EHOSTUNREACH) || time.Now().After(deadline) {
			return err
		}
	}
}

// writeLogs leaves unsaved writes in files that exist for all clients.
func (w *farmWorker) writeLogs(ctx context.Context, store fileStore, directory string) error {
	if err := store.MkdirAll(ctx, directory, 0o755); err != nil {
		return err
	}
	for index := range unsavedFileCount {
		file, err := store.openFile(ctx, fmt.Sprintf("%s/%d", directory, index), os.O_WRONLY|os.O_CREATE)
		if err != nil {
			return err
		}
		w.mutex.Lock()
		w.unsavedFiles = append(w.unsavedFiles, file)
		w.mutex.Unlock()
		if err := file.Sync(); err != nil {
			return err
		}
		if _, err := io.WriteString(file, "unsaved"); err != nil {
			return err
		}
	}
	return nil
}
