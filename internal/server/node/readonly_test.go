package node_test

import (
	"errors"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// listVariants returns a copy of message for each field of its oneof "kind", with an empty value in that field.
func listVariants[Message proto.Message](message Message) map[protoreflect.Name]Message {
	variants, fields := map[protoreflect.Name]Message{}, message.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range fields.Len() {
		variant, field := proto.CloneOf(message), fields.Get(index)
		variant.ProtoReflect().Set(field, variant.ProtoReflect().NewField(field))
		variants[field.Name()] = variant
	}
	return variants
}

// The test sends every kind of mutation, also those that are added later, as root and without a kernel's checks.
func TestReadOnlyMountChangesNothing(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2, NodesPerSite: 1})
	writer, reader := newTestMount(c, 1), newTestMountWithIdentity(c, pki.Identity{Role: pki.RoleMount, Site: 2, Name: "reader", IsReadOnly: true})
	file := writer.saveFiles(t, 1)[0]
	before, err := writer.getInode(file)
	requireNoError(t, err)

	mutations := listVariants(&pb.Mutation{Mount: reader.address.Mount, Site: 2, Sequence: 1, Floor: 1})
	for name, operation := range listVariants(&pb.Operation{Fragment: file}) {
		if name != "set_lock" && name != "commit_locks" && name != "settle" {
			mutations[name] = proto.CloneOf(mutations["update"])
			mutations[name].Kind = &pb.Mutation_Update{Update: operation}
		}
	}
	mutations["set_attributes"].GetUpdate().Kind = &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{IsFence: true, Size: new(uint64(0))}}
	requests := map[protoreflect.Name]*pb.Message{
		"move":        {Body: &pb.Message_Move{Move: &pb.Move{Fragments: []uint64{file}, DestinationSite: 2, Wait: true}}},
		"working set": {Body: &pb.Message_WorkingSet{WorkingSet: &pb.StoredWorkingSet{Name: []byte("scene"), Content: []byte("set")}}},
	}
	for name, mutation := range mutations {
		requests[name] = &pb.Message{Body: &pb.Message_Mutation{Mutation: mutation}}
	}
	treeRequests := listVariants(new(pb.TreeRequest))
	for _, name := range []protoreflect.Name{"create_draft", "freeze", "capture", "thaw", "add_references", "advance_copies", "change_batch"} {
		requests[name] = &pb.Message{Body: &pb.Message_TreeRequest{TreeRequest: treeRequests[name]}}
	}
	for name, request := range requests {
		request.Fragment = file
		if reply, err := reader.callShard(request); syscall.Errno(reply.GetErrno()) != syscall.EROFS {
			t.Errorf("%s returned %v, expected EROFS", name, err)
		}
	}
	claim := &pb.ExtentClaim{Extent: before.Slices[0].Extent, File: file, Fence: 1}
	if _, err := reader.extents.Put(t.Context(), claim, make([]byte, testFileLength)); !errors.Is(err, extentrpc.ErrInvalid) {
		t.Errorf("a put returned %v, expected %v", err, extentrpc.ErrInvalid)
	}

	requireNoError(t, reader.verifyFile(file))
	if after, err := writer.getInode(file); err != nil || !proto.Equal(after, before) {
		t.Errorf("the inode is {%v} (error %v), expected {%v}", after, err, before)
	}
}
