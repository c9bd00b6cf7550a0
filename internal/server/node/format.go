package node

import (
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// A node carries out the stages of "roamfs upgrade finalize" when its site map has them. It also learns of an active format from the
// messages and rows of shards, and its site then stores that in its map. So a new site, a new cluster, and a site that an
// interrupted command has missed need no command. Package format states the invariant.

// applyFormatStages must succeed before the node acts on siteMap. A program that lacks the prepared format goes on, and so blocks the next stage.
func (node *Node) applyFormatStages(siteMap *pb.SiteMap) error {
	required := format.Decode(siteMap.Formats.GetRequired())
	if err := format.Check(required, format.Latest); err != nil {
		node.reportFailure(err)
		return err
	}
	if prepared := min(format.Decode(siteMap.Formats.GetPrepared()), format.Latest); uint32(prepared) > node.directoryFormat.Load() {
		stored, err := raiseDirectoryFormat(node.directory, prepared)
		if err != nil {
			return err
		}
		node.directoryFormat.Store(uint32(stored))
	}
	node.endpoint.RequireFormat(required)
	return nil
}

// followMapFormat lets the shards use the active format of the site map. That of a node that has yet to join its site may have been undone by a restore.
func (node *Node) followMapFormat() {
	if sharesMap(node.identity.Load()) && node.admission.isServing() {
		node.acceptFormat(node.watcher.GetActiveFormat().Encode())
	}
}

// acceptFormat takes the format field of what another node has sent, and reports whether this program can read that.
func (node *Node) acceptFormat(field uint32) bool {
	return node.formats.RecordActive(format.Decode(field)) == nil
}

// isMountFormatKnown reports whether this node knows that the format of a mount's message is active. A mount is not trusted to activate one,
// so a message that has overtaken the site map is dropped, and then repeated.
func (node *Node) isMountFormatKnown(message *pb.Message) bool {
	version := format.Decode(message.Format)
	return version <= node.formats.GetActive() || node.watcher.IsFormatActive(version)
}

// proposeFormat stores in the site map an active format that the site has learned in another way.
func (replica *mapReplica) proposeFormat() {
	active := replica.node.formats.GetActive()
	if replica.term == 0 || replica.isProposing || replica.node.watcher.IsFormatActive(active) {
		return
	}
	current := replica.getCommittedMap()
	next, err := sitemap.ApplyChange(current, &pb.MembershipChange{Formats: &pb.FormatStages{Active: active.Encode()}})
	if err == nil && next.Formats.Active > current.Formats.GetActive() {
		replica.isProposing = true
		replica.group.Propose(replica.term, state.Encode(next), func(any, error) { replica.isProposing = false })
	}
}

func (node *Node) getVersion() *pb.NodeVersion {
	version := &pb.NodeVersion{Program: node.programVersion, LatestFormat: format.Latest.Encode(), Stages: &pb.FormatStages{
		Prepared: format.Version(node.directoryFormat.Load()).Encode(), Required: node.endpoint.GetRequiredFormat().Encode(), Active: node.watcher.GetActiveFormat().Encode(),
	}}
	for peer := range node.endpoint.GetOlderPeers() {
		if peer.Identity.Role == pki.RoleMount {
			version.OlderMounts = append(version.OlderMounts, &pb.MountVersion{Name: peer.Identity.Name, Host: peer.Host, LatestFormat: peer.LatestFormat.Encode()})
		}
	}
	return version
}
