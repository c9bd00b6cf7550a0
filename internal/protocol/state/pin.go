package state

import (
	"cmp"
	"encoding/binary"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// setPin is the owner's side of a path pin.
func setPin(directory *pb.Inode, operation *pb.SetPin) error {
	switch {
	case !fragment.IsDirectory(directory.Id):
		return syscall.ENOTDIR
	case operation.Remove:
		if directory.PinClock <= operation.PinClock {
			directory.PinSites &^= 1 << operation.Site
		}
	case IsOrphan(directory):
		return syscall.ENOENT
	default:
		directory.PinClock++
		directory.PinSites |= 1 << operation.Site
	}
	return nil
}

// requestPins records that this site must own or pin the directories of links.
func (state *machine) requestPins(links []*pb.ParentLink) {
	for _, link := range links {
		state.store.Set(makeKey(tablePinRequest, link.Directory), binary.AppendUvarint(nil, state.index))
	}
}

// clearPinRequest keeps the request if it was repeated, or its pin revoked, since it was satisfied.
func (state *machine) clearPinRequest(directory, throughIndex uint64) {
	if pin := state.GetPin(directory); state.GetPinRequestIndex(directory) <= throughIndex && (pin == nil || pin.Inode != nil) {
		state.store.Delete(makeKey(tablePinRequest, directory))
	}
}

func (state *machine) storePin(directory *pb.Inode) {
	previous := state.GetPin(directory.Id)
	if state.IsOwned(directory.Id) || directory.PinClock <= max(previous.GetRevokedPinClock(), previous.GetInode().GetPinClock()) {
		return
	}
	state.dropPin(directory.Id)
	state.indexLinks(directory, directory.Links, true)
	state.store.Set(makeKey(tablePin, directory.Id), Encode(&pb.Pin{Inode: directory}))
}

func (state *machine) revokePin(command *pb.RevokePin) {
	previous := state.GetPin(command.Directory)
	if state.IsOwned(command.Directory) || command.PinClock < max(previous.GetRevokedPinClock(), previous.GetInode().GetPinClock()) {
		return
	}
	state.dropPin(command.Directory)
	revoked := &pb.Pin{RevokedPinClock: command.PinClock}
	if command.KeepsInode {
		revoked.RevokedInode = cmp.Or(previous.GetInode(), previous.GetRevokedInode())
		state.indexRevokedLinks(revoked, true)
	}
	state.store.Set(makeKey(tablePin, command.Directory), Encode(revoked))
	if previous.GetInode() != nil {
		state.requestPins([]*pb.ParentLink{{Directory: command.Directory}})
	}
}

// indexRevokedLinks lets the revoked inode of pin keep the pin on its parent in use, under a name that no lookup matches.
func (state *machine) indexRevokedLinks(pin *pb.Pin, isPresent bool) {
	for _, link := range pin.RevokedInode.GetLinks() {
		state.indexLinks(pin.RevokedInode, []*pb.ParentLink{{Directory: link.Directory, Name: []byte("/")}}, isPresent)
	}
}

func (state *machine) dropPin(directory uint64) {
	if pin := state.GetPin(directory); pin != nil {
		state.indexLinks(pin.Inode, pin.Inode.GetLinks(), false)
		state.indexRevokedLinks(pin, false)
		state.store.Delete(makeKey(tablePin, directory))
	}
}

// dropUnusedPin also drops the request of a revocation, unless a child in this shard shares it.
func (state *machine) dropUnusedPin(directory uint64) {
	state.dropPin(directory)
	hasChild := false
	state.ScanChildren(&pb.ParentLink{Directory: directory}, func(*pb.Entry) bool {
		hasChild = true
		return false
	})
	if !hasChild {
		state.store.Delete(makeKey(tablePinRequest, directory))
	}
}
