package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// ClientQueryTimeout is how long a node waits for a client's report, after its sample.
	ClientQueryTimeout = 2 * time.Second
	// MaxSampleDuration bounds pb.ClientQuery.sample_ns.
	MaxSampleDuration = time.Minute
)

// ConnectedClient is a process with a connection to its site: a mount, or a program with the Go client.
type ConnectedClient struct {
	// Name and Serial are those of the certificate.
	Name          string `json:"name"`
	Site          string `json:"site"`
	Serial        string `json:"serial"`
	Address       string `json:"address"`
	HasRootSquash bool   `json:"root_squash"`
	// MountIDs are those in the nodes' logs.
	MountIDs []string `json:"mount_ids"`
	// The client states these itself.
	Host       string `json:"host"`
	MountPoint string `json:"mount_point,omitempty"`
	Program    string `json:"program"`
	Process    uint32 `json:"pid"`
	User       uint32 `json:"uid"`
	Version    string `json:"version,omitempty"`

	SiteNumber uint32           `json:"-"`
	Status     *pb.ClientStatus `json:"-"`
}

// SiteFailure is why a result lacks a site, or one of its nodes or clients.
type SiteFailure struct {
	Site   string `json:"site"`
	Node   string `json:"node,omitempty"`
	Client string `json:"client,omitempty"`
	Error  string `json:"error"`
}

// ClientList is sorted by site, name and host.
type ClientList struct {
	Clients     []ConnectedClient `json:"clients"`
	Unreachable []SiteFailure     `json:"unreachable"`
}

// FormatMountID returns the form of ConnectedClient.MountIDs.
func FormatMountID(mount uint64) string { return fmt.Sprintf("%x", mount) }

// ListClients asks all sites at once. getRequest may return nil to skip a site.
func (client *Client) ListClients(ctx context.Context, getRequest func(site uint32) *pb.ListClients) ClientList {
	list := ClientList{Clients: []ConnectedClient{}, Unreachable: []SiteFailure{}}
	for _, answer := range askAllSites(client, func(site uint32) (answer ClientList) {
		request := getRequest(site)
		if request == nil {
			return answer
		}
		_, err := client.GetSiteMap(ctx, site) // The map names the sites that the cluster file lacks.
		if err == nil {
			answer.Clients, err = client.listClientsAt(ctx, site, 0, request)
		}
		if err != nil {
			answer.Unreachable = []SiteFailure{{Site: client.GetSiteName(site), Error: err.Error()}}
		}
		return answer
	}) {
		list.Clients, list.Unreachable = append(list.Clients, answer.Clients...), append(list.Unreachable, answer.Unreachable...)
	}
	return list
}

// ListAllClients is ListClients without a selection or a query.
func (client *Client) ListAllClients(ctx context.Context) ClientList {
	return client.ListClients(ctx, func(uint32) *pb.ListClients { return new(pb.ListClients) })
}

// listClientsAt asks node, or any node of site if that is 0.
func (client *Client) listClientsAt(ctx context.Context, site, node uint32, request *pb.ListClients) (clients []ConnectedClient, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout+ClientQueryTimeout+time.Duration(request.Query.GetSampleNs()))
	defer cancel()
	response, err := client.Call(ctx, &pb.AdminRequest{Site: site, Node: node, Kind: &pb.AdminRequest_ListClients{ListClients: request}})
	for _, status := range response.GetClients() {
		info := status.Info
		connected := ConnectedClient{
			Name: status.Name, Site: client.GetSiteName(site), SiteNumber: site, Serial: status.Serial, Address: status.Address, HasRootSquash: status.HasRootSquash,
			Host: string(info.GetHost()), MountPoint: string(info.GetMountPoint()), Program: string(info.GetProgram()), Process: info.GetProcess(), User: info.GetUser(),
			Version: string(info.GetVersion()), Status: status,
		}
		for _, mount := range status.Mounts {
			connected.MountIDs = append(connected.MountIDs, FormatMountID(mount))
		}
		clients = append(clients, connected)
	}
	slices.SortFunc(clients, func(left, right ConnectedClient) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Host, right.Host), cmp.Compare(left.Process, right.Process))
	})
	return clients, err
}
