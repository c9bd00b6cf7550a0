package prefetch

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// TextProbeLength is the start of a file that tells whether it is text.
	TextProbeLength = 512
	// A file gives at most maxReferenceCount paths of at most maxReferenceLength bytes.
	maxReferenceCount  = 8192
	maxReferenceLength = 1024
	// wildcards begin the variable part of a name, as in <UDIM>, ####, %04d, $F4, * and {frame}.
	wildcards  = "<#%$*{"
	delimiters = "\"'`@=,;:|()[]}>" + wildcards
)

// reference is a path in a text. With isPrefix, its last component is only the start of some names.
type reference struct {
	path     string
	isPrefix bool
}

// IsText reports whether a file that begins with content has no NUL byte in its first TextProbeLength.
func IsText(content []byte) bool {
	return bytes.IndexByte(content[:min(len(content), TextProbeLength)], 0) < 0
}

var isDelimiter = func() (table [256]bool) {
	for character := range table {
		table[character] = character <= ' ' || strings.IndexByte(delimiters, byte(character)) >= 0
	}
	return table
}()

// scanReferences returns the distinct words of content that may be paths of files, in order. It knows no format: a wrong
// result names nothing that exists, or costs a transfer.
func scanReferences(content []byte) (references []reference) {
	if !IsText(content) {
		return nil
	}
	isKnown := map[string]bool{}
	for start := 0; start < len(content) && len(references) < maxReferenceCount; start++ {
		end := start
		for end < len(content) && !isDelimiter[content[end]] {
			end++
		}
		word, isPrefix := content[start:end], end < len(content) && strings.IndexByte(wildcards, content[end]) >= 0
		if start = end; mayBePath(word, isPrefix) && !isKnown[string(word)] {
			isKnown[string(word)], references = true, append(references, reference{string(word), isPrefix})
		}
	}
	return references
}

// mayBePath reports whether word ends in a name with an extension or, with isPrefix, has a directory and the start of a name.
func mayBePath(word []byte, isPrefix bool) bool {
	nameStart := bytes.LastIndexByte(word, '/') + 1
	name := word[nameStart:]
	if len(word) > maxReferenceLength || len(name) == 0 || isPrefix {
		return len(word) <= maxReferenceLength && len(name) > 0 && nameStart > 0
	}
	dotIndex := bytes.LastIndexByte(name, '.')
	first, _ := utf8.DecodeRune(name[dotIndex+1:])
	return dotIndex > 0 && unicode.IsLetter(first)
}
