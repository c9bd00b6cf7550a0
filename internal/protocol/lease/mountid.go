package lease

// squashBit is set in exactly those mount IDs that are drawn for a certificate with root squash.
const squashBit = relayBit >> 1

// NewMountID returns the ID of a new mount.
func NewMountID(random uint64, hasRootSquash bool) uint64 {
	mount := max(random%squashBit, 1)
	if hasRootSquash {
		mount |= squashBit
	}
	return mount
}

// IsSquashedMountID reports whether a certificate with root squash may use mount. It can thus never answer a recall,
// release a lock or commit in the name of a mount without root squash.
func IsSquashedMountID(mount uint64) bool { return mount&squashBit != 0 }
