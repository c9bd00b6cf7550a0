package node

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	identityFileName    = "identity.json"
	siteMapFileName     = "site-map"
	raftDirectoryName   = "raft"
	extentDirectoryName = "extents"
)

// diskIdentity is what a data directory may be used for. It is written before anything else.
type diskIdentity struct {
	FormatVersion format.Version `json:"format_version"`
	Cluster       string         `json:"cluster"`
	ShardCount    uint32         `json:"shard_count"`
	Site          uint32         `json:"site"`
	Node          uint32         `json:"node"`
	// Authority tells apart two clusters of one name. Formats 1 and 2 lack it.
	Authority string `json:"authority,omitempty"`
	// Generation is cluster.Config.Generation. RestoredInode describes the directory that was given it, until a node opens that.
	Generation    string `json:"generation,omitempty"`
	RestoredInode string `json:"restored_inode,omitempty"`
	// WasBelowBaseline is state.Program.WasBelowBaseline.
	WasBelowBaseline bool `json:"was_below_baseline,omitempty"`
}

func (identity diskIdentity) String() string {
	return fmt.Sprintf("node number %d of site number %d in cluster %q with %d shards",
		identity.Node, identity.Site, identity.Cluster, identity.ShardCount)
}

// openDataDirectory creates path if it is absent, and checks that it is empty or belongs to
// expected, whose format is the least that it then has. The directory stays locked until the result is closed.
func openDataDirectory(path string, expected diskIdentity) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	err = lockDirectory(directory)
	if err == nil {
		err = checkIdentity(directory, expected)
	}
	if err == nil {
		err = restrictToOwner(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("data directory %q: %w", path, errors.Join(err, directory.Close()))
	}
	return directory, nil
}

func lockDirectory(directory *os.File) error {
	err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("another node process is using it")
	}
	return err
}

// restrictToOwner removes the access of other users to directory, whose databases hold the names and small files of all users.
func restrictToOwner(directory *os.File) error {
	const foreignAccess = 0o077
	info, err := directory.Stat()
	if err != nil || info.Mode()&foreignAccess == 0 {
		return err
	}
	if err := directory.Chmod(info.Mode() &^ foreignAccess); err != nil {
		return fmt.Errorf("its mode %04o admits other users, and user %d cannot change that: %w", info.Mode().Perm(), os.Geteuid(), err)
	}
	return nil
}

func checkIdentity(directory *os.File, expected diskIdentity) error {
	stored, err := readIdentity(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return createIdentity(directory, expected)
	}
	expected.RestoredInode = stored.RestoredInode // Only finishRestore clears it.
	expected.WasBelowBaseline = stored.WasBelowBaseline
	expected.FormatVersion = max(expected.FormatVersion, stored.FormatVersion)
	if err != nil || stored == expected {
		return err
	}
	if stored.String() != expected.String() {
		return fmt.Errorf("it belongs to %v, not to %v", stored, expected)
	}
	if stored.Authority != "" && stored.Authority != expected.Authority {
		return fmt.Errorf("it belongs to another cluster named %q, whose certificate authority is %s, not %s. "+
			"If this cluster has replaced its authority, delete the field \"authority\" from %s",
			stored.Cluster, stored.Authority, expected.Authority, identityFileName)
	}
	if stored.Generation != expected.Generation {
		return newGenerationError(stored.Generation, expected.Generation)
	}
	// The earlier program must refuse the directory before anything is written that it would misread.
	return writeIdentity(directory, expected)
}

// readIdentity fails for a format that this program cannot read.
func readIdentity(directory *os.File) (stored diskIdentity, err error) {
	content, err := os.ReadFile(filepath.Join(directory.Name(), identityFileName))
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(content, &stored); err != nil {
		return stored, fmt.Errorf("parse %s: %w: %w", identityFileName, err, diskio.ErrDamaged)
	}
	if stored.FormatVersion < format.OldestStored || stored.FormatVersion > format.Latest {
		return stored, fmt.Errorf("it has format version %d, and this program reads versions %d to %d: install a newer version of roamfs", stored.FormatVersion, format.OldestStored, format.Latest)
	}
	stored.WasBelowBaseline = stored.WasBelowBaseline || stored.FormatVersion < format.Baseline
	return stored, nil
}

// raiseDirectoryFormat makes programs that lack version refuse directory, and returns the version that it then has.
func raiseDirectoryFormat(directory *os.File, version format.Version) (format.Version, error) {
	identity, err := readIdentity(directory)
	if err != nil || identity.FormatVersion >= version {
		return identity.FormatVersion, err
	}
	identity.FormatVersion = version
	return version, writeIdentity(directory, identity)
}

func createIdentity(directory *os.File, identity diskIdentity) error {
	names, err := directory.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		// A crash during an earlier attempt can leave a temporary file, whose name starts with a dot.
		if name != "lost+found" && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("it has no %s but contains %q; a new node needs an empty directory", identityFileName, name)
		}
	}
	return writeIdentity(directory, identity)
}

func writeIdentity(directory *os.File, identity diskIdentity) error {
	content, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	return replaceFile(directory, identityFileName, append(content, '\n'))
}

// replaceFile is atomic and durable.
func replaceFile(directory *os.File, name string, content []byte) error {
	if err := atomicfile.ReplaceContent(filepath.Join(directory.Name(), name), content); err != nil {
		return err
	}
	return directory.Sync()
}

// storeSiteMap writes siteMap followed by its CRC-32.
func storeSiteMap(directory *os.File, siteMap *pb.SiteMap) error {
	content := state.Encode(siteMap)
	return replaceFile(directory, siteMapFileName, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
}

// loadSiteMap returns nil if no map was stored.
func loadSiteMap(directory *os.File) (*pb.SiteMap, error) {
	path := filepath.Join(directory.Name(), siteMapFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	length := len(content) - crc32.Size
	if length < 0 || crc32.ChecksumIEEE(content[:length]) != binary.BigEndian.Uint32(content[length:]) {
		return nil, fmt.Errorf("file %q fails its checksum: %w", path, diskio.ErrDamaged)
	}
	siteMap := &pb.SiteMap{}
	return siteMap, siteMap.UnmarshalVT(content[:length])
}
