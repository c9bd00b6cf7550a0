package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const byteOrderMark = "\uFEFF"

// readPathList returns the distinct paths in the file name or, if that is "-", in standardInput.
func readPathList(name string, standardInput io.Reader) ([]string, error) {
	source := standardInput
	if name != "-" {
		file, err := os.Open(name)
		if err != nil {
			return nil, fmt.Errorf("--files-from: %w", err)
		}
		defer file.Close()
		source = file
	}
	// PowerShell saves UTF-16. Without a byte order mark, the bytes are names and need not be UTF-8.
	content, err := io.ReadAll(transform.NewReader(source, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, fmt.Errorf("--files-from %q: %w", name, err)
	}
	return parsePathList(string(content)), nil
}

// parsePathList splits at line ends and at the NUL bytes of "find -print0". Spaces are part of a path.
func parsePathList(content string) (paths []string) {
	isListed := map[string]bool{}
	for line := range strings.FieldsFuncSeq(content, func(character rune) bool { return strings.ContainsRune("\n\r\x00", character) }) {
		// Concatenated lists have a byte order mark in the middle.
		if path := strings.TrimPrefix(line, byteOrderMark); strings.TrimSpace(path) != "" && !isListed[path] {
			isListed[path] = true
			paths = append(paths, path)
		}
	}
	return paths
}
