package volume

import (
	"syscall"
	"testing"
)

func TestRenameOfResolvedFilesReadsNoNameAndSurvivesWrongOnes(t *testing.T) {
	_, own := startOneSite(t)
	directory, files := own.makeDirectory("directory"), map[string]uint64{}
	for _, name := range []string{"first", "second", "third", "other"} {
		handle := own.createFile(directory, name, []byte(name))
		files[name] = handle.GetFile()
		requireErrno(t, handle.Release(t.Context()), 0)
	}
	_, err := own.MakeNode(t.Context(), nil, directory, "subdirectory", syscall.S_IFDIR|0o755, 0)
	requireErrno(t, err, 0)
	requireErrno(t, own.releaseAll(releaseWriter), 0)
	for _, step := range []struct {
		source, target  string
		moved, replaced uint64
		expectedErrno   syscall.Errno
		expectedChild   uint64
		isGuessAccepted bool
	}{
		{"first", "frame", files["first"], 0, 0, files["first"], true},
		{"second", "frame", files["second"], 0, 0, files["second"], true},
		{"third", "frame", files["other"], files["second"], 0, files["third"], false},
		{"missing", "frame", files["other"], files["third"], syscall.ENOENT, files["third"], false},
		{"frame", "subdirectory", files["third"], 0, syscall.EISDIR, files["third"], false},
	} {
		own.session.Forget(directory)
		_, initialMissCount := own.session.GetCacheCounts()
		ctx := WithResolvedFiles(t.Context(), step.moved, step.replaced)
		requireErrno(t, own.Rename(ctx, nil, Name{directory, step.source}, Name{directory, step.target}, 0), step.expectedErrno)
		if _, missCount := own.session.GetCacheCounts(); step.isGuessAccepted && missCount != initialMissCount {
			t.Errorf("the rename of %q sent %d reads, expected none", step.source, missCount-initialMissCount)
		}
		if child := own.lookUpName(directory, "frame").ID; child != step.expectedChild {
			t.Errorf("after the rename of %q, the frame is %x, expected %x", step.source, child, step.expectedChild)
		}
	}
}
