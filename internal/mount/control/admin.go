package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	// getClusterFile returns the mount's cluster file.
	getClusterFile Method[struct{}, []byte] = "get_cluster_file"
	// callAdmin takes an encoded pb.AdminRequest and returns an encoded pb.AdminResponse.
	callAdmin Method[[]byte, []byte] = "call_admin"
)

// RegisterAdmin lets commands make admin calls with the mount's certificate, through client. The
// commands do the rest of the work, so an audit's memory is not the mount's.
func RegisterAdmin(server *Server, client *admin.Client) {
	Register(server, getClusterFile, func(context.Context, *Call, struct{}) ([]byte, error) {
		return client.GetConfig().Format(), nil
	})
	Register(server, callAdmin, func(ctx context.Context, call *Call, encoded []byte) ([]byte, error) {
		request := &pb.AdminRequest{}
		if err := schema.Decode(request, encoded); err != nil {
			return nil, fmt.Errorf("decode admin request: %w", err)
		}
		if _, isQuery := request.Kind.(*pb.AdminRequest_Query); !isQuery && !call.IsPrivileged() {
			return nil, errors.New("reading stored state reveals every file name, so only root and the user who mounted may do it, and not under root squash")
		}
		if request.GetRecoverShard() != nil || request.GetReplaceReplica() != nil {
			if err := call.mount.checkWritable(); err != nil {
				return nil, err
			}
		}
		response, err := client.Call(ctx, request)
		if err != nil {
			return nil, err
		}
		if !call.IsPrivileged() {
			admin.HideProtectedNames(response)
		}
		return response.MarshalVT()
	})
}

// NewAdminClient returns a client whose calls are made by the process of the mount containing path.
func NewAdminClient(ctx context.Context, path string) (*admin.Client, error) {
	content, err := getClusterFile.Invoke(ctx, path, struct{}{}, nil)
	if err != nil {
		return nil, err
	}
	config, err := cluster.Parse("the mount's cluster file", content)
	if err != nil {
		return nil, err
	}
	return admin.NewForwardingClient(func(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
		encoded, err := request.MarshalVT()
		if err != nil {
			return nil, err
		}
		if encoded, err = callAdmin.Invoke(ctx, path, encoded, nil); err != nil {
			return nil, errors.Unwrap(err) // The failure does not concern path.
		}
		return admin.DecodeResponse(encoded)
	}, config), nil
}
