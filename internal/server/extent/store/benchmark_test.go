package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// runConcurrently passes each number below count to operation, on workerCount goroutines.
func runConcurrently(b *testing.B, count, workerCount int, operation func(worker int, number uint64) error) {
	var group errgroup.Group
	var startedCount atomic.Int64
	for worker := range workerCount {
		group.Go(func() (err error) {
			for number := startedCount.Add(1); number <= int64(count) && err == nil; number = startedCount.Add(1) {
				err = operation(worker, uint64(number-1))
			}
			return err
		})
	}
	requireError(b, group.Wait(), nil)
}

func newRandomData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func newClaim(sequence uint64, length int) *pb.ExtentClaim {
	return &pb.ExtentClaim{Extent: &pb.Extent{Mount: 1, Sequence: sequence, Length: uint32(length)}}
}

func fillStore(b *testing.B, store *Store, count, writerCount int, data []byte) {
	runConcurrently(b, count, writerCount, func(_ int, sequence uint64) error {
		claim := newClaim(sequence, len(data))
		return store.Put(claim, block.NewRun(block.GetID(claim.Extent), data), PutOptions{})
	})
}

func runWriteCases(b *testing.B, run func(b *testing.B, data []byte, writerCount int)) {
	for _, length := range []int{128 << 10, 1 << 20, 16 << 20} {
		for _, writerCount := range []int{1, 16} {
			b.Run(fmt.Sprintf("KiB=%d/writers=%d", length>>10, writerCount), func(b *testing.B) {
				b.SetBytes(int64(length))
				run(b, newRandomData(length), writerCount)
			})
		}
	}
}

func BenchmarkPut(b *testing.B) {
	runWriteCases(b, func(b *testing.B, data []byte, writerCount int) {
		store := openStore(b, newConfig(NewLocalFileSystem(nil), b.TempDir()))
		defer store.Close()
		b.ResetTimer()
		fillStore(b, store, b.N, writerCount, data)
		b.StopTimer()
	})
}

// BenchmarkAppendAndSync is the disk's reference for BenchmarkPut: each writer appends to its own file.
func BenchmarkAppendAndSync(b *testing.B) {
	runWriteCases(b, func(b *testing.B, data []byte, writerCount int) {
		files, directory := make([]*os.File, writerCount), b.TempDir()
		for index := range files {
			file, err := os.Create(filepath.Join(directory, fmt.Sprint(index)))
			requireError(b, err, nil)
			defer file.Close()
			files[index] = file
		}
		b.ResetTimer()
		runConcurrently(b, b.N, writerCount, func(worker int, _ uint64) error {
			_, err := files[worker].Write(data)
			return errors.Join(err, syscall.Fdatasync(int(files[worker].Fd())))
		})
		b.StopTimer()
	})
}

// BenchmarkFree frees and reclaims every second extent of 128 KiB.
func BenchmarkFree(b *testing.B) {
	store := openStore(b, newConfig(NewLocalFileSystem(nil), b.TempDir()))
	defer store.Close()
	fillStore(b, store, 2*b.N, 64, newRandomData(128<<10))
	var claims []*pb.ExtentClaim
	for index := range uint64(b.N) {
		claims = append(claims, newClaim(2*index, 128<<10))
	}
	b.ResetTimer()
	audit, err := store.BeginAudit(claims)
	requireError(b, err, nil)
	_, err = audit.Finish(slices.Repeat([]pb.ExtentVerdict{pb.ExtentVerdict_EXTENT_VERDICT_FREE}, b.N))
	requireError(b, errors.Join(err, store.Reclaim()), nil)
	b.StopTimer()
}

func BenchmarkOpen(b *testing.B) {
	for _, count := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprintf("extents=%d", count), func(b *testing.B) {
			config := newConfig(NewLocalFileSystem(nil), b.TempDir())
			store := openStore(b, config)
			fillStore(b, store, count, 1024, []byte("data"))
			for b.Loop() {
				b.StopTimer()
				requireError(b, store.Close(), nil)
				b.StartTimer()
				store = openStore(b, config)
			}
			requireError(b, store.Close(), nil)
		})
	}
}
