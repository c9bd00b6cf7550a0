package test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

var differentialSeedCount = flag.Uint64("differential-seeds", 60, "the number of seeds of each comparison with a local disk")

// userCall is one system call of a user, on paths below a directory.
type userCall struct {
	description string
	uid         uintptr
	mountIndex  int
	delay       time.Duration
	run         func(directory int) error
}

func (call userCall) String() string {
	return fmt.Sprintf("%s by user %d at mount %d", call.description, call.uid, call.mountIndex)
}

func (call userCall) runIn(directory *os.File) error {
	return runAsUser(call.uid, func() error { return call.run(int(directory.Fd())) })
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawName(random *rand.Rand) string {
	return drawElement(random, "open/x", "open/y", "sticky/x", "sticky/y")
}

// drawNameCall returns a call that Linux makes atomically, from the lookup of its last names on.
func drawNameCall(random *rand.Rand, drawPath func(*rand.Rand) string) (description string, run func(int) error) {
	name, other := drawPath(random), drawPath(random)
	switch random.IntN(8) {
	case 0:
		return "mkdir " + name, func(directory int) error { return unix.Mkdirat(directory, name, 0o755) }
	case 1, 2:
		return "create " + name, func(directory int) error {
			return openAndClose(directory, name, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY)
		}
	case 3:
		flags := drawElement(random, 0, unix.AT_REMOVEDIR)
		return fmt.Sprintf("unlinkat %s %#x", name, flags), func(directory int) error { return unix.Unlinkat(directory, name, flags) }
	}
	flags := drawElement[uint](random, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
	return fmt.Sprintf("renameat2 %s %s %d", name, other, flags), func(directory int) error { return unix.Renameat2(directory, name, directory, other, flags) }
}

// drawInodeCall returns a call on the inode that has name.
func drawInodeCall(random *rand.Rand, name string) (description string, run func(int) error) {
	switch random.IntN(5) {
	case 0, 1:
		mode := drawElement[uint32](random, 0o600, 0o644, 0o666, 0o4777, 0o2775)
		return fmt.Sprintf("chmod %s %o", name, mode), func(directory int) error { return unix.Fchmodat(directory, name, mode, 0) }
	case 2:
		uid, gid := drawElement(random, 0, firstUID, secondUID), drawElement(random, -1, firstUID, secondUID)
		return fmt.Sprintf("chown %s %d:%d", name, uid, gid), func(directory int) error { return unix.Fchownat(directory, name, uid, gid, 0) }
	case 3:
		return "touch " + name, func(directory int) error { return unix.UtimesNanoAt(directory, name, nil, 0) }
	}
	flags := drawElement(random, unix.O_RDONLY, unix.O_WRONLY)
	return fmt.Sprintf("open %s %#o", name, flags), func(directory int) error { return openAndClose(directory, name, flags) }
}

func drawNestedName(random *rand.Rand) string {
	return drawElement(random, "open", "sticky") + drawElement(random, "/x", "/y", "/x", "/y", "/d", "/d", "/d/x", "/d/d", "/y/x", "/d/../x")
}

// drawPathCall returns a call on paths that can pass through moved directories and symbolic links.
func drawPathCall(random *rand.Rand) (description string, run func(int) error) {
	name, other := drawNestedName(random), drawNestedName(random)
	getPath := func(directory int) string { return fmt.Sprint("/proc/thread-self/fd/", directory, "/", name) }
	switch random.IntN(12) {
	case 0:
		return "link " + name + " " + other, func(directory int) error { return unix.Linkat(directory, name, directory, other, 0) }
	case 1:
		target := drawElement(random, "x", "d", ".")
		return "symlink " + target + " " + name, func(directory int) error { return unix.Symlinkat(target, directory, name) }
	case 2:
		size := random.Int64N(4)
		return fmt.Sprint("truncate ", name, " ", size), func(directory int) error { return unix.Truncate(getPath(directory), size) }
	case 3:
		flags := drawElement(random, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE)
		return fmt.Sprint("setxattr ", name, " ", flags), func(directory int) error { return unix.Setxattr(getPath(directory), "user.a", []byte("1"), flags) }
	case 4:
		flags := drawElement(random, unix.O_CREAT, unix.O_TRUNC, unix.O_CREAT|unix.O_APPEND) | unix.O_WRONLY
		return fmt.Sprintf("write %s %#o", name, flags), func(directory int) error {
			descriptor, err := unix.Openat(directory, name, flags|unix.O_CLOEXEC, 0o2775)
			if err != nil {
				return err
			}
			_, err = unix.Write(descriptor, []byte("333"))
			return errors.Join(err, unix.Close(descriptor))
		}
	case 5, 6:
		return drawInodeCall(random, name)
	}
	return drawNameCall(random, drawNestedName)
}

// drawPathScenario is drawScenario with a longer history of more kinds of call. Its concurrent calls also move directories.
func drawPathScenario(seed uint64) (serial, concurrent []userCall) {
	const serialCount = 40
	random := rand.New(rand.NewPCG(seed, 1))
	for _, name := range []string{"open/d", "open/d/d", "sticky/d"} {
		mode := drawElement[uint32](random, 0o777, 0o2777, 0o1777)
		serial = append(serial, userCall{description: fmt.Sprintf("mkdir %s %o", name, mode), uid: firstUID, run: func(directory int) error {
			return errors.Join(unix.Mkdirat(directory, name, 0), unix.Fchmodat(directory, name, mode, 0))
		}})
	}
	for range serialCount {
		description, run := drawPathCall(random)
		serial = append(serial, drawUserCall(random, description, run))
	}
	for range 2 + random.IntN(2) {
		description, run := drawNameCall(random, func(random *rand.Rand) string { return drawElement(random, "open/d", "sticky/d", drawName(random)) })
		concurrent = append(concurrent, drawUserCall(random, description, run))
	}
	return serial, concurrent
}

func drawUserCall(random *rand.Rand, description string, run func(int) error) userCall {
	const mountCount, maxDelay = 2, 10 * time.Millisecond
	return userCall{description, drawElement[uintptr](random, 0, firstUID, secondUID), random.IntN(mountCount), time.Duration(random.Int64N(int64(maxDelay))), run}
}

func openAndClose(directory int, name string, flags int) error {
	descriptor, err := unix.Openat(directory, name, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// drawScenario returns calls that run one after the other, and then two or three that run concurrently.
func drawScenario(seed uint64) (serial, concurrent []userCall) {
	const serialCount = 12
	random := rand.New(rand.NewPCG(seed, 0))
	isOnOneFile, hasRival := seed%3 == 0, seed%3 == 1
	newCall := func(description string, run func(int) error) userCall { return drawUserCall(random, description, run) }
	for range serialCount {
		switch {
		case isOnOneFile:
			serial = append(serial, newCall(drawInodeCall(random, "file")))
		case random.IntN(3) == 0:
			serial = append(serial, newCall(drawInodeCall(random, drawElement(random, "file", drawName(random)))))
		default:
			serial = append(serial, newCall(drawNameCall(random, drawName)))
		}
	}
	for range 2 + random.IntN(2) {
		if isOnOneFile {
			concurrent = append(concurrent, newCall(drawInodeCall(random, "file")))
		} else {
			concurrent = append(concurrent, newCall(drawNameCall(random, drawName)))
		}
	}
	if hasRival { // Root makes one call at both mounts.
		concurrent[0].uid, concurrent[1] = 0, userCall{concurrent[0].description, 0, 1 - concurrent[0].mountIndex, concurrent[1].delay, concurrent[0].run}
	}
	return serial, concurrent
}

// createScenarioTree creates the first state of every scenario at path.
func createScenarioTree(t *testing.T, path string) {
	harness.RequireNoError(t, errors.Join(
		os.MkdirAll(path+"/open", 0o755), os.Mkdir(path+"/sticky", 0o755), os.Chmod(path+"/open", 0o777), os.Chmod(path+"/sticky", 0o777|os.ModeSticky),
		os.WriteFile(path+"/file", nil, 0o644), os.Chown(path+"/file", firstUID, firstUID),
		os.WriteFile(path+"/open/x", []byte("1"), 0o644), os.Chown(path+"/open/x", firstUID, firstUID),
		os.WriteFile(path+"/sticky/y", []byte("22"), 0o644), os.Chown(path+"/sticky/y", secondUID, secondUID),
	))
}

// describeOutcome returns results, and the names, modes, owners, and files' sizes and link counts below root.
func describeOutcome(t *testing.T, root string, results []error) string {
	lines := []string{fmt.Sprint(results)}
	harness.RequireNoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			status := *info.Sys().(*syscall.Stat_t)
			if info.IsDir() {
				status.Size, status.Nlink = 0, 0
			}
			lines = append(lines, fmt.Sprintf("%s %o %d:%d %d %d", strings.TrimPrefix(path, root), status.Mode, status.Uid, status.Gid, status.Size, status.Nlink))
			lines[len(lines)-1] += describeACLs(t, path)
		}
		return err
	}))
	return strings.Join(lines, "; ")
}

func listPermutations(count int) [][]int {
	if count == 0 {
		return [][]int{nil}
	}
	var permutations [][]int
	for _, shorter := range listPermutations(count - 1) {
		for index := range count {
			permutations = append(permutations, slices.Insert(slices.Clone(shorter), index, count-1))
		}
	}
	return permutations
}

// listLocalOutcomes returns the outcome on a local disk for each order of concurrent.
func listLocalOutcomes(t *testing.T, serial, concurrent []userCall) (outcomes []string) {
	for _, order := range listPermutations(len(concurrent)) {
		root, results := t.TempDir()+"/tree", make([]error, len(serial)+len(concurrent))
		createScenarioTree(t, root)
		directory := openTestFile(t, root, os.O_RDONLY)
		for index, call := range serial {
			results[index] = call.runIn(directory)
		}
		for _, index := range order {
			results[len(serial)+index] = concurrent[index].runIn(directory)
		}
		outcomes = append(outcomes, describeOutcome(t, root, results))
	}
	return outcomes
}

func TestCallsMatchALocalDisk(t *testing.T) { compareWithLocalDisk(t, drawScenario) }

// The additional seeds make a symbolic and a hard link onto a directory that the other mount has just moved.
func TestPathCallsMatchALocalDisk(t *testing.T) { compareWithLocalDisk(t, drawPathScenario, 305, 403) }

func compareWithLocalDisk(t *testing.T, drawCalls func(seed uint64) (serial, concurrent []userCall), seeds ...uint64) {
	for seed := range *differentialSeedCount {
		seeds = append(seeds, seed)
	}
	compareSeeds(t, drawCalls, seeds)
}

func compareSeeds(t *testing.T, drawCalls func(seed uint64) (serial, concurrent []userCall), seeds []uint64) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	cluster := startNearbySites(t)
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cluster.ResetHangTimeout()
			serial, concurrent := drawCalls(seed)
			roots := []string{cluster.GetPath("vancouver-1", fmt.Sprint(seed)), cluster.GetPath("tokyo-1", fmt.Sprint(seed))}
			createScenarioTree(t, roots[0])
			directories := []*os.File{openTestFile(t, roots[0], os.O_RDONLY), openTestFile(t, roots[1], os.O_RDONLY)}
			results := make([]error, len(serial)+len(concurrent))
			for index, call := range serial {
				results[index] = call.runIn(directories[call.mountIndex])
			}
			var callers sync.WaitGroup
			for index, call := range concurrent {
				callers.Go(func() {
					time.Sleep(call.delay)
					results[len(serial)+index] = call.runIn(directories[call.mountIndex])
				})
			}
			callers.Wait()
			expected := listLocalOutcomes(t, serial, concurrent)
			for _, root := range roots {
				if actual := describeOutcome(t, root, results); !slices.Contains(expected, actual) {
					t.Fatalf("%q and then, concurrently, %q gave\n%s\nexpected one of\n%s", serial, concurrent, actual, strings.Join(slices.Compact(expected), "\n"))
				}
			}
		})
	}
}
