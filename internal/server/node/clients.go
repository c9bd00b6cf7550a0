package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	maxClientInfoBytes   = 8 << 10
	maxClientReportBytes = 256 << 10
)

// clientTable maps the *transport.Conn of each client to the *pb.ClientInfo of its greeting. Entries end with their connection.
type clientTable struct{ infos sync.Map }

func (table *clientTable) recordInfo(conn *transport.Conn, info *pb.ClientInfo) {
	if info == nil || info.SizeVT() > maxClientInfoBytes {
		return
	}
	if _, isKnown := table.infos.LoadOrStore(conn, info.CloneVT()); !isKnown {
		context.AfterFunc(conn.Context(), func() { table.infos.Delete(conn) })
	}
}

func (table *clientTable) getInfo(conn *transport.Conn) *pb.ClientInfo {
	value, _ := table.infos.Load(conn)
	info, _ := value.(*pb.ClientInfo)
	return info
}

// listMounts returns the mount IDs that each connection is the route of requests for.
func (table *mountTable) listMounts() map[*transport.Conn][]uint64 {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	mounts := map[*transport.Conn][]uint64{}
	for route, conn := range table.connByRoute {
		if !route.isHeartbeat {
			mounts[conn] = append(mounts[conn], route.mount)
		}
	}
	return mounts
}

// listClients needs no other node, because each client connects to all nodes of its site.
func (node *Node) listClients(ctx context.Context, request *pb.ListClients) (*pb.AdminResponse, error) {
	query, response := request.GetQuery(), new(pb.AdminResponse)
	sampleDuration := time.Duration(query.GetSampleNs())
	if sampleDuration < 0 || sampleDuration > admin.MaxSampleDuration {
		return nil, fmt.Errorf("a sample of %v is outside 0 to %v", sampleDuration, admin.MaxSampleDuration)
	}
	ctx, cancel := context.WithTimeout(ctx, sampleDuration+admin.ClientQueryTimeout)
	defer cancel()
	isSelected := map[uint64]bool{}
	for _, mount := range request.GetMounts() {
		isSelected[mount] = true
	}
	var queries sync.WaitGroup
	for conn, mounts := range node.router.mounts.listMounts() {
		if conn.HasNodeCertificate() { // It takes the scheduled snapshots.
			continue
		}
		if len(isSelected) > 0 && !slices.ContainsFunc(mounts, func(mount uint64) bool { return isSelected[mount] }) {
			continue
		}
		identity := conn.GetPeerIdentity()
		client := &pb.ClientStatus{
			Mounts: slices.Sorted(slices.Values(mounts)), Name: identity.Name, Serial: conn.GetPeerSerial(), Address: conn.GetPeerHost(),
			HasRootSquash: identity.RootSquash, Info: node.router.clients.getInfo(conn),
		}
		if response.Clients = append(response.Clients, client); query != nil {
			queries.Go(func() { queryClient(ctx, conn, query, client) })
		}
	}
	queries.Wait()
	response.Clients = slices.DeleteFunc(response.Clients, func(client *pb.ClientStatus) bool {
		return sampleDuration > 0 && client.Error == "" && len(client.Report.Processes) == 0
	})
	return response, nil
}

// queryClient sets the report or the error of client.
func queryClient(ctx context.Context, conn *transport.Conn, query *pb.ClientQuery, client *pb.ClientStatus) {
	report := new(pb.ClientReport)
	encoded, err := conn.Call(ctx, transport.ServiceClient, state.Encode(query))
	if err == nil && len(encoded) > maxClientReportBytes {
		err = fmt.Errorf("its report has %d bytes, the limit is %d", len(encoded), maxClientReportBytes)
	} else if err == nil {
		err = schema.Decode(report, encoded)
	}
	if err != nil {
		client.Error = strings.ToValidUTF8(err.Error(), "?")
		return
	}
	client.Report = report
}
