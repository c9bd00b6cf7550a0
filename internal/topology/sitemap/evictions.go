package sitemap

import (
	"errors"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A mount's certificate works only at its own site, so only that must know of its eviction. The other sites store it too, and deliver it
// when they reach that site. An eviction names no serial number, which nobody knows while the site is cut off.

func findEviction(evictions []*pb.Eviction, like *pb.Eviction) int {
	return slices.IndexFunc(evictions, func(known *pb.Eviction) bool { return known.Site == like.GetSite() && known.Name == like.GetName() })
}

// HasEviction reports whether siteMap refuses all certificates that eviction does.
func HasEviction(siteMap *pb.SiteMap, eviction *pb.Eviction) bool {
	index := findEviction(siteMap.GetEvictions(), eviction)
	return index >= 0 && siteMap.Evictions[index].TimeNs >= eviction.TimeNs
}

// AddEvictions changes siteMap in place.
func AddEvictions(siteMap *pb.SiteMap, evictions []*pb.Eviction) error {
	for _, added := range evictions {
		if added.GetSite() == 0 || added.Name == "" {
			return errors.New("an eviction needs a site and a name")
		}
		if index := findEviction(siteMap.Evictions, added); index < 0 {
			siteMap.Evictions = append(siteMap.Evictions, added.CloneVT())
		} else {
			siteMap.Evictions[index].TimeNs = max(siteMap.Evictions[index].TimeNs, added.TimeNs)
		}
	}
	return nil
}
