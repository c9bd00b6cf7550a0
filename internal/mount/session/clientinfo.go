package session

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// ActivitySampler returns the processes that use the tree at root until ctx ends.
type ActivitySampler func(ctx context.Context, root string) []*pb.ProcessReport

func newClientInfo() *pb.ClientInfo {
	host, _ := os.Hostname() // The nodes also show the address.
	return &pb.ClientInfo{Host: []byte(host), Process: uint32(os.Getpid()), User: uint32(os.Geteuid()), Program: []byte(filepath.Base(os.Args[0]))}
}

// DescribeMount adds to what "roamfs clients" shows, and makes the process dial its lanes early. It must precede the first session.
func (connection *Connection) DescribeMount(mountPoint, version string, sample ActivitySampler) {
	connection.info.MountPoint, connection.info.Version = []byte(mountPoint), []byte(version)
	connection.sampler.Store(&sample)
	for _, node := range connection.GetConfig().GetSite(connection.identity.Site).Nodes {
		if connection.getPeer(node.Number, transport.LaneControl).GetConn() != nil {
			connection.dialMountLanes(node.Number)
		}
	}
}

// GetHost returns the name of this machine.
func (connection *Connection) GetHost() []byte { return connection.info.Host }

// serveClientQuery is the handler of transport.ServiceClient.
func (connection *Connection) serveClientQuery(ctx context.Context, _ *transport.Conn, payload []byte) (transport.Payload, error) {
	query, report := new(pb.ClientQuery), new(pb.ClientReport)
	if err := schema.Decode(query, payload); err != nil {
		return transport.Payload{}, err
	}
	for _, process := range query.Processes {
		if described := procfs.Thread(process).DescribeProcess(); described != nil {
			report.Processes = append(report.Processes, described)
		}
	}
	if query.SampleNs > 0 {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(query.SampleNs))
		defer cancel()
		if sample := connection.sampler.Load(); sample != nil {
			report.Processes = (*sample)(ctx, string(query.Path))
		} else {
			report.Processes = connection.sampleRequests(ctx)
		}
	}
	return transport.NewPayload(state.Encode(report)), nil
}

// sampleRequests is the ActivitySampler of a Go client. It counts the requests to the shards, whatever their paths.
func (connection *Connection) sampleRequests(ctx context.Context) []*pb.ProcessReport {
	countsBefore := map[*Session]uint64{}
	for _, session := range connection.listSessions() {
		countsBefore[session] = session.GetRequestCount()
	}
	<-ctx.Done()
	report := &pb.ProcessReport{Process: connection.info.Process, User: connection.info.User, Program: connection.info.Program}
	for _, session := range connection.listSessions() {
		report.RequestCount += session.GetRequestCount() - countsBefore[session]
	}
	if report.RequestCount == 0 {
		return nil
	}
	return []*pb.ProcessReport{report}
}
