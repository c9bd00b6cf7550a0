// Package tomlfile decodes TOML files that people edit. An error names the file, the line and the field.
// Unknown fields are errors; a UTF-8 byte order mark and CRLF line ends are accepted.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// FieldError is an invalid value of one field.
type FieldError struct {
	// Field is the field's path, with array indexes from 0: "sites[1].nodes[0].address".
	Field   string
	Message string
}

// NewFieldError returns a *FieldError with a formatted message.
func NewFieldError(field, format string, arguments ...any) error {
	return &FieldError{Field: field, Message: fmt.Sprintf(format, arguments...)}
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Message }

// Duration is a field written as a string with a unit, such as "150ms".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Document is a pointer to a struct with toml tags.
type Document interface {
	// Validate returns a *FieldError for the first invalid value.
	Validate() error
}

// Decode fills document from content and validates it. fileName appears only in errors.
func Decode(fileName string, content []byte, document Document) error {
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(document)
	if err == nil {
		err = document.Validate()
	}
	if err == nil {
		return nil
	}
	if fieldError, ok := errors.AsType[*FieldError](err); ok {
		return fmt.Errorf("%s:%d: %w", fileName, findLine(content, fieldError.Field), err)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: %s: unknown field", fileName, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	line := findErrorLine(content, document, err)
	return fmt.Errorf("%s:%d: in %q: %w", fileName, line, getLineText(content, line), err)
}

// findErrorLine returns the line of a decoding error. The decoder gives no position for a duration that is
// written as a number, so that is the end of the shortest prefix of content with the same error.
func findErrorLine(content []byte, document Document, err error) int {
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := decodeError.Position()
		return line
	}
	lines := slices.Collect(bytes.Lines(content))
	return sort.Search(len(lines), func(lineCount int) bool {
		prefixError := toml.Unmarshal(slices.Concat(lines[:lineCount]...), document)
		return prefixError != nil && prefixError.Error() == err.Error()
	})
}

// getLineText returns the start of the given line, counted from 1.
func getLineText(content []byte, line int) string {
	const maxLength = 80
	for text := range bytes.Lines(content) {
		if line--; line == 0 {
			return string(bytes.TrimSpace(text[:min(len(text), maxLength)]))
		}
	}
	return ""
}
