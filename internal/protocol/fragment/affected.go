package fragment

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ListAffected returns the distinct existing fragments that mutation changes. The owner of the
// first one coordinates the mutation.
func ListAffected(mutation *pb.Mutation) []uint64 {
	var candidates []uint64
	switch kind := mutation.Kind.(type) {
	case *pb.Mutation_Create:
		candidates = []uint64{kind.Create.GetDirectory()}
	case *pb.Mutation_Link:
		candidates = []uint64{kind.Link.GetDirectory(), kind.Link.GetEntry().GetChild()}
	case *pb.Mutation_Remove:
		candidates = []uint64{kind.Remove.GetDirectory(), kind.Remove.GetEntry().GetChild()}
	case *pb.Mutation_Rename:
		rename := kind.Rename
		candidates = []uint64{
			rename.GetTargetDirectory(), rename.GetSourceDirectory(),
			rename.GetSource().GetChild(), rename.GetTarget().GetChild(),
		}
	case *pb.Mutation_Publish:
		candidates = []uint64{kind.Publish.GetDirectory(), kind.Publish.GetDraft(), kind.Publish.GetReplaced()}
	case *pb.Mutation_Update:
		candidates = []uint64{kind.Update.GetFragment()}
	}
	var affected []uint64
	for _, id := range candidates {
		if id != 0 && !slices.Contains(affected, id) {
			affected = append(affected, id)
		}
	}
	return affected
}

// ListChangedNames returns the names of directory that mutation changes.
func ListChangedNames(mutation *pb.Mutation, directory uint64) []string {
	var names []string
	add := func(parent uint64, name []byte) {
		if parent == directory {
			names = append(names, string(name))
		}
	}
	switch kind := mutation.Kind.(type) {
	case *pb.Mutation_Create:
		if !kind.Create.GetIsUnnamed() {
			add(kind.Create.GetDirectory(), kind.Create.GetName())
		}
	case *pb.Mutation_Link:
		add(kind.Link.GetDirectory(), kind.Link.GetEntry().GetName())
	case *pb.Mutation_Remove:
		add(kind.Remove.GetDirectory(), kind.Remove.GetEntry().GetName())
	case *pb.Mutation_Rename:
		add(kind.Rename.GetSourceDirectory(), kind.Rename.GetSource().GetName())
		add(kind.Rename.GetTargetDirectory(), kind.Rename.GetTarget().GetName())
	case *pb.Mutation_Publish:
		add(kind.Publish.GetDirectory(), kind.Publish.GetName())
	}
	return names
}
