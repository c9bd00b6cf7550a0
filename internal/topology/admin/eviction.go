package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// disconnectionTimeout includes the time in which a node checks its connections.
	disconnectionTimeout      = 10 * time.Second
	disconnectionPollInterval = 100 * time.Millisecond
)

// EvictionResult is that of Evict.
type EvictionResult struct {
	// Name and Site identify the revoked certificates.
	Name string `json:"name"`
	Site string `json:"site"`
	// Disconnected has the clients that were using them.
	Disconnected []ConnectedClient `json:"disconnected"`
	// IsPending states that the site was unreachable. The others deliver the eviction when it returns.
	IsPending bool `json:"pending"`
	// Unreachable has the sites that have not stored it.
	Unreachable []SiteFailure `json:"unreachable"`
}

func (connected *ConnectedClient) matchesTarget(target string) bool {
	return target == connected.Name || target == connected.Host || target == connected.Address || strings.EqualFold(target, connected.Serial) ||
		slices.Contains(connected.MountIDs, target)
}

// findEvictionTarget returns the name and the site of the certificate that target stands for. siteName may be empty. A client chooses
// its host name, so a certificate's name takes precedence.
func (client *Client) findEvictionTarget(list ClientList, target, siteName string) (*pb.Eviction, error) {
	matches := slices.DeleteFunc(slices.Clone(list.Clients), func(other ConnectedClient) bool {
		return !other.matchesTarget(target) || siteName != "" && other.Site != siteName
	})
	if slices.ContainsFunc(matches, func(other ConnectedClient) bool { return other.Name == target }) {
		matches = slices.DeleteFunc(matches, func(other ConnectedClient) bool { return other.Name != target })
	}
	if len(matches) == 0 {
		if siteName == "" || net.ParseIP(target) != nil {
			return nil, fmt.Errorf("no connected client of a reachable site has the name, host, address, serial or mount ID %q; "+
				"for any other, give the name of its certificate and --site", target)
		}
		site, err := client.GetConfig().FindSiteNumber(siteName)
		return &pb.Eviction{Site: site, Name: target}, err
	}
	first := matches[0]
	for _, other := range list.Clients {
		hasSameCertificate := other.Name == first.Name && other.SiteNumber == first.SiteNumber
		isMatch := slices.ContainsFunc(matches, func(match ConnectedClient) bool { return match.Status == other.Status })
		if isMatch && !hasSameCertificate {
			return nil, fmt.Errorf("%q stands for both %q at %s and %q at %s; give the name of one certificate, and --site", target, first.Name, first.Site, other.Name, other.Site)
		}
		if hasSameCertificate && !isMatch && other.Address != first.Address {
			return nil, fmt.Errorf("the certificate of %q is also in use at %s; evict %q to disconnect all its holders", target, other.Address, first.Name)
		}
	}
	return &pb.Eviction{Site: first.SiteNumber, Name: first.Name}, nil
}

// Evict revokes the mount certificates of the client target that exist now, also those that it does not use. siteName may be
// empty. If that site is reachable, Evict returns once its running nodes have disconnected the client.
func (client *Client) Evict(ctx context.Context, target, siteName string) (EvictionResult, error) {
	list := client.ListAllClients(ctx)
	eviction, err := client.findEvictionTarget(list, target, siteName)
	if err != nil {
		return EvictionResult{}, err
	}
	// A certificate has its time in seconds, so one that is issued after this call must get a later second.
	now := time.Now()
	eviction.TimeNs = now.UnixNano()
	defer func() { _ = clock.SleepFor(ctx, time.Until(now.Truncate(time.Second).Add(time.Second))) }() // An interruption changes no result.
	isEvicted := func(other ConnectedClient) bool {
		return other.Name == eviction.Name && other.SiteNumber == eviction.Site
	}
	result := EvictionResult{
		Name: eviction.Name, Site: client.GetSiteName(eviction.Site), IsPending: true, Unreachable: []SiteFailure{},
		Disconnected: slices.DeleteFunc(list.Clients, func(other ConnectedClient) bool { return !isEvicted(other) }),
	}
	var siteMap *pb.SiteMap
	failures := askAllSites(client, func(site uint32) (failure SiteFailure) {
		name := client.GetSiteName(site)
		if index := slices.IndexFunc(list.Unreachable, func(other SiteFailure) bool { return other.Site == name }); index >= 0 {
			return list.Unreachable[index]
		}
		changed, err := client.commitChange(ctx, site, &pb.MembershipChange{Evictions: []*pb.Eviction{eviction}})
		if err != nil {
			return SiteFailure{Site: name, Error: err.Error()}
		}
		if site == eviction.Site {
			siteMap = changed
		}
		return failure
	})
	siteCount := len(failures)
	result.Unreachable = slices.DeleteFunc(failures, func(failure SiteFailure) bool { return failure.Error == "" })
	if len(result.Unreachable) == siteCount {
		return result, fmt.Errorf("no site has stored the eviction: %s", result.Unreachable[0].Error)
	}
	if result.IsPending = siteMap == nil; result.IsPending {
		return result, nil
	}
	return result, client.waitForDisconnection(ctx, siteMap, isEvicted)
}

// waitForDisconnection skips the nodes that do not answer. Each gets the map from its peers when it returns.
func (client *Client) waitForDisconnection(ctx context.Context, siteMap *pb.SiteMap, isEvicted func(ConnectedClient) bool) error {
	deadline, failures := time.Now().Add(disconnectionTimeout), make([]error, len(siteMap.Nodes))
	var waits sync.WaitGroup
	for index, node := range siteMap.Nodes {
		waits.Go(func() {
			for ctx.Err() == nil {
				if clients, _ := client.listClientsAt(ctx, siteMap.Site, node.Number, new(pb.ListClients)); !slices.ContainsFunc(clients, isEvicted) {
					return
				}
				if time.Now().After(deadline) {
					failures[index] = fmt.Errorf("node %q still admits the client after %v: check that its certificate was not issued by a clock ahead of this machine's",
						client.GetNodeName(node.Number), disconnectionTimeout)
					return
				}
				_ = clock.SleepFor(ctx, disconnectionPollInterval) // The loop checks ctx.
			}
		})
	}
	waits.Wait()
	return cmp.Or(ctx.Err(), errors.Join(failures...))
}
