package bench

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
)

const (
	// A file starts with one version number for each of slotCount writers.
	slotCount    = 2
	slotLength   = 8
	headerLength = slotCount * slotLength
	// maxCreatorCount is the number of directories that are filled at once.
	maxCreatorCount = 256

	// With these Zipf parameters, the first of 100 directories is used 14 times as often as the last.
	zipfExponent = 1.1
	zipfOffset   = 10
	// writeShare is the probability that an operation of drawOperation writes.
	writeShare = 0.2
)

// fileSet is a tree of files whose reads can be verified while they are being written: the body of
// a file follows from the seed and its path, and each version number only grows.
type fileSet struct {
	root              string
	filesPerDirectory int
	seed              uint64
	files             []trackedFile
}

type trackedFile struct {
	length int
	slots  [slotCount]versionSlot
	// bodyHash is 0 until getBodyHash has computed it.
	bodyHash atomic.Uint64
}

// versionSlot bounds what a read may return: no less than saved at its start, and no more than
// started at its end.
type versionSlot struct {
	writer         sync.Mutex
	started, saved atomic.Uint64
}

// newFileSet calls drawBodyLength once for each file.
func newFileSet(root string, fileCount, filesPerDirectory int, seed uint64, drawBodyLength func(*rand.Rand) int) *fileSet {
	set := &fileSet{root: root, filesPerDirectory: filesPerDirectory, seed: seed, files: make([]trackedFile, fileCount)}
	random := rand.New(set.newGenerator(-1))
	for index := range set.files {
		set.files[index].length = headerLength + drawBodyLength(random)
	}
	return set
}

func drawTinyLength(random *rand.Rand) int { return 64 + random.IntN(256) }

// newGenerator returns the random stream with the given number. That of a file's body is its index.
func (s *fileSet) newGenerator(stream int) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, s.seed, " ", s.root, " ", stream)))
}

func (s *fileSet) getDirectoryCount() int {
	return (len(s.files) + s.filesPerDirectory - 1) / s.filesPerDirectory
}

// getFragmentCount includes the directories and the root.
func (s *fileSet) getFragmentCount() int { return len(s.files) + s.getDirectoryCount() + 1 }

func (s *fileSet) getDirectoryPath(directory int) string {
	return fmt.Sprintf("%s/%d", s.root, directory)
}

// getFileRange returns the indices [first, end) of the files in directory.
func (s *fileSet) getFileRange(directory int) (first, end int) {
	return directory * s.filesPerDirectory, min((directory+1)*s.filesPerDirectory, len(s.files))
}

func (s *fileSet) getFilePath(index int) string {
	return fmt.Sprintf("%s/%d", s.getDirectoryPath(index/s.filesPerDirectory), index)
}

// buildContent returns the content of a file before its first write.
func (s *fileSet) buildContent(index int) []byte {
	content := make([]byte, s.files[index].length)
	_, _ = s.newGenerator(index).Read(content[headerLength:]) // It always fills the buffer.
	return content
}

// getBodyHash returns the hash of the expected body, which is far cheaper than generating it for each read.
func (s *fileSet) getBodyHash(index int) uint64 {
	hash := &s.files[index].bodyHash
	if hash.Load() == 0 {
		hash.Store(xxh3.Hash(s.buildContent(index)[headerLength:]))
	}
	return hash.Load()
}

func (s *fileSet) createFiles(ctx context.Context, creator *client.Client) error {
	if err := creator.Mkdir(ctx, s.root, 0o755); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCreatorCount)
	for directory := range s.getDirectoryCount() {
		group.Go(func() error {
			err := creator.Mkdir(ctx, s.getDirectoryPath(directory), 0o755)
			for index, end := s.getFileRange(directory); index < end && err == nil; index++ {
				err = creator.WriteFile(ctx, s.getFilePath(index), s.buildContent(index), 0o644)
			}
			return err
		})
	}
	return group.Wait()
}

// createSets creates the files at site, and leaves no lease on them.
func (c *clientCluster) createSets(ctx context.Context, site string, sets ...*fileSet) error {
	creator := c.connections[site].NewClient(client.Options{})
	err := runForSets(ctx, sets, func(ctx context.Context, set *fileSet) error { return set.createFiles(ctx, creator) })
	return errors.Join(err, creator.Close(ctx))
}

// moveSets returns when the site destination owns the sets.
func moveSets(ctx context.Context, mover *client.Client, destination string, sets ...*fileSet) error {
	return runForSets(ctx, sets, func(ctx context.Context, set *fileSet) error { return mover.Move(ctx, set.root, destination, nil) })
}

func runForSets(ctx context.Context, sets []*fileSet, run func(context.Context, *fileSet) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, set := range sets {
		group.Go(func() error { return run(ctx, set) })
	}
	return group.Wait()
}

// fileReader is a Go client or a mount.
type fileReader interface {
	ReadFile(ctx context.Context, path string) ([]byte, error)
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	GetSite() string
}

// readFile fails unless the file has its body and current version numbers.
func (s *fileSet) readFile(ctx context.Context, reader fileReader, index int) error {
	slots, path := &s.files[index].slots, s.getFilePath(index)
	var minVersions [slotCount]uint64
	for slot := range slots {
		minVersions[slot] = slots[slot].saved.Load()
	}
	content, err := reader.ReadFile(ctx, path)
	if err != nil {
		return err
	}
	if length := s.files[index].length; len(content) != length || xxh3.Hash(content[headerLength:]) != s.getBodyHash(index) {
		return fmt.Errorf("%q at %s has %d bytes that differ from the %d written", path, reader.GetSite(), len(content), length)
	}
	for slot, minVersion := range minVersions {
		version, maxVersion := binary.LittleEndian.Uint64(content[slot*slotLength:]), slots[slot].started.Load()
		if version < minVersion || version > maxVersion {
			return fmt.Errorf("%q at %s has version %d in slot %d, expected %d to %d", path, reader.GetSite(), version, slot, minVersion, maxVersion)
		}
	}
	return nil
}

// writeFile saves the next version number in one slot of a file.
func (s *fileSet) writeFile(ctx context.Context, writer *client.Client, index, slot int) error {
	versions := &s.files[index].slots[slot]
	versions.writer.Lock()
	defer versions.writer.Unlock()
	file, err := writer.OpenFile(ctx, s.getFilePath(index), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	version := versions.started.Add(1)
	_, err = file.WriteAt(binary.LittleEndian.AppendUint64(nil, version), int64(slot*slotLength))
	if err = errors.Join(err, file.Close()); err == nil {
		versions.saved.Store(version)
	}
	return err
}

// fileUser draws uneven operations of one site on a fileSet. It is not safe for concurrent use.
type fileUser struct {
	set     *fileSet
	clients []*client.Client
	slot    int
	random  *rand.Rand
	zipf    *rand.Zipf
	// isUsed has the files that were drawn.
	isUsed []bool
}

func (s *fileSet) newUser(slot int, clients ...*client.Client) *fileUser {
	random := rand.New(s.newGenerator(-2 - slot))
	zipf := rand.NewZipf(random, zipfExponent, zipfOffset, uint64(s.getDirectoryCount()-1))
	return &fileUser{s, clients, slot, random, zipf, make([]bool, len(s.files))}
}

func (u *fileUser) drawAccess() (user *client.Client, index int) {
	first, end := u.set.getFileRange(int(u.zipf.Uint64()))
	index = first + u.random.IntN(end-first)
	u.isUsed[index] = true
	return u.clients[u.random.IntN(len(u.clients))], index
}

func (u *fileUser) drawRead() loadOperation {
	reader, index := u.drawAccess()
	return func(ctx context.Context) error { return u.set.readFile(ctx, reader, index) }
}

func (u *fileUser) drawOperation() loadOperation {
	if u.random.Float64() >= writeShare {
		return u.drawRead()
	}
	writer, index := u.drawAccess()
	return func(ctx context.Context) error { return u.set.writeFile(ctx, writer, index, u.slot) }
}
