package workload

import (
	"fmt"
	"path"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	blocksPerKiB  = 1024 / history.BlockSize
	blocksPerMiB  = 1024 * blocksPerKiB
	blocksPerPage = 4 * blocksPerKiB
	// maxCallBlocks is the largest call that the kernel does not split.
	maxCallBlocks = blocksPerMiB
	// childName is the file within a directory that is renamed.
	childName = "child"
	// siblingDirectory has only the siblingCount files of ProfileSiblings.
	siblingDirectory = "siblings"
	siblingCount     = 4
)

// subdirectories are the directories of an area, each a fragment that migrates by itself.
var subdirectories = []string{"a", "b", "b/c"}

// object is a history.Object with the parameters of its use.
type object struct {
	history.Object
	area *area
	// maxBlocks limits the offsets of a ClassFile, and the size of a ClassSave.
	maxBlocks int64
	// positions are the paths of a ClassName. One with a single position is created and unlinked,
	// and any other is renamed.
	positions   []string
	isDirectory bool
	// hasFixedSize states that a ClassFile always has maxBlocks blocks, so that it can be mapped.
	hasFixedSize bool
	// lockKind is that of a ClassLock or a ClassCounter.
	lockKind LockKind
	// isXattr selects an extended attribute instead of the mode for a ClassAttribute.
	isXattr bool
}

// area is a directory with objects of every class.
type area struct {
	path    string
	objects []*object
	// attributes are the objects of ClassAttribute, which have their own clients.
	attributes []*object
	// acls are those of ProfileAccess.
	acls []*object
	// These are used only by the other profiles than ProfileGeneral.
	siblings, overwritten, counters    []*object
	resized, journal, slots, published *object
	readCounters                       []*object
	flagJournal                        *object
}

// layout is the areas of one group of clients.
type layout struct {
	// shared is used by all sites at once, and moved at random.
	shared *area
	// rotating is used by one site after another, and moved only by automatic placement.
	rotating *area
	// held has one area per site, which that site owns throughout.
	held map[string]*area
	all  []*area
	// trees are used only by ProfileSealing.
	trees []*tree
}

// ListMigratingPaths returns the files and directories that migrate and are never replaced.
func ListMigratingPaths(directory string, groupCount int) (paths []string) {
	for group := range groupCount {
		for _, a := range buildLayout(directory, nil, group).all {
			for _, subdirectory := range subdirectories {
				paths = append(paths, path.Join(a.path, subdirectory))
			}
			for _, o := range a.objects {
				if o.Class != history.ClassSave && o.Class != history.ClassName {
					paths = append(paths, o.Path)
				}
			}
		}
	}
	return paths
}

func buildLayout(directory string, sites []string, group int) *layout {
	directory = path.Join(directory, fmt.Sprintf("group-%d", group))
	l := &layout{
		shared:   buildArea(path.Join(directory, "shared"), ""),
		rotating: buildArea(path.Join(directory, "rotating"), ""),
		held:     map[string]*area{},
		trees:    buildTrees(directory),
	}
	l.all = []*area{l.shared, l.rotating}
	for _, site := range sites {
		l.held[site] = buildArea(path.Join(directory, "held-"+site), site)
		l.all = append(l.all, l.held[site])
	}
	return l
}

// buildArea lists the objects from the most popular to the least.
func buildArea(directory, heldAt string) *area {
	a := &area{path: directory}
	build := func(name string, class history.Class, parameters object) *object {
		parameters.Object, parameters.area = history.Object{Path: path.Join(directory, name), Class: class, HeldAt: heldAt}, a
		return &parameters
	}
	add := func(name string, class history.Class, parameters object) {
		if class == history.ClassAttribute {
			a.attributes = append(a.attributes, build(name, class, parameters))
		} else {
			a.objects = append(a.objects, build(name, class, parameters))
		}
	}
	listPositions := func(name string, parents ...string) (positions []string) {
		for index, parent := range parents {
			positions = append(positions, path.Join(directory, parent, fmt.Sprintf("%s.%d", name, index)))
		}
		return positions
	}
	add("a/medium", history.ClassFile, object{maxBlocks: 192 * blocksPerKiB})
	add("a/scene", history.ClassSave, object{maxBlocks: 256 * blocksPerKiB})
	add("renamed-file", history.ClassName, object{positions: listPositions("file", "a", "a", "b", "b", "b/c")})
	add("b/log", history.ClassLog, object{})
	add("b/small", history.ClassFile, object{maxBlocks: 24 * blocksPerKiB})
	add("b/c/large", history.ClassFile, object{maxBlocks: 20 * blocksPerMiB})
	add("renamed-directory", history.ClassName, object{positions: listPositions("directory", "a", "b", "b", "b/c"), isDirectory: true})
	add("created-file", history.ClassName, object{positions: listPositions("marker", "a")})
	add("b/flock", history.ClassLock, object{lockKind: LockFlock})
	add("b/c/cache", history.ClassSave, object{maxBlocks: 20 * blocksPerMiB})
	add("a/fcntl", history.ClassLock, object{})
	add("a/file-mode", history.ClassAttribute, object{})
	add("b/directory-mode", history.ClassAttribute, object{isDirectory: true})
	add("b/c/file-xattr", history.ClassAttribute, object{isXattr: true})
	add("a/directory-xattr", history.ClassAttribute, object{isXattr: true, isDirectory: true})
	a.acls = []*object{build("a/file-acl", history.ClassAttribute, object{}), build("b/directory-acl", history.ClassAttribute, object{isDirectory: true})}
	for index := range siblingCount {
		a.siblings = append(a.siblings, build(fmt.Sprintf("%s/%d", siblingDirectory, index), history.ClassFile, object{maxBlocks: blocksPerPage, hasFixedSize: true}))
	}
	for _, sizeKiB := range []int64{4, 14, 96} {
		a.overwritten = append(a.overwritten, build(fmt.Sprintf("a/overwritten-%dk", sizeKiB), history.ClassFile, object{maxBlocks: sizeKiB * blocksPerKiB, hasFixedSize: true}))
	}
	a.resized = build("b/resized", history.ClassFile, object{maxBlocks: 64 * blocksPerKiB})
	a.journal = build("b/c/journal", history.ClassLog, object{})
	a.flagJournal = build("b/c/rwf-journal", history.ClassLog, object{})
	a.slots = build("b/slots", history.ClassSlots, object{maxBlocks: blocksPerPage, hasFixedSize: true})
	a.published = build("b/published", history.ClassSave, object{maxBlocks: 256 * blocksPerKiB})
	a.counters = []*object{
		build("b/flock-counter", history.ClassCounter, object{lockKind: LockFlock}),
		build("a/fcntl-counter", history.ClassCounter, object{}),
		build("b/c/process-counter", history.ClassCounter, object{lockKind: LockProcess}),
	}
	a.readCounters = []*object{
		build("b/flock-read-counter", history.ClassCounter, object{lockKind: LockFlock}),
		build("a/fcntl-read-counter", history.ClassCounter, object{}),
	}
	return a
}

// listObjects returns the objects of all profiles, except the attributes.
func (a *area) listObjects() []*object {
	return slices.Concat(a.objects, a.siblings, a.overwritten, a.counters, a.readCounters, []*object{a.resized, a.journal, a.flagJournal, a.slots, a.published})
}

// findObject returns the most popular object of class.
func (a *area) findObject(class history.Class) *object {
	return a.objects[slices.IndexFunc(a.objects, func(o *object) bool { return o.Class == class })]
}

// getProbePath returns the path whose existence shows that the object is at position.
func (o *object) getProbePath(position int) string {
	if o.isDirectory {
		return path.Join(o.positions[position], childName)
	}
	return o.positions[position]
}
