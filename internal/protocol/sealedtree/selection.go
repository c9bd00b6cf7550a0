package sealedtree

import (
	"strings"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// selection has the selected names of a directory, each with the selection below it. nil selects everything.
type selection map[string]selection

// newSelection selects each of paths with all that is below it, and the directories above it. The empty path is the top directory.
func newSelection(paths []string) selection {
	top := selection{}
	for _, path := range paths {
		if path == "" {
			return nil
		}
		top.addPath(path)
	}
	return top
}

func (selected selection) addPath(path string) {
	for directory := selected; directory != nil; {
		name, rest, hasRest := strings.Cut(path, "/")
		child, isListed := directory[name]
		if !hasRest {
			child = nil
		} else if !isListed {
			child = selection{}
		}
		directory[name], directory, path = child, child, rest
	}
}

// filterEntries removes the entries of directory that are not selected.
func (selected selection) filterEntries(directory *pb.SealedNode) {
	if selected == nil {
		return
	}
	removeEntries(directory, func(entry *pb.Entry) bool {
		_, isSelected := selected[string(entry.Name)]
		return !isSelected
	})
}
