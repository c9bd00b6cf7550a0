package fusefs

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// The benchmarks measure the kernel and the mount alone, since the backend is in memory.

func BenchmarkOpenReadClose(b *testing.B) {
	path := startMount(b).addFile("file", "content")
	b.RunParallel(func(iterations *testing.PB) {
		for buffer := make([]byte, 4096); iterations.Next(); {
			descriptor, err := unix.Open(path, unix.O_RDONLY, 0)
			if err == nil {
				_, err = unix.Read(descriptor, buffer)
				_ = unix.Close(descriptor)
			}
			if err != nil {
				b.Error(err)
				return
			}
		}
	})
}

func BenchmarkStream(b *testing.B) {
	const fileSize = 256 << 20
	mount, buffer := startMount(b), make([]byte, fusedev.MaxTransferSize)
	mount.callDaemon("WriteFile", RemoteWrite{Name: "file", Size: fileSize})
	for _, stream := range []struct {
		name     string
		flags    int
		transfer func(*os.File, []byte, int64) (int, error)
	}{
		{"direct write", os.O_WRONLY, (*os.File).WriteAt},
		{"direct read", os.O_RDWR, (*os.File).ReadAt},
		{"cold cached read", os.O_RDONLY, (*os.File).ReadAt},
	} {
		file := mount.openFile("file", stream.flags)
		b.Run(stream.name, func(b *testing.B) {
			for b.SetBytes(fileSize); b.Loop(); {
				checkError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				for offset := int64(0); offset < fileSize; offset += int64(len(buffer)) {
					_, err := stream.transfer(file, buffer, offset)
					checkError(b, err)
				}
			}
		})
	}
}
