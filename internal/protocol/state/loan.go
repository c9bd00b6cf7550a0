package state

import (
	"math"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A lender keeps a backup of each fragment on loan. It has no authority, and serves only to restore the
// fragment if the borrower is removed. See journal/loan-backups.md.

// replaceTable returns a copy of key in table.
func replaceTable(key []byte, table byte) []byte { return append([]byte{table}, key[1:]...) }

// storeLoanBackup keeps the released rows of loan.Fragment.
func (state *machine) storeLoanBackup(loan *pb.Pointer, rows []*pb.Row) {
	state.store.Set(makeKey(tableLoan, loan.Fragment), Encode(loan))
	for _, row := range rows {
		state.store.Set(replaceTable(row.Key, tableLoanBackup), row.Value)
	}
}

// removeLoanBackup deletes the backup of id, if there is one, and returns its rows with their keys in tableFragment.
func (state *machine) removeLoanBackup(id uint64) []*pb.Row {
	if state.GetLoan(id) == nil {
		return nil
	}
	state.store.Delete(makeKey(tableLoan, id))
	rows := state.removePrefix(makeKey(tableLoanBackup, id))
	for _, row := range rows {
		row.Key = replaceTable(row.Key, tableFragment)
	}
	return rows
}

func (state *machine) dropLoanBackups(command *pb.DropLoanBackups) {
	for _, loan := range command.Loans {
		if state.GetLoan(loan.Fragment).GetEpoch() == loan.Epoch {
			state.removeLoanBackup(loan.Fragment)
		}
	}
}

// reclaimLoans drops the backups of the loans to borrower, and returns the fragments that it has installed from them.
func (state *machine) reclaimLoans(borrower uint32, epochs map[uint64]uint64, command *pb.Recover) (reclaimed []uint64) {
	for _, loan := range state.listLoansTo(1 << borrower) {
		if state.reclaimFragment(state.removeLoanBackup(loan.Fragment), borrower, epochs, command) {
			reclaimed = append(reclaimed, loan.Fragment)
		}
	}
	return reclaimed
}

// GetLoan returns the borrower and the epoch of a fragment that this site has a backup of, or nil.
func (view View) GetLoan(id uint64) *pb.Pointer {
	return getMessage[pb.Pointer](view, makeKey(tableLoan, id))
}

// ListLoans returns up to limit fragments above after that this site has a backup of.
func (view View) ListLoans(after uint64, limit int) []uint64 {
	return view.listIDs(tableLoan, after, limit)
}

// listLoansTo returns the loans whose borrower is in the bit set siteMask.
func (view View) listLoansTo(siteMask uint32) []*pb.Pointer {
	return slices.DeleteFunc(listMessages[pb.Pointer](view, makeKey(tableLoan), nil, math.MaxInt), func(loan *pb.Pointer) bool {
		return siteMask&(1<<loan.Site) == 0
	})
}
