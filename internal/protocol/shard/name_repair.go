package shard

import (
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// repairNames reports which of repairs have taken effect.
func (recovery *siteRecovery) repairNames(repairs []*pb.NameRepair) []bool {
	isRepaired := make([]bool, len(repairs))
	recovery.scheduler.RunAll(len(repairs), func(index int) {
		if operations := planNameRepair(repairs[index]); operations != nil {
			result, failure := recovery.executor.executeRepair(operations...)
			isRepaired[index] = failure == nil && result.Code == pb.Code_CODE_OK
		}
	})
	return isRepaired
}

// planNameRepair returns nil for an invalid repair.
func planNameRepair(repair *pb.NameRepair) []*pb.Operation {
	entry, current, link := repair.Entry, repair.Current, repair.Link
	if checkEntry(repair.Directory, entry) != 0 || link != nil && fragment.CheckName(link.Directory, string(link.Name)) != 0 {
		return nil
	}
	removal := makeSetEntry(repair.Directory, entry.Name, nil, entry)
	if link == nil {
		return []*pb.Operation{removal}
	}
	operations := []*pb.Operation{
		makeSetEntry(link.Directory, link.Name, entry, nil),
		makeChangeLink(entry.Child, &pb.ParentLink{Directory: repair.Directory, Name: entry.Name}, link),
	}
	switch current.GetChild() {
	case 0:
		return operations
	case entry.Child:
		return append(operations, removal)
	}
	return append(operations, makeSetEntry(repair.Directory, entry.Name, current, current)) // This only checks that the name is taken.
}

// createRecoveryDirectory creates a directory in this shard, which must own its parent. It succeeds if the name exists.
func (recovery *siteRecovery) createRecoveryDirectory(template *pb.Inode) (failure *pb.Reply) {
	if len(template.GetLinks()) != 1 {
		return makeErrno(syscall.EINVAL)
	}
	link := template.Links[0]
	create := &pb.Create{Directory: link.Directory, Name: link.Name, Mode: syscall.S_IFDIR | template.Mode&0o7777}
	operations, errno := planCreate(create, &pb.Credentials{Uid: template.Uid, Gid: template.Gid}, &pb.Inode{Id: link.Directory})
	if errno != 0 {
		return makeErrno(errno)
	}
	result, failure := recovery.executor.executeRepair(operations...)
	if failure == nil && result.Code != pb.Code_CODE_OK && result.Errno != syscall.EEXIST {
		return &pb.Reply{Code: result.Code, Errno: uint32(result.Errno)}
	}
	return failure
}
