package cluster

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"regexp"
	"strconv"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

var (
	// namePattern keeps names usable as file names and in comma-separated arguments.
	namePattern       = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	serialPattern     = regexp.MustCompile(`^[0-9A-Fa-f]+(:[0-9A-Fa-f]+)*$`)
	generationPattern = regexp.MustCompile(fmt.Sprintf(`^([0-9a-f]{%d})?$`, GenerationLength))
	hostPattern       = regexp.MustCompile(`^[A-Za-z0-9._:%-]+$`)
)

// Validate returns a *tomlfile.FieldError for the first invalid field.
func (c *Config) Validate() error {
	err := cmp.Or(
		CheckName("name", c.Name),
		CheckRange("shard_count", c.ShardCount, fragment.MaxShardCount),
		CheckDuration("replacement_timeout", c.ReplacementTimeout),
		CheckDuration("scrub_pause", c.ScrubPause),
		CheckTrashRetention("trash_retention", c.TrashRetention),
		CheckPlacement(c.Placement),
	)
	if err != nil {
		return err
	}
	if !generationPattern.MatchString(c.Generation) {
		return tomlfile.NewFieldError("generation", "%q must be the %d hexadecimal digits that \"roamfs generation begin\" has written", c.Generation, GenerationLength)
	}
	for index, serial := range c.RevokedSerials {
		if !serialPattern.MatchString(serial) {
			return tomlfile.NewFieldError(fmt.Sprintf("revoked_serials[%d]", index), "%q must be a hexadecimal number", serial)
		}
	}
	used := usedValues{}
	for index, site := range c.Sites {
		if err := checkSite(fmt.Sprintf("sites[%d]", index), site, used); err != nil {
			return err
		}
	}
	for index, site := range c.RemovedSites {
		if err := checkRemovedSite(fmt.Sprintf("removed_sites[%d]", index), site, used); err != nil {
			return err
		}
	}
	if c.GetSite(RootSite) == nil && c.GetRemovedSite(RootSite) == nil {
		return tomlfile.NewFieldError("sites", "no site has number %d, which creates the root directory", RootSite)
	}
	return nil
}

// CheckName returns a *tomlfile.FieldError for field unless name can name a cluster, site or node.
func CheckName(field, name string) error {
	if name == "" {
		return tomlfile.NewFieldError(field, "is missing or empty")
	}
	if !namePattern.MatchString(name) {
		return tomlfile.NewFieldError(field, "%q must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// CheckRack returns a *tomlfile.FieldError for field unless rack is empty or a valid name.
func CheckRack(field, rack string) error {
	if rack == "" {
		return nil
	}
	return CheckName(field, rack)
}

// CheckPlacement returns a *tomlfile.FieldError unless placement is a value of Config.Placement.
func CheckPlacement(placement string) error {
	if placement != "" && placement != PlacementByDemand && placement != PlacementOnAccess {
		return tomlfile.NewFieldError("placement", "must be %q or %q, not %q", PlacementByDemand, PlacementOnAccess, placement)
	}
	return nil
}

// CheckDuration returns a *tomlfile.FieldError for field unless value is unset or at least 1 s.
func CheckDuration(field string, value tomlfile.Duration) error {
	if value.Duration != 0 && value.Duration < time.Second {
		return tomlfile.NewFieldError(field, "must be at least 1s, not %s", value)
	}
	return nil
}

// CheckTrashRetention is CheckDuration with an upper limit, below which no expiry time overflows.
func CheckTrashRetention(field string, value tomlfile.Duration) error {
	const maxRetention = 10 * 365 * 24 * time.Hour
	if value.Duration > maxRetention {
		return tomlfile.NewFieldError(field, "must be at most %s, not %s", maxRetention, value)
	}
	return CheckDuration(field, value)
}

func checkSite(field string, site Site, used usedValues) error {
	err := cmp.Or(
		CheckRange(field+".number", site.Number, fragment.MaxSite),
		used.addValue(field+".number", "site number", site.Number),
		CheckName(field+".name", site.Name),
		used.addValue(field+".name", "site name", site.Name),
	)
	if len(site.Nodes) == 0 {
		return cmp.Or(err, tomlfile.NewFieldError(field+".nodes", "site %q needs at least one [[sites.nodes]] table", site.Name))
	}
	if site.InitialPlacement > InitialPlacementSpread {
		return cmp.Or(err, tomlfile.NewFieldError(field+".initial_placement", "must be absent or %d, not %d", InitialPlacementSpread, site.InitialPlacement))
	}
	// Sites may use the same private LAN addresses.
	usedAddresses := usedValues{}
	for index, node := range site.Nodes {
		nodeField := fmt.Sprintf("%s.nodes[%d]", field, index)
		err = cmp.Or(err, checkNode(nodeField, node, used))
		if !node.IsRemoved {
			err = cmp.Or(err, usedAddresses.addValue(nodeField+".address", "address", node.Address))
		}
	}
	return err
}

func checkNode(field string, node Node, used usedValues) error {
	err := cmp.Or(
		CheckRange(field+".number", node.Number, math.MaxUint32),
		used.addValue(field+".number", "node number", node.Number),
		CheckName(field+".name", node.Name),
		used.addValue(field+".name", "node name", node.Name),
		checkAddress(field+".address", node.Address),
		CheckRack(field+".rack", node.Rack),
		CheckRack(field+".initial_rack", node.InitialRack),
	)
	if node.WANAddress == "" {
		return err
	}
	return cmp.Or(err, checkAddress(field+".wan_address", node.WANAddress))
}

// CheckRange returns a *tomlfile.FieldError for field unless value is between 1 and maximum.
func CheckRange(field string, value, maximum uint32) error {
	if value < 1 || value > maximum {
		return tomlfile.NewFieldError(field, "must be set to a number from 1 to %d, not %d", maximum, value)
	}
	return nil
}

func checkAddress(field, address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || !hostPattern.MatchString(host) {
		return tomlfile.NewFieldError(field, "%q must be host:port with a port from 1 to 65535, such as \"10.0.0.1:7400\"", address)
	}
	return nil
}

// usedValues maps the description of a value that must be unique to the field that holds it.
type usedValues map[string]string

func (u usedValues) addValue(field, kind string, value any) error {
	description := fmt.Sprintf("%s %v", kind, value)
	if otherField, ok := u[description]; ok {
		return tomlfile.NewFieldError(field, "%s is already used by %s", description, otherField)
	}
	u[description] = field
	return nil
}
