package test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// describeACLs returns the ACLs of path, or nothing if it has none.
func describeACLs(t *testing.T, path string) (description string) {
	value := make([]byte, 4096)
	for _, name := range []string{permission.AccessACLXattr, permission.DefaultACLXattr} {
		length, err := unix.Lgetxattr(path, name, value)
		if err == nil {
			description += fmt.Sprintf(" %s=%v", name, slices.Collect(permission.ACL(value[:length]).ListEntries()))
		} else if !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) { // A symbolic link gives the latter.
			t.Errorf("read %s of %s: %v", name, path, err)
		}
	}
	return description
}

// drawACL returns an ACL that names the test's users and their groups, or that is only a mode.
func drawACL(random *rand.Rand) permission.ACL {
	var entries []permission.ACLEntry
	addEntry := func(tag permission.ACLTag, id uint32) {
		entries = append(entries, permission.ACLEntry{Tag: tag, ID: id, Access: drawElement[permission.Access](random, 7, 7, 7, 6, 5, 3, 0)})
	}
	addEntry(permission.TagOwner, 0)
	if random.IntN(2) == 0 {
		addEntry(permission.TagUser, drawElement[uint32](random, firstUID, secondUID))
	}
	addEntry(permission.TagOwningGroup, 0)
	if random.IntN(2) == 0 {
		addEntry(permission.TagGroup, drawElement[uint32](random, firstUID, secondUID))
	}
	if len(entries) > 2 {
		addEntry(permission.TagMask, 0)
	}
	addEntry(permission.TagOther, 0)
	return permission.EncodeACL(entries...)
}

// drawACLCall returns a call on name that changes an ACL or reads it, or whose result an ACL decides.
func drawACLCall(random *rand.Rand, name string) (description string, run func(int) error) {
	getPath := func(directory int) string { return fmt.Sprint("/proc/thread-self/fd/", directory, "/", name) }
	xattrName := drawElement(random, permission.AccessACLXattr, permission.AccessACLXattr, permission.DefaultACLXattr)
	switch random.IntN(10) {
	case 0:
		return "removexattr " + name + " " + xattrName, func(directory int) error { return unix.Removexattr(getPath(directory), xattrName) }
	case 1, 2:
		return "getxattr " + name + " " + xattrName, func(directory int) error {
			value := make([]byte, 4096)
			length, err := unix.Getxattr(getPath(directory), xattrName, value)
			return cmp.Or(err, fmt.Errorf("value %x", value[:max(length, 0)]))
		}
	case 3, 4:
		access := 1 + random.Uint32N(7)
		return fmt.Sprint("access ", name, " ", access), func(directory int) error { return unix.Faccessat2(directory, name, access, 0) }
	}
	acl := drawACL(random)
	return fmt.Sprint("setxattr ", name, " ", xattrName, slices.Collect(acl.ListEntries())), func(directory int) error {
		return unix.Setxattr(getPath(directory), xattrName, []byte(acl), 0)
	}
}

// drawACLScenario is drawPathScenario with changes of ACLs. Its concurrent calls change the permissions of one file, and open it.
func drawACLScenario(seed uint64) (serial, concurrent []userCall) {
	random := rand.New(rand.NewPCG(seed, 2))
	pathCalls, _ := drawPathScenario(seed)
	for _, call := range pathCalls {
		description, run := drawACLCall(random, drawElement(random, "file", "open", "sticky", "open/d", drawName(random), drawNestedName(random)))
		serial = append(serial, call, drawUserCall(random, description, run))
	}
	acl := drawACL(random)
	concurrent = append(concurrent, drawUserCall(random, fmt.Sprint("setxattr file ", slices.Collect(acl.ListEntries())), func(directory int) error {
		return unix.Setxattr(fmt.Sprint("/proc/thread-self/fd/", directory, "/file"), permission.AccessACLXattr, []byte(acl), 0)
	}))
	for range 1 + random.IntN(2) {
		description, run := drawInodeCall(random, "file")
		concurrent = append(concurrent, drawUserCall(random, description, run))
	}
	return serial, concurrent
}

// Each change of permissions can wait for the other kernel's attributes to expire, so this test runs only every sixth seed.
func TestACLCallsMatchALocalDisk(t *testing.T) {
	var seeds []uint64
	for seed := uint64(0); seed < *differentialSeedCount; seed += 6 {
		seeds = append(seeds, seed)
	}
	compareSeeds(t, drawACLScenario, seeds)
}
