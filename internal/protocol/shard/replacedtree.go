package shard

import (
	"maps"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// checkReplacedTree repeats the freezes of all directories in the tree that a mutation with root squash replaces. Their
// owners thereby check that the caller may empty them. A modified client could freeze only the top, and have the rest deleted.
func (server *mutationServer) checkReplacedTree(mutation *pb.Mutation) (failure *pb.Reply) {
	publish := mutation.GetPublish()
	if !mutation.Credentials.GetIsSquashed() || publish.GetReplaced() == 0 || fragment.IsSealed(publish.Replaced) {
		return nil
	}
	pending := []*pb.FreezeTarget{{Fragment: publish.Replaced, ReplacedDirectories: []uint64{publish.Directory}}}
	for len(pending) > 0 && failure == nil {
		targetsByShard := map[uint32][]*pb.FreezeTarget{}
		for _, target := range pending {
			shard := fragment.GetShard(target.Fragment)
			targetsByShard[shard] = append(targetsByShard[shard], target)
		}
		shards := slices.Sorted(maps.Keys(targetsByShard))
		pending = nil
		server.scheduler.RunAll(len(shards), func(index int) {
			for targets := range slices.Chunk(targetsByShard[shards[index]], maxTreeBatchLength) {
				next, reply := server.freezeDirectories(mutation.Credentials, &pb.FreezeTree{Draft: publish.Draft, Targets: targets})
				if pending = append(pending, next...); reply != nil {
					failure = reply
					return
				}
			}
		})
	}
	return failure
}

// freezeDirectories returns the subdirectories of the targets of freeze, and the targets that need another request.
func (server *mutationServer) freezeDirectories(caller *pb.Credentials, freeze *pb.FreezeTree) (next []*pb.FreezeTarget, failure *pb.Reply) {
	first := freeze.Targets[0].Fragment
	request := &pb.TreeRequest{Credentials: caller, Kind: &pb.TreeRequest_Freeze{Freeze: freeze}}
	reply := server.rpc.callShard(server.getLocalAddress(first), makeTreeMessage(first, request))
	switch {
	case reply.Code == pb.Code_CODE_GONE:
		return nil, makeErrno(syscall.ESTALE)
	case reply.Code != pb.Code_CODE_OK:
		return nil, reply
	case reply.Tree.GetErrno() != 0:
		return nil, makeErrno(syscall.Errno(reply.Tree.Errno))
	}
	isFrozen := map[uint64]bool{}
	for _, grant := range reply.Grants {
		isFrozen[grant.Inode.Id] = true
		for _, entry := range grant.Entries {
			if fragment.IsDirectory(entry.Child) {
				next = append(next, &pb.FreezeTarget{Fragment: entry.Child, ReplacedDirectories: []uint64{grant.Inode.Id}})
			}
		}
	}
	return append(next, slices.DeleteFunc(slices.Clone(freeze.Targets), func(target *pb.FreezeTarget) bool { return isFrozen[target.Fragment] })...), nil
}
