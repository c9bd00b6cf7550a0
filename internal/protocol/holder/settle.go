package holder

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A mutation whose outcome is unknown may still be on its way. It could take effect after its mount has read the
// name again, and undo what the mount does with the result. So the name has no answer until an answered
// pb.Settle of its directory has ruled that out. If the mutation was prepared before, the read waits for its intent.

// unsettledTable has the fragments of the abandoned mutations that no Settle has followed.
type unsettledTable struct {
	// count is len(byFragment). While it is 0, a read takes no lock.
	count      atomic.Int64
	mutex      sync.Mutex
	byFragment map[uint64]*unsettledFragment
	lastNumber uint64
}

type unsettledFragment struct {
	// number is unsettledTable.lastNumber when the latest mutation was added.
	number uint64
	// children has, for each changed name, the fragments that all abandoned mutations of that name affect.
	children map[string][]uint64
	// isInBackground states that a timer's Settle is running.
	isInBackground bool
}

func (table *unsettledTable) addMutation(mutation *pb.Mutation, affected []uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.lastNumber++
	for _, id := range affected {
		unsettled := table.byFragment[id]
		if unsettled == nil {
			unsettled = &unsettledFragment{children: map[string][]uint64{}}
			table.byFragment[id] = unsettled
		}
		unsettled.number = table.lastNumber
		for _, name := range fragment.ListChangedNames(mutation, id) {
			common := slices.Clone(affected)
			if earlier, isPresent := unsettled.children[name]; isPresent {
				common = slices.DeleteFunc(common, func(other uint64) bool { return !slices.Contains(earlier, other) })
			}
			unsettled.children[name] = common
		}
	}
	table.count.Store(int64(len(table.byFragment)))
}

// inspectFragment returns false if id is settled, and otherwise the result of inspect.
func (table *unsettledTable) inspectFragment(id uint64, inspect func(*unsettledFragment) bool) bool {
	if table.count.Load() == 0 {
		return false
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	unsettled := table.byFragment[id]
	return unsettled != nil && inspect(unsettled)
}

// blocksQuery reports whether an abandoned mutation could change the entries that query asks for.
func (table *unsettledTable) blocksQuery(directory uint64, query Query) bool {
	return table.inspectFragment(directory, func(unsettled *unsettledFragment) bool {
		return unsettled.children[query.Name] != nil || query.List && len(unsettled.children) > 0
	})
}

func (table *unsettledTable) listFragments() []uint64 {
	if table.count.Load() == 0 {
		return nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.Sorted(maps.Keys(table.byFragment))
}

// Settle returns nil once none of the mutations of id that the session has abandoned so far can be
// applied or prepared on it any more. It sends nothing if there is none.
func (session *Session) Settle(ctx context.Context, id uint64) error {
	reply, err := session.sendSettle(ctx, id)
	if reply == nil {
		return err
	}
	_, err = session.checkReply(id, reply, nil)
	return err
}

// sendSettle is Settle that returns a refusal as failure, and does not log it.
func (session *Session) sendSettle(ctx context.Context, id uint64) (failure *pb.Reply, err error) {
	table := &session.unsettled
	var number uint64
	if !table.inspectFragment(id, func(unsettled *unsettledFragment) bool {
		number = unsettled.number
		return true
	}) {
		return nil, nil
	}
	reply, err := session.exchangeMutation(ctx, &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{
		Fragment: id, Kind: &pb.Operation_Settle{Settle: new(pb.Settle)},
	}}}, func([]uint64) {})
	if err != nil || reply.Code != pb.Code_CODE_OK && reply.Code != pb.Code_CODE_GONE {
		return reply, err
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if unsettled := table.byFragment[id]; unsettled != nil && unsettled.number == number {
		delete(table.byFragment, id)
		table.count.Store(int64(len(table.byFragment)))
	}
	return nil, nil
}

// SettleAll is Settle of all fragments at once. It ignores failures.
func (session *Session) SettleAll(ctx context.Context) {
	var completions []Event
	for _, id := range session.unsettled.listFragments() {
		completed := make(Event)
		completions = append(completions, completed)
		session.env.Go(func() {
			_, _ = session.sendSettle(ctx, id)
			session.env.Notify(completed)
		})
	}
	for _, completed := range completions {
		_ = session.env.Wait(context.Background(), completed) // The context never ends.
	}
}

// startSettling settles in the background, so that an abandoned mutation cannot arrive long after a heal.
func (session *Session) startSettling() {
	setBackground := func(id uint64, isInBackground bool) (hasChanged bool) {
		return session.unsettled.inspectFragment(id, func(unsettled *unsettledFragment) bool {
			hasChanged, unsettled.isInBackground = unsettled.isInBackground != isInBackground, isInBackground
			return hasChanged
		})
	}
	for _, id := range session.unsettled.listFragments() {
		if setBackground(id, true) {
			session.env.Go(func() {
				_, _ = session.sendSettle(context.Background(), id) // The next tick repeats it.
				setBackground(id, false)
			})
		}
	}
}

// settleEntries precedes each read, and settles directory if blocksQuery holds. If the directory's owner is cut off, its path pin may
// still lead to a fragment of this site; that view is then returned with isPinned.
func (session *Session) settleEntries(ctx context.Context, directory uint64, query Query) (view View, isPinned bool, err error) {
	for session.unsettled.blocksQuery(directory, query) && err == nil {
		err = session.Settle(ctx, directory)
	}
	if query.List || !errors.Is(err, syscall.EHOSTUNREACH) {
		return View{}, false, err
	}
	// Each change of the name needs its child, so a Settle of a file that the mutations name stops them too. A
	// directory's name needs none: a late change of it undoes nothing that the mount has done below it.
	var children []uint64
	session.unsettled.inspectFragment(directory, func(unsettled *unsettledFragment) bool {
		children = unsettled.children[query.Name]
		return true
	})
	view, fetchErr := session.getShard(directory).fetchView(ctx, directory, query)
	child := view.Entry.GetChild()
	if fetchErr != nil || !view.IsPinned || child == 0 {
		return View{}, false, err
	}
	if !fragment.IsDirectory(child) {
		if !slices.Contains(children, child) || session.Settle(ctx, child) != nil {
			return View{}, false, err
		}
		if view, fetchErr = session.getShard(directory).fetchView(ctx, directory, query); fetchErr != nil || view.Entry.GetChild() != child {
			return View{}, false, err
		}
	}
	return view, true, nil
}
