package shard

import (
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A site is down when it is removed, so the others must know by then whether it has a trash.
//
// Invariant: one round trip after a shard's trash has become empty or nonempty, state.View.HasPeerTrash has that at each reachable site.

// startAnnouncements tells the sites that do not know whether the trash is empty.
func (trash *trashManager) startAnnouncements() {
	lastNumber, isEmpty := trash.view.GetLastRestorableNumber(), trash.view.IsTrashEmpty()
	if lastNumber == 0 || !trash.IsFormatActive(format.Version5) {
		return
	}
	announced, opposite := &trash.announcedSites.nonempty, &trash.announcedSites.empty
	if isEmpty {
		announced, opposite = opposite, announced
	}
	for _, peer := range trash.peers.all {
		if *announced&(1<<peer.site) != 0 || trash.peers.isUnreachable(peer.site) {
			continue
		}
		trash.announcementLocks.TryGo(trash.scheduler, peer.site, func() {
			*opposite &^= 1 << peer.site // A refused one may take effect too.
			announcement := &pb.PeerTrash{Site: trash.config.Site, LastNumber: lastNumber, IsEmpty: isEmpty}
			if trash.callPeer(&pb.TrashRequest{Site: peer.site, Kind: &pb.TrashRequest_Announce{Announce: announcement}}).Code == pb.Code_CODE_OK {
				*announced |= 1 << peer.site
			}
		})
	}
}

func (trash *trashManager) serveAnnouncement(from *pb.Address, announcement *pb.PeerTrash) *pb.Reply {
	if from.Mount != 0 || from.Site != announcement.GetSite() || trash.peers.getPeer(from.Site) == nil || !trash.IsFormatActive(format.Version5) {
		return makeErrno(syscall.EPERM)
	}
	trash.proposeCommand(&pb.Command{Kind: &pb.Command_RecordPeerTrash{RecordPeerTrash: announcement}})
	return new(pb.Reply)
}
