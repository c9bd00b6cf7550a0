package state

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// A move order exists only at the owner of its fragment. Unless it has failed, the fragment's next release goes to its destination.

// GetMoveOrder returns the order of the owned fragment id, or nil.
func (view View) GetMoveOrder(id uint64) *pb.MoveOrder {
	return getMessage[pb.MoveOrder](view, makeKey(tableMoveOrder, id))
}

// ListMoveOrders returns up to limit fragments above after that have an order.
func (view View) ListMoveOrders(after uint64, limit int) []uint64 {
	return view.listIDs(tableMoveOrder, after, limit)
}

// IsOrderActive reports whether order, which may be nil, is still to be carried out.
func IsOrderActive(order *pb.MoveOrder) bool { return order != nil && order.Failure == "" }

// IsOrderedElsewhere reports whether order, which may be nil, forbids a release to destination.
func IsOrderedElsewhere(order *pb.MoveOrder, destination uint32) bool {
	return IsOrderActive(order) && order.DestinationSite != destination
}

func (state *machine) setMoveOrders(command *pb.SetMoveOrders) *Result {
	order := command.Order
	for _, id := range command.Fragments {
		switch {
		case order == nil:
			state.deleteMoveOrder(id)
		case IsOrderActive(order) && state.IsOwned(id), !IsOrderActive(order) && isSameOrder(state.GetMoveOrder(id), order):
			state.store.Set(makeKey(tableMoveOrder, id), Encode(order))
		}
	}
	return new(Result)
}

func isSameOrder(stored, order *pb.MoveOrder) bool {
	return stored != nil && stored.DestinationSite == order.DestinationSite && stored.TimeNs == order.TimeNs
}

// deleteMoveOrder leaves no tombstone for a fragment without an order.
func (state *machine) deleteMoveOrder(id uint64) {
	if state.GetMoveOrder(id) != nil {
		state.store.Delete(makeKey(tableMoveOrder, id))
	}
}
