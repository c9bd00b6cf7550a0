package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// GetRemovedSite returns the removed site with the given number, or nil.
func (c *Config) GetRemovedSite(number uint32) *Site {
	return findElement(c.RemovedSites, func(site Site) bool { return site.Number == number })
}

// GetRemovedSiteMask returns the bit set of the numbers of RemovedSites.
func (c *Config) GetRemovedSiteMask() (siteMask uint32) {
	for _, site := range c.RemovedSites {
		siteMask |= 1 << site.Number
	}
	return siteMask
}

// RemoveSites moves the sites in the bit set siteMask to RemovedSites. It changes no element of the
// previous slices, which a copy of c may share.
func (c *Config) RemoveSites(siteMask uint32) {
	for _, number := range fragment.ListSites(siteMask &^ c.GetRemovedSiteMask()) {
		c.RemovedSites = append(slices.Clip(c.RemovedSites), *cmp.Or(c.GetSite(number), &Site{Number: number}))
		c.Sites = slices.DeleteFunc(slices.Clone(c.Sites), func(site Site) bool { return site.Number == number })
	}
}

// GetNextSiteNumber returns the number above those of all sites, removed ones included.
func (c *Config) GetNextSiteNumber() uint32 {
	return slices.Max(slices.Concat([]uint32{0}, c.GetSiteNumbers(), fragment.ListSites(c.GetRemovedSiteMask()))) + 1
}

// GetNextNodeNumber returns the number above those of all nodes, removed ones included.
func (c *Config) GetNextNodeNumber() uint32 {
	var highest uint32
	for _, site := range slices.Concat(c.Sites, c.RemovedSites) {
		for _, node := range site.Nodes {
			highest = max(highest, node.Number)
		}
	}
	return highest + 1
}

func checkRemovedSite(field string, site Site, used usedValues) error {
	err := cmp.Or(CheckRange(field+".number", site.Number, fragment.MaxSite), used.addValue(field+".number", "site number", site.Number))
	for index, node := range site.Nodes {
		err = cmp.Or(err, used.addValue(fmt.Sprintf("%s.nodes[%d].number", field, index), "node number", node.Number))
	}
	return err
}
