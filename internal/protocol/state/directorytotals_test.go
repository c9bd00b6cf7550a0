package state

import (
	"math"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func TestTotalsAreExactBeyondInt64(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum Totals
		exact := new(big.Int)
		for _, count := range rapid.SliceOf(rapid.Int64()).Draw(t, "byteCounts") {
			sum = DecodeTotals(sum.Add(Totals{ByteCount: count}).Encode())
			exact.Add(exact, big.NewInt(count))
		}
		expected := exact.Int64()
		if !exact.IsInt64() {
			expected = map[int]int64{1: math.MaxInt64, -1: math.MinInt64}[exact.Sign()]
		}
		if actual, rest := sum.GetClampedBytes(), sum.Add(sum.Negate()); actual != expected || !rest.IsZero() {
			t.Fatalf("the sum %v has %d bytes, expected %d, and with its negation gives %+v", exact, actual, expected, rest)
		}
	})
}
