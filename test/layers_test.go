package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/guhl-pictures/roamfs/"

// layerRanks orders the layers. A package imports only its own layer and layers of a lower rank.
var layerRanks = map[string]int{
	"base": 1, "rpc": 2, "protocol": 3, "topology": 4, "server": 5, "mount": 5, "client": 6, "lab": 7, "cli": 8,
}

// protocolDependencies are the only packages of this module, apart from its own layer, that the protocol may import.
var protocolDependencies = []string{"internal/base/clock", "internal/base/format", "internal/base/kv", "internal/rpc/pb", "internal/rpc/schema"}

// inputOutputPackages, and the packages below them, do I/O.
var inputOutputPackages = []string{"os", "net", "io/ioutil", "github.com/cockroachdb/pebble"}

// listImports returns the imports of the non-test files of each package in internal/ and client/.
// The paths of this module lack modulePrefix.
func listImports(t *testing.T) map[string][]string {
	command := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../internal/...", "../client/...")
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	imports := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		paths := strings.Fields(line)
		imports[paths[0]] = paths[1:]
	}
	if len(imports["client"]) == 0 {
		t.Fatalf("go list reports no imports of package client:\n%s", output)
	}
	return imports
}

func getLayer(path string) string {
	layer, _, _ := strings.Cut(strings.TrimPrefix(path, "internal/"), "/")
	return layer
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	imports := listImports(t)
	for importer, paths := range imports {
		layer := getLayer(importer)
		if layerRanks[layer] == 0 {
			t.Errorf("package %s is in none of the layers %v", importer, layerRanks)
		}
		for _, path := range paths {
			if _, isOwn := imports[path]; isOwn && getLayer(path) != layer && layerRanks[getLayer(path)] >= layerRanks[layer] {
				t.Errorf("package %s imports %s, but layer %s is not below layer %s", importer, path, getLayer(path), layer)
			}
		}
	}
}

func TestProtocolImportsNoInputOutputPackage(t *testing.T) {
	imports := listImports(t)
	for importer, paths := range imports {
		if getLayer(importer) != "protocol" {
			continue
		}
		for _, path := range paths {
			_, isOwn := imports[path]
			if isOwn && getLayer(path) != "protocol" && !slices.Contains(protocolDependencies, path) {
				t.Errorf("package %s imports %s, which is none of %v", importer, path, protocolDependencies)
			}
			if slices.ContainsFunc(inputOutputPackages, func(root string) bool { return strings.HasPrefix(path+"/", root+"/") }) {
				t.Errorf("package %s imports %s, which does I/O", importer, path)
			}
		}
	}
}
