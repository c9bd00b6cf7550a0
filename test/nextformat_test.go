package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/test/harness"
)

const (
	nextFormat = format.Latest + 1
	// compressedRowPrefix starts each row of inline content in nextFormat.
	compressedRowPrefix = "\x00compressed content\x00"
)

// nextFormatEdits and testdata/nextformat make the program of a possible next release. It changes a row that handoffs carry, what a
// log command does, and the messages of mounts, each in a way that this release would misread.
var nextFormatEdits = []struct{ path, oldText, newText string }{
	{"base/format/format.go", fmt.Sprint("Latest Version = ", format.Latest), fmt.Sprint("Latest Version = ", nextFormat)},
	{"protocol/state/write.go", "store.Set(key, content)", "store.Set(key, edit.state.encodeContent(content))"},
	{"protocol/state/view.go", "\t\treturn content\n", "\t\treturn decodeContent(content)\n"},
	{"protocol/state/batch.go", "rowContent) }, bytes.Clone)", "rowContent) }, func(row []byte) []byte { return decodeContent(bytes.Clone(row)) })"},
	// A mount's message starts with a null byte, which is no valid tag.
	{"mount/session/format.go", "payload := encodeMessage(message)",
		"payload := encodeMessage(message); if connection.IsFormatActive(format.Latest) { payload = append([]byte{0}, payload...) }"},
	{"server/node/envelope.go", "if len(payload) > fragment.MaxMountMessageBytes {",
		"if len(payload) > 0 && payload[0] == 0 { payload = payload[1:] }; if len(payload) > fragment.MaxMountMessageBytes {"},
}

func buildNextProgram(t *testing.T) operator.Program {
	directory := t.TempDir()
	root, err := filepath.Abs("..")
	harness.RequireNoError(t, err)
	replacements := map[string]string{root + "/internal/protocol/state/nextformat.go": root + "/test/testdata/nextformat/content.go.txt"}
	for index, edit := range nextFormatEdits {
		path, editedPath := filepath.Join(root, "internal", edit.path), fmt.Sprintf("%s/%d.go", directory, index)
		source, err := os.ReadFile(path)
		if count := strings.Count(string(source), edit.oldText); err != nil || count != 1 {
			t.Fatalf("%s contains %q %d times (error %v), expected once", path, edit.oldText, count, err)
		}
		harness.RequireNoError(t, os.WriteFile(editedPath, []byte(strings.Replace(string(source), edit.oldText, edit.newText, 1)), 0o644))
		replacements[path] = editedPath
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.WriteFile(directory+"/overlay.json", overlay, 0o644))
	_, err = runProgram(t.Context(), root, "go", "build", "-buildvcs=false", "-overlay", directory+"/overlay.json", "-o", directory+"/roamfs", "./cmd/roamfs")
	harness.RequireNoError(t, err)
	return operator.Program(directory + "/roamfs")
}
