package gateway

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	// permanentCandidateCount is the first choice and its standby.
	permanentCandidateCount = 2
	// searchTicks is how long a further node is tried while no candidate is healthy.
	searchTicks = 15
)

type nodeAddress struct {
	node    uint32
	address string
}

// rankNodes orders the nodes of site by rendezvous hash for its link to otherSite, with the addresses
// that fromSite dials.
func rankNodes(config *cluster.Config, fromSite, site, otherSite uint32) []nodeAddress {
	var ranking []nodeAddress
	for _, node := range config.GetSite(site).Nodes {
		if !node.IsRemoved {
			ranking = append(ranking, nodeAddress{node.Number, config.GetDialAddress(fromSite, node.Number)})
		}
	}
	getWeight := func(entry nodeAddress) uint64 {
		return xxh3.Hash(binary.LittleEndian.AppendUint64(nil, uint64(otherSite)<<32|uint64(entry.node)))
	}
	slices.SortFunc(ranking, func(a, b nodeAddress) int { return cmp.Compare(getWeight(a), getWeight(b)) })
	return ranking
}

type candidate interface {
	getAddress() nodeAddress
	isHealthy() bool
}

// candidateSet holds the nodes of a ranking that are monitored: always the first two and, while
// neither is healthy, one more, which rotates through the rest until it finds a healthy node.
type candidateSet[Candidate candidate] struct {
	ranking []nodeAddress
	// members are in the order of ranking.
	members []Candidate
	// failedTicks counts the ticks without a healthy member since a permanent one was last healthy.
	failedTicks int
}

// runTick updates members and returns those that it removed.
func (set *candidateSet[Candidate]) runTick(create func(nodeAddress) Candidate) (removed []Candidate) {
	expected := slices.Clone(set.ranking[:min(len(set.ranking), permanentCandidateCount)])
	healthyIndex := slices.IndexFunc(set.members, Candidate.isHealthy)
	if healthyIndex >= 0 && slices.Contains(expected, set.members[healthyIndex].getAddress()) {
		set.failedTicks = 0
	} else if rest := set.ranking[len(expected):]; len(rest) > 0 && len(set.members) > 0 {
		if healthyIndex < 0 {
			set.failedTicks++
		}
		expected = append(expected, rest[set.failedTicks/searchTicks%len(rest)])
	}
	removed, set.members = set.members, make([]Candidate, len(expected))
	for index, address := range expected {
		if found := slices.IndexFunc(removed, func(c Candidate) bool { return c.getAddress() == address }); found >= 0 {
			set.members[index] = removed[found]
			removed = slices.Delete(removed, found, found+1)
		} else {
			set.members[index] = create(address)
		}
	}
	return removed
}
