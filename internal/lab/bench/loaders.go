package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

// fileRead is one open of a file, and the reads in it, as pairs of an offset and a length.
type fileRead struct {
	file   shotbench.File
	ranges [][2]int64
}

// loader is a program whose every read depends on the previous one.
type loader struct {
	name      string
	layout    treeLayout
	planReads func(files []shotbench.File, random *rand.Rand) []fileRead
}

var loaders = []loader{
	{"headers", treeLayout{[]int{10, 8}, 8000, 512, 128 * kibibyte}, planHeaderReads},
	{"records", treeLayout{nil, 2, 100 * mebibyte, 100 * mebibyte}, planRecordReads},
	{"caches", treeLayout{[]int{2}, 96, 2 * mebibyte, 4 * mebibyte}, planCacheReads},
}

// ListLoaderNames returns the cases of RunLoaders.
func ListLoaderNames() (names []string) {
	for _, next := range loaders {
		names = append(names, next.name)
	}
	return names
}

// planHeaderReads reads an eighth of the files whole, as a compiler does.
func planHeaderReads(files []shotbench.File, random *rand.Rand) (reads []fileRead) {
	for _, file := range shuffleItems(random, files)[:len(files)/8+1] {
		reads = append(reads, fileRead{file, [][2]int64{{0, file.GetSize()}}})
	}
	return reads
}

// planRecordReads reads one random page of 4 KiB per 100 KiB of each file, as a database does.
func planRecordReads(files []shotbench.File, random *rand.Rand) (reads []fileRead) {
	const pageLength = 4 * kibibyte
	for _, file := range files {
		read := fileRead{file: file}
		for range file.GetSize() / (100 * kibibyte) {
			read.ranges = append(read.ranges, [2]int64{random.Int64N(file.GetSize()/pageLength) * pageLength, pageLength})
		}
		reads = append(reads, read)
	}
	return reads
}

// planCacheReads reads the header, the index at the end and one channel of each frame of a simulation.
func planCacheReads(files []shotbench.File, _ *rand.Rand) (reads []fileRead) {
	for _, file := range files {
		size := file.GetSize()
		reads = append(reads, fileRead{file, [][2]int64{{0, 64}, {size - 2*kibibyte, 2 * kibibyte}, {size / 2, size / 8}}})
	}
	return reads
}

// rangeReader is an open file of a mount or of a Go client.
type rangeReader interface {
	io.ReaderAt
	io.Closer
}

type openFunction func(path string) (rangeReader, error)

func newMountOpener(root string) openFunction {
	return func(path string) (rangeReader, error) { return os.Open(filepath.Join(root, path)) }
}

func newClientOpener(ctx context.Context, dialed *client.Client) openFunction {
	return func(path string) (rangeReader, error) { return dialed.OpenFile(ctx, path, os.O_RDONLY, 0) }
}

// listExpectedBytes returns the concatenated ranges of each of reads.
func listExpectedBytes(reads []fileRead) [][]byte {
	expected := make([][]byte, len(reads))
	for index, read := range reads {
		content := read.file.BuildContent()
		for _, part := range read.ranges {
			expected[index] = append(expected[index], content[part[0]:][:part[1]]...)
		}
	}
	return expected
}

// verifyRead performs read below root, into buffer, which is at least as long as expected.
func verifyRead(open openFunction, root string, read fileRead, expected, buffer []byte) error {
	file, err := open(read.file.GetPath(root))
	if err != nil {
		return err
	}
	actual := buffer[:0]
	for index := 0; index < len(read.ranges) && err == nil; index++ {
		offset, length := read.ranges[index][0], int(read.ranges[index][1])
		actual = actual[:len(actual)+length]
		_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(length)), actual[len(actual)-length:])
	}
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%q has other bytes than were written", read.file.GetPath(root))
	}
	return errors.Join(err, file.Close())
}

// RunLoaders measures each loader at the site of its files, and then on two machines of another site.
func (l Launcher) RunLoaders(ctx context.Context, options SuiteOptions) (*SuiteReport, error) {
	if err := options.checkSuite(ListLoaderNames()); err != nil {
		return nil, err
	}
	report, topology := &SuiteReport{Scenario: "loaders", Seed: options.Seed}, options.buildTopology()
	topology.Sites[0].MountCount = new(uint32(2))
	return report, l.runWithClients(ctx, "", topology, func(c *clientCluster) error {
		for _, next := range loaders {
			for _, interfaceName := range bothInterfaces {
				if !options.isSelected(next.name) {
					continue
				}
				results, err := c.measureLoader(ctx, next, interfaceName, options)
				if report.Results = append(report.Results, results...); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// openMachine returns the mount of site with mountIndex, or else a new Go client with its own sockets.
func (c *clientCluster) openMachine(ctx context.Context, interfaceName, site string, mountIndex int) (openFunction, error) {
	if interfaceName == mountInterface {
		return newMountOpener(c.getPath(site, mountIndex, "")), nil
	}
	dialed, err := c.dialClient(site)
	if err == nil {
		_, err = dialed.Stat(ctx, ".") // This keeps the handshakes out of the measurements.
	}
	return newClientOpener(ctx, dialed), err
}

func (c *clientCluster) measureLoader(ctx context.Context, program loader, interfaceName string, options SuiteOptions) (results []SuiteResult, err error) {
	random, root := rand.New(rand.NewPCG(options.Seed, 0)), program.name+"-"+interfaceName
	layout := options.scaleLayout(program.layout)
	built := layout.buildTree(options.Seed, random)
	if err := built.writeFiles(ctx, c.getPath(sourceSite, 1, root)); err != nil {
		return nil, fmt.Errorf("write %s: %w", root, err)
	}
	reads := program.planReads(built.listFiles(), random)
	expected, buffer := listExpectedBytes(reads), make([]byte, layout.maxSize)
	for index, phase := range []struct {
		name, site string
		mountIndex int
	}{{"at-owner", sourceSite, 2}, {"handover", destinationSite, 1}, {"second-machine", destinationSite, 2}} {
		open, err := c.openMachine(ctx, interfaceName, phase.site, phase.mountIndex)
		if err != nil {
			return nil, err
		}
		if index == 1 {
			time.Sleep(handoverDelay - 2*settleDelay)
		}
		result, err := c.measureCase(root+"/"+phase.name, func() (byteCount int64, err error) {
			for index := 0; index < len(reads) && err == nil; index++ {
				err, byteCount = verifyRead(open, root, reads[index], expected[index], buffer), byteCount+int64(len(expected[index]))
			}
			return byteCount, errors.Join(err, ctx.Err())
		})
		if err != nil {
			return nil, err
		}
		result.RooflineSeconds = options.getRooflineSeconds(result.Bytes)
		results = append(results, result)
	}
	return results, c.closeClients(ctx)
}
