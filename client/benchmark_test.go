package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

const benchmarkThreadCount = 16

// runThreads divides b.N operations among benchmarkThreadCount goroutines.
func runThreads(b *testing.B, newOperation func(thread int) func(index int) error) {
	var group errgroup.Group
	var nextIndex atomic.Int64
	b.ReportAllocs()
	b.ResetTimer()
	for thread := range benchmarkThreadCount {
		group.Go(func() (err error) {
			operation := newOperation(thread)
			for index := nextIndex.Add(1); index <= int64(b.N) && err == nil; index = nextIndex.Add(1) {
				err = operation(int(index))
			}
			return err
		})
	}
	requireSuccess(b, group.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

func BenchmarkClient(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{ShardCount: 16})
	writer, reader, ctx := dialSite(b, cluster, 1), dialSite(b, cluster, 1), context.Background()
	small, directoryCount := generateBytes(1, 4<<10), 0
	makeDirectory := func(b *testing.B) string {
		directoryCount++
		path := fmt.Sprint("show/sequence/shot/", directoryCount)
		requireSuccess(b, writer.MkdirAll(ctx, path, 0o755))
		return path
	}
	var paths []string
	for range 20 {
		directory := makeDirectory(b)
		for index := range 50 {
			paths = append(paths, fmt.Sprint(directory, "/", index))
			requireSuccess(b, writer.WriteFile(ctx, paths[len(paths)-1], small, 0o644))
		}
	}

	b.Run("hot", func(b *testing.B) {
		runThreads(b, func(thread int) func(int) error {
			popularity, buffer := rand.NewZipf(rand.New(rand.NewPCG(1, uint64(thread))), 1.1, 1, uint64(len(paths)-1)), make([]byte, len(small))
			return func(index int) error {
				path := paths[popularity.Uint64()]
				if index%10 < 3 {
					if _, err := reader.Stat(ctx, path+".missing"); !errors.Is(err, fs.ErrNotExist) {
						return fmt.Errorf("expected a missing file: %w", err)
					}
					return nil
				}
				file, err := reader.Open(ctx, path)
				if err != nil {
					return err
				}
				_, err = file.ReadAt(buffer, 0)
				return cmp.Or(err, file.Close())
			}
		})
	})

	b.Run("create", func(b *testing.B) {
		directory := makeDirectory(b)
		runThreads(b, func(int) func(int) error {
			return func(index int) error { return writer.WriteFile(ctx, fmt.Sprint(directory, "/", index), small, 0o644) }
		})
	})

	b.Run("save", func(b *testing.B) {
		var directories []string
		for range benchmarkThreadCount {
			directories = append(directories, makeDirectory(b))
		}
		runThreads(b, func(thread int) func(int) error {
			return func(index int) error {
				temporary := fmt.Sprint(directories[thread], "/temporary", index)
				file, err := writer.OpenFile(ctx, temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
				if err != nil {
					return err
				}
				_, err = file.Write(small)
				return cmp.Or(err, file.Sync(), file.Close(), writer.Rename(ctx, temporary, fmt.Sprint(directories[thread], "/scene", index%8)))
			}
		})
	})

	const blockCount = 512
	block := generateBytes(2, 1<<20)
	b.Run("stream write", func(b *testing.B) {
		b.SetBytes(blockCount * int64(len(block)))
		for b.Loop() {
			file := openFile(b, writer, "stream", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			for range blockCount {
				_, err := file.Write(block)
				requireSuccess(b, err)
			}
			requireSuccess(b, file.Close())
		}
	})

	b.Run("stream read", func(b *testing.B) {
		requireSuccess(b, writer.WriteFile(ctx, "stream", make([]byte, blockCount*len(block)), 0o644))
		b.SetBytes(blockCount * int64(len(block)))
		for b.Loop() { // The file is twice as large as the block cache.
			file := openFile(b, reader, "stream", os.O_RDONLY)
			for range blockCount {
				_, err := io.ReadFull(file, block)
				requireSuccess(b, err)
			}
			requireSuccess(b, file.Close())
		}
	})
}

func BenchmarkIdleClient(b *testing.B) {
	connection, err := client.Connect(getConfig(testcluster.Start(b, testcluster.Options{ShardCount: 16}), 1))
	requireSuccess(b, err)
	defer connection.Close()
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	before := measureMemory()
	var clients []*client.Client
	for b.Loop() {
		clients = append(clients, connection.NewClient(client.Options{MetadataCacheBytes: 4 << 20}))
		_, err := clients[len(clients)-1].Stat(b.Context(), "/")
		requireSuccess(b, err)
	}
	b.ReportMetric((measureMemory()-before)/float64(len(clients)), "bytes/client")
	for _, each := range clients {
		requireSuccess(b, each.Close(b.Context()))
	}
}
