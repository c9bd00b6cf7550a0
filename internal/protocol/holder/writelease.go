package holder

// WriteLease decides which of the write leases that an owner grants on one fragment a mount may use. A request to
// release a lease can overtake its grant, or name one whose grant was lost. The zero value holds no lease.
type WriteLease struct {
	// Fence is the lease that the mount believes it holds, or 0. The mount clears it when that lease has ended.
	Fence uint64
	// revokedFence is the highest lease that was released on request without having been adopted.
	revokedFence uint64
}

// Adopt starts to use the lease with fence, unless another is in use or that one has been revoked.
func (held *WriteLease) Adopt(fence uint64) bool {
	if held.Fence != 0 || fence <= held.revokedFence {
		return false
	}
	held.Fence = fence
	return true
}

// RevokeUnlessAdopted reports whether fence is in use. If it is not, it never will be, so it can be released without a commit.
func (held *WriteLease) RevokeUnlessAdopted(fence uint64) (isAdopted bool) {
	if held.Fence != fence {
		held.revokedFence = max(held.revokedFence, fence)
	}
	return held.Fence == fence
}
