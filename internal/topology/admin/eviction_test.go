package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestEvictionTargetIsOneCertificateWithoutOtherHolders(t *testing.T) {
	client := NewForwardingClient(nil, &cluster.Config{Sites: []cluster.Site{{Number: 1, Name: "paris"}, {Number: 2, Name: "tokyo"}}})
	list := ClientList{Unreachable: []SiteFailure{{Site: "tokyo"}}}
	for _, fields := range []string{"1 farm blade1 10.0.0.1", "1 farm blade2 10.0.0.2", "1 desk laptop 10.0.0.3", "2 desk tower 10.1.0.1", "2 spoofer farm 10.1.0.2"} {
		connected := ConnectedClient{Status: new(pb.ClientStatus)}
		if _, err := fmt.Sscan(fields, &connected.SiteNumber, &connected.Name, &connected.Host, &connected.Address); err != nil {
			t.Fatal(err)
		}
		connected.Site = client.GetSiteName(connected.SiteNumber)
		list.Clients = append(list.Clients, connected)
	}
	for _, test := range []struct{ target, site, expected string }{
		{"farm", "", "1 farm"}, {"laptop", "", "1 desk"}, {"10.1.0.1", "", "2 desk"}, {"desk", "tokyo", "2 desk"}, {"offline", "tokyo", "2 offline"},
		{"blade1", "", "also in use at 10.0.0.2"}, {"desk", "", "stands for both"}, {"offline", "", "no connected client"}, {"offline", "rome", "rome"},
		{"10.1.0.9", "tokyo", "no connected client"},
	} {
		eviction, err := client.findEvictionTarget(list, test.target, test.site)
		actual := fmt.Sprint(eviction.GetSite(), " ", eviction.GetName())
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%q at %q gives %q, expected %q", test.target, test.site, actual, test.expected)
		}
	}
}
