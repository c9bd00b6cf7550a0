package tomlfile

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// findLine returns the line that sets field in the valid TOML document content. For a field that is
// not set, it returns the line of the nearest enclosing table.
func findLine(content []byte, field string) int {
	index := fieldIndex{offsets: map[string]uint32{}, arrayLengths: map[string]int{}}
	index.addDocument(content)
	for {
		if offset, ok := index.offsets[field]; ok {
			return 1 + bytes.Count(content[:offset], []byte("\n"))
		}
		separator := strings.LastIndexAny(field, ".[")
		if separator < 0 {
			return 1
		}
		field = field[:separator]
	}
}

// fieldIndex records where each field of a document is set. Its keys are paths as in FieldError.
type fieldIndex struct {
	offsets map[string]uint32
	// arrayLengths counts the [[table]] headers seen so far for each array of tables.
	arrayLengths map[string]int
}

func (x *fieldIndex) addDocument(content []byte) {
	var parser unstable.Parser
	parser.Reset(content)
	table := ""
	for parser.NextExpression() {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue {
			x.addKeyValue(table, expression)
			continue
		}
		path, offset := x.resolveKey("", expression)
		if expression.Kind == unstable.ArrayTable {
			x.arrayLengths[path]++
		}
		table = x.selectLastElement(path)
		x.offsets[table] = offset
	}
}

func (x *fieldIndex) addKeyValue(table string, keyValue *unstable.Node) {
	path, offset := x.resolveKey(table, keyValue)
	x.offsets[path] = offset
	x.addValue(path, keyValue.Value())
}

func (x *fieldIndex) addValue(path string, value *unstable.Node) {
	if value.Kind == unstable.InlineTable {
		x.offsets[path] = value.Raw.Offset
		for children := value.Children(); children.Next(); {
			x.addKeyValue(path, children.Node())
		}
	}
	if value.Kind == unstable.Array {
		for index, children := 0, value.Children(); children.Next(); index++ {
			x.addValue(fmt.Sprintf("%s[%d]", path, index), children.Node())
		}
	}
}

// resolveKey returns the path and the byte offset of node's dotted key, which is relative to table.
func (x *fieldIndex) resolveKey(table string, node *unstable.Node) (path string, offset uint32) {
	path = table
	for parts := node.Key(); parts.Next(); {
		if path != "" {
			path = x.selectLastElement(path) + "."
		}
		path += string(parts.Node().Data)
		offset = parts.Node().Raw.Offset
	}
	return path, offset
}

// selectLastElement appends the index of the last element if path is an array of tables.
func (x *fieldIndex) selectLastElement(path string) string {
	if length := x.arrayLengths[path]; length > 0 {
		return fmt.Sprintf("%s[%d]", path, length-1)
	}
	return path
}
