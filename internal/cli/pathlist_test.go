package cli

import (
	"slices"
	"strings"
	"testing"
)

func TestReadPathList(t *testing.T) {
	for name, test := range map[string]struct {
		content  string
		expected []string
	}{
		"no final line end":      {"/a\nb c", []string{"/a", "b c"}},
		"Windows":                {"\uFEFF/a\r\n\r\n \t\r\n/b\r\n\uFEFF/a\r\n", []string{"/a", "/b"}},
		"UTF-16":                 {"\xff\xfe/\x00\xe9\x00\r\x00\n\x00b\x00", []string{"/é", "b"}},
		"NUL separators":         {"/a\x00/b \x00", []string{"/a", "/b "}},
		"name that is not UTF-8": {"/caf\xe9\n", []string{"/caf\xe9"}},
		"empty":                  {"", nil},
	} {
		if paths, err := readPathList("-", strings.NewReader(test.content)); err != nil || !slices.Equal(paths, test.expected) {
			t.Errorf("%s: got %q and %v, expected %q", name, paths, err, test.expected)
		}
	}
}

func FuzzParsePathList(f *testing.F) {
	f.Add("\uFEFF/a\r\n\n/a\x00b\xff")
	f.Fuzz(func(t *testing.T, content string) {
		paths := parsePathList(content)
		for index, path := range paths {
			if path == "" || strings.ContainsAny(path, "\r\n\x00") || !strings.Contains(content, path) || slices.Index(paths, path) != index {
				t.Fatalf("path %d of %q is %q", index, content, path)
			}
		}
	})
}
