package extent

import (
	"context"
	"errors"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// hasBudgetKey has a bool in the context of an operation of runWithLateBudget.
type hasBudgetKey struct{}

// errBudgetExhausted never leaves runWithLateBudget.
var errBudgetExhausted = errors.New("the budget of fetches is exhausted")

// runWithBudget admits requests in FIFO order. A request that waits here has no fetch yet, so a
// demand read of the same blocks starts its own.
func (fetcher *fetcher) runWithBudget(ctx context.Context, extent *pb.Extent, blocks block.Range, class pb.Class, operation func() error) error {
	budget, weight := fetcher.budgets[class], max(blocks.GetLength(extent.Length), minBudgetWeight)
	switch hasBudget, isLate := ctx.Value(hasBudgetKey{}).(bool); {
	case hasBudget:
		return operation()
	case !isLate:
		if err := budget.Acquire(ctx, weight); err != nil {
			return err
		}
	case !budget.TryAcquire(weight):
		return errBudgetExhausted
	}
	defer budget.Release(weight)
	return operation()
}

// runWithLateBudget runs an operation that allocates the response to read, and may need a fetch. If that has to wait for the budget,
// the operation fails first and is repeated after the wait, so a waiting read holds no buffer.
func (fetcher *fetcher) runWithLateBudget(ctx context.Context, read *pb.ExtentRead, operation func(context.Context) error) error {
	if err := operation(context.WithValue(ctx, hasBudgetKey{}, false)); !errors.Is(err, errBudgetExhausted) {
		return err
	}
	return fetcher.runWithBudget(ctx, read.Extent, extentrpc.GetBlocks(read), read.Class, func() error {
		return operation(context.WithValue(ctx, hasBudgetKey{}, true))
	})
}

// respondWithinBudget calls respond again if it has waited for another node or site while the node's link has a long backlog. The
// blocks then wait in the cache and not in memory. It does so only once, because the cache may have had no space for them.
func respondWithinBudget(ctx context.Context, respond func() (extentrpc.Response, error)) (extentrpc.Response, error) {
	first, err := respond()
	if err != nil || first.RedirectNode != 0 || !transport.IsResponseOverBudget(ctx) {
		return first, err
	}
	wanBytes, readWANBytes := first.WanBytes, first.ReadWanBytes
	first.ReleaseBuffer()
	second, err := respond()
	if err == nil {
		second.WanBytes += wanBytes
		for index, byteCount := range readWANBytes {
			second.ReadWanBytes[index] += byteCount
		}
	}
	return second, err
}
