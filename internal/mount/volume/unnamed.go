package volume

import (
	"context"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// CreateUnnamed is open(2) with O_TMPFILE in directory. The file is deleted once nothing refers to it, unless Link has given it a name.
func (volume *Volume) CreateUnnamed(ctx context.Context, caller *pb.Credentials, directory uint64, mode uint32, flags int) (Attributes, *Handle, error) {
	if err := volume.checkOpen(); err != nil {
		return Attributes{}, nil, err
	}
	create := &pb.Create{Directory: directory, Mode: syscall.S_IFREG | mode&permissionMask, IsUnnamed: true}
	reply, err := volume.sendMutation(ctx, &pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Create{Create: create}})
	if err != nil {
		return Attributes{}, nil, err
	}
	handle := volume.newHandle(caller, reply.Created, flags)
	attributes, err := volume.getResultAttributes(ctx, reply, reply.Created)
	if err != nil {
		handle.closeState()
		return Attributes{}, nil, err
	}
	return attributes, handle, nil
}
