package shotbench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
)

const (
	largeFileCount = 2
	largeFileSize  = 64 * mebibyte
)

// Each use of randomness has its own PCG stream, so that one does not perturb another.
const (
	layoutStream = iota
	readOrderStream
	popularityStream
	firstThreadStream
)

// fileSpec describes one file. relativePath is relative to the directory argument.
type fileSpec struct {
	relativePath string
	size         int64
	key          contentKey
}

type shotDirectory struct {
	relativePath string
	hasFrames    bool
	extension    string
	files        []fileSpec
}

func newFileSpec(seed uint64, relativePath string, size int64, version int) fileSpec {
	return fileSpec{relativePath, size, deriveContentKey(seed, relativePath, version)}
}

func newRandom(seed uint64, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(mixBits(seed), mixBits(uint64(stream))))
}

// listLeafDirectories returns the 40 directories that contain files. With their
// ancestors, the shot has 62 directories and a maximum depth of 5.
func listLeafDirectories() []shotDirectory {
	var directories []shotDirectory
	addDirectory := func(hasFrames bool, extension string, components ...string) {
		directories = append(directories, shotDirectory{
			relativePath: path.Join(components...), hasFrames: hasFrames, extension: extension,
		})
	}
	for _, asset := range []string{"char/hero", "char/crowd", "env/forest", "env/village"} {
		addDirectory(false, "usd", "assets", asset, "model")
		addDirectory(false, "mtlx", "assets", asset, "look")
		addDirectory(false, "tex", "assets", asset, "textures", "color")
		addDirectory(false, "tex", "assets", asset, "textures", "normal")
	}
	for _, element := range []string{"cloth", "hair", "smoke", "water"} {
		addDirectory(true, "vdb", "cache", element, "v001")
		addDirectory(true, "vdb", "cache", element, "v002")
	}
	for _, layer := range []string{"foreground/v001", "background/v001"} {
		for _, pass := range []string{"beauty", "depth", "diffuse", "motion", "normal", "specular"} {
			addDirectory(true, "exr", "render", layer, pass)
		}
	}
	for _, department := range []string{"anim", "layout", "light", "comp"} {
		addDirectory(false, "usda", "scenes", department)
	}
	return directories
}

// drawFileSize returns a log-uniform size. Of every 20 consecutive values of fileIndex,
// 14 are in 1-16 KiB, 5 in 32-256 KiB and 1 in 1-2 MiB.
func drawFileSize(random *rand.Rand, fileIndex int) int64 {
	minimum, maximum := float64(kibibyte), float64(16*kibibyte)
	switch remainder := fileIndex % 20; {
	case remainder == 19:
		minimum, maximum = mebibyte, 2*mebibyte
	case remainder >= 14:
		minimum, maximum = 32*kibibyte, 256*kibibyte
	}
	return int64(minimum * math.Pow(maximum/minimum, random.Float64()))
}

// buildShot returns fileCount regular files plus largeFileCount large files.
func buildShot(seed uint64, fileCount int) []shotDirectory {
	assetNames := []string{"body", "head", "eye", "cloak", "trunk", "leaf", "roof", "wall", "rock", "lamp"}
	random := newRandom(seed, layoutStream)
	directories := listLeafDirectories()
	for fileIndex := range fileCount + largeFileCount {
		directory := &directories[random.IntN(len(directories))]
		sequenceNumber := len(directory.files)
		name := fmt.Sprintf("sh0420_%s.%04d.%s", path.Base(directory.relativePath), 1001+sequenceNumber, directory.extension)
		if !directory.hasFrames {
			name = fmt.Sprintf("%s_%c_v%03d.%s", assetNames[sequenceNumber%len(assetNames)],
				'a'+random.IntN(26), 1+sequenceNumber/len(assetNames), directory.extension)
		}
		size := int64(largeFileSize)
		if fileIndex < fileCount {
			size = drawFileSize(random, fileIndex)
		}
		directory.files = append(directory.files, newFileSpec(seed, path.Join(directory.relativePath, name), size, 0))
	}
	return slices.DeleteFunc(directories, func(directory shotDirectory) bool { return len(directory.files) == 0 })
}

func listFiles(directories []shotDirectory) []fileSpec {
	var files []fileSpec
	for _, directory := range directories {
		files = append(files, directory.files...)
	}
	return files
}

func shuffleSlice[Element any](random *rand.Rand, elements []Element) {
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

// buildReadOrder returns the files of the first fraction of the shuffled directories,
// with frames in ascending order and assets shuffled.
func buildReadOrder(seed uint64, fileCount int, fraction float64) []fileSpec {
	random := newRandom(seed, readOrderStream)
	directories := buildShot(seed, fileCount)
	shuffleSlice(random, directories)
	directories = directories[:int(math.Ceil(fraction*float64(len(directories))))]
	for _, directory := range directories {
		if !directory.hasFrames {
			shuffleSlice(random, directory.files)
		}
	}
	return listFiles(directories)
}
