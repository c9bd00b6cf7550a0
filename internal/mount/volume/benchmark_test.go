package volume

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

// BenchmarkHotFiles makes the calls that a mount makes for cached files: 70% open, read and close,
// and 30% failed lookups, with Zipf popularity. Use -cpu to set the number of threads.
func BenchmarkHotFiles(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{ShardCount: 16})
	volume, content, ctx := startVolume(b, cluster, 1, Config{}), generateBytes(1, 4<<10), context.Background()
	var directories, files []uint64
	for index := range 20 {
		directories = append(directories, volume.makeDirectory(fmt.Sprint(index)))
	}
	for index := range 1000 {
		handle := volume.createFile(directories[index%len(directories)], fmt.Sprint(index), content)
		requireErrno(b, handle.Release(ctx), 0)
		files = append(files, handle.GetFile())
	}
	b.Run("threads", func(b *testing.B) {
		b.ReportAllocs()
		b.RunParallel(func(iterations *testing.PB) {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			popularity, buffer := rand.NewZipf(random, 1.1, 1, uint64(len(files)-1)), make([]byte, len(content))
			var err error
			for err == nil && iterations.Next() {
				index := int(popularity.Uint64())
				var handle *Handle
				if random.IntN(10) < 3 {
					_, err = volume.Lookup(ctx, directories[index%len(directories)], "missing")
				} else if handle, _, err = volume.Open(ctx, nil, files[index], syscall.O_RDONLY); err == nil {
					_, _, err = handle.Read(ctx, buffer, 0)
					err = cmp.Or(err, handle.Release(ctx))
				}
			}
			if err != nil {
				b.Error(err)
			}
		})
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	})
}
